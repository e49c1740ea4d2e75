"""The members of a solved town do not all start a completion that moves it, or a search of their own."""

from math import inf
from random import Random
from types import SimpleNamespace

from chanmesh.core.agent.batch.completion import Completion
from chanmesh.core.agent.batch.completion_scheduler import CompletionScheduler
from chanmesh.core.agent.batch.turns import TurnSchedule
from chanmesh.wire.control import NO_REVISION, Outcome
from tests.support.batches import (
    create_country,
    create_rural,
    stall_searches,
    start_first_night,
    wait_until_solved,
)
from tests.support.cooperative import create_document

TOWN = [f"t{index}" for index in range(16)]
LATER = [f"n{index}" for index in range(60)]


def create_town():
    """Return a clique whose cells are all on the air on one channel."""
    documents = []
    for index, name in enumerate(TOWN):
        documents.append(create_document(name, list(range(24)), TOWN[:index], differs_from=TOWN[index + 1 :]))
        documents[-1]["cells"]["x"]["current"] = 0
    return documents


def test_few_members_of_a_solved_town_move_it_at_the_same_time(monkeypatch):
    stall_searches(monkeypatch, stalled := set(TOWN))
    cooperative = start_first_night(
        [*create_country(later_names=LATER), *map(create_rural, LATER), *create_town()]
    )
    assert wait_until_solved(cooperative, LATER, 10)
    stalled.clear()
    counts = []

    def is_town_solved():
        states = [each for name in TOWN for each in cooperative.agents[name].agent.attempts.open.values()]
        counts.append(
            len({each.id.number for each in states if isinstance(each, Completion) and each.moved_cells})
        )
        return all(cooperative.agents[name].agent.get_result().status == "solved" for name in TOWN)

    assert cooperative.run_until(is_town_solved, 60)
    assert 1 <= max(counts) <= len(TOWN) / 3
    cooperative.check_promises()


def create_failed_scheduler(member_count):
    """Return a scheduler whose completions have yielded ten times, and the committed link to its peer."""
    link = SimpleNamespace(peer="first end")
    context = SimpleNamespace(
        committed=SimpleNamespace(index=SimpleNamespace(peers_by_cell={"x": ["peer"]}), links={"peer": link}),
        load=SimpleNamespace(is_cpu_busy=False),
        random_bytes=lambda count: b"\xff" * count,
    )
    batches = SimpleNamespace(notice=SimpleNamespace(member_count=member_count))
    scheduler = CompletionScheduler(context, SimpleNamespace(open={}, batches=batches))
    for _ in range(10):
        scheduler.on_completion_closed(Outcome.YIELDED, 0.0)
    assert scheduler._advance_wait({"x"}, 0.0)
    return scheduler, link


def measure_wait_s(scheduler):
    return next(wait_s for wait_s in range(1, 1_000) if not scheduler._advance_wait({"x"}, 1.0))


def test_the_wait_after_failed_completions_is_bounded():
    scheduler, _ = create_failed_scheduler(10_000)
    assert measure_wait_s(scheduler) == 16


def test_a_commit_that_moves_a_neighbour_ends_a_long_wait():
    scheduler, link = create_failed_scheduler(10_000)
    link.peer = "second end"
    assert measure_wait_s(scheduler) <= 3


def test_the_commit_of_a_foreign_completion_ends_a_long_wait():
    scheduler, _ = create_failed_scheduler(10_000)
    scheduler._failure_count, scheduler._foreign_count = 0, 10
    scheduler.on_foreign_completion_solved()
    assert measure_wait_s(scheduler) <= 3


def count_probes(has_checkpoint, stuck_since):
    """Return how many of 1,000 members may start a probe after 20 s."""
    random = Random(1)
    schedules = [TurnSchedule(random.randbytes, has_checkpoint, 0.0) for _ in range(1_000)]
    return sum(each.find_yield_count(NO_REVISION, stuck_since, 1_000, 20.0) == 0 for each in schedules)


def test_the_members_of_a_checkpoint_spread_their_probes_unless_the_search_lacks_their_neighbours():
    assert count_probes(has_checkpoint=True, stuck_since=0.0) <= 10
    assert count_probes(has_checkpoint=True, stuck_since=-inf) == 1_000
    assert count_probes(has_checkpoint=False, stuck_since=0.0) == 1_000
