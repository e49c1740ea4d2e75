"""The leader steps on during a commit, and bulk messages do not delay the others."""

import asyncio
from collections import Counter

import pytest

from chanmesh.coordinator import uplink
from chanmesh.coordinator.leadership import links, pipeline
from chanmesh.coordinator.leadership.links import EventQueue
from chanmesh.coordinator.leadership.pipeline import CommitPipeline, StepResult
from chanmesh.coordinator.registry.interface import RegistryError
from chanmesh.coordinator.replica.relay_queue import is_bulk_message
from chanmesh.wire.control import ChangeState, LinkReport, Progress, Rechecked, Sync
from chanmesh.wire.peer import AttemptId, AttemptKind
from tests.support.control_plane import wait_until
from tests.support.transport import run_async

CHANGE = AttemptId(1, 1, AttemptKind.CHANGE, ("alder",))
BATCH = AttemptId(1, 2, AttemptKind.BATCH)


class GatedLease:
    """Each transaction lasts until the test puts its outcome, which is None or an exception."""

    def __init__(self):
        self.transactions, self.outcomes = [], asyncio.Queue()
        self.published, self.epochs = [], []
        self.pipeline = CommitPipeline(self, Counter(), self.epochs.append, self._record_publication, list)
        self.task = asyncio.create_task(self.pipeline.run())

    def _record_publication(self, link, publication):
        self.published.append(publication.epoch)

    async def commit(self, writes):
        self.transactions.append(dict(writes))
        if (error := await self.outcomes.get()) is not None:
            raise error

    async def confirm(self):
        await self.commit({})

    def add_step(self, epoch, writes, needs_fence=False):
        self.pipeline.add_step(
            StepResult(writes, needs_fence, epoch, [(None, uplink.Publication(epoch=epoch))], [])
        )


@run_async
async def test_steps_during_a_commit_share_the_next_one_and_are_published_after_it():
    lease = GatedLease()
    lease.add_step(1, {"a": b"1"})
    await wait_until(lambda: lease.transactions)
    lease.add_step(2, {"a": b"2", "b": b"2"})
    lease.add_step(3, {"b": None})
    assert not lease.published and not lease.pipeline.is_idle
    lease.outcomes.put_nowait(None)
    await wait_until(lambda: len(lease.transactions) == 2)
    assert (lease.published, lease.transactions[1]) == ([1], {"a": b"2", "b": None})
    lease.outcomes.put_nowait(None)
    await wait_until(lambda: lease.pipeline.is_idle)
    assert (lease.published, lease.epochs) == ([1, 2, 3], [1, 3])
    lease.task.cancel()


@run_async
async def test_read_during_a_commit_gets_a_later_fence_and_no_answer_if_that_fails():
    lease = GatedLease()
    lease.add_step(1, {"a": b"1"})
    await wait_until(lambda: lease.transactions)
    lease.add_step(2, {}, needs_fence=True)
    for outcome in (None, RegistryError("the leader lease was lost")):
        lease.outcomes.put_nowait(outcome)
    with pytest.raises(RegistryError):
        await lease.task
    assert (lease.published, len(lease.transactions)) == ([1], 2)


@run_async
async def test_waiting_writes_are_bounded():
    lease = GatedLease()
    lease.add_step(1, dict.fromkeys(map(str, range(pipeline.MAX_WAITING_ROW_COUNT))))
    assert not lease.pipeline.has_room
    await wait_until(lambda: lease.pipeline.has_room)
    lease.task.cancel()


def test_each_step_takes_a_bounded_share_of_both_priorities():
    queue = EventQueue()
    bulk = uplink.Relay([("alder", Rechecked(1))] * links.STEP_BULK_MESSAGE_COUNT, is_bulk=True)
    urgent = uplink.Relay([("birch", Sync(1, 1))] * links.STEP_MESSAGE_COUNT)
    for event in (bulk, bulk, bulk, urgent, urgent):
        queue.add_event(None, event)
    shares = [[event for _, event in queue.take_share()] for _ in range(3)]
    assert shares == [[bulk, urgent], [bulk, urgent], [bulk]] and not queue


@pytest.mark.parametrize(
    ("message", "is_bulk"),
    [
        (Sync(1, 1), True),
        (Sync(1, 1, attempts=(CHANGE,)), False),
        (Sync(1, 1, state_epoch=1), False),
        (Sync(1, 1, state_epoch=1, attempts=(BATCH,)), True),
        (Sync(1, 1, state_epoch=1, attempts=(BATCH, CHANGE)), False),
        (Sync(1, 1, state_epoch=1, link_report=LinkReport(1, {})), True),
        (Sync(1, 1, state_epoch=1, state=ChangeState.QUEUED, link_report=LinkReport(1, {})), False),
        (Progress(BATCH), True),
        (Progress(CHANGE), False),
        (Rechecked(1), True),
    ],
)
def test_changes_and_reads_are_no_bulk_messages(message, is_bulk):
    assert is_bulk_message(message) == is_bulk
