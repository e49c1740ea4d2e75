"""Runs a process under measurement: `python -m benchmarks.changes.probe PREFIX agent ...`.

SIGUSR1 writes PREFIX.trace with what has been recorded since the previous signal: the sampled stacks of the
event loop, each message between an agent and the leader, and each long step or garbage collection.
"""

import gc
import json
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from types import FrameType

from chanmesh.agent.commit_pool import CommitPool, Completion
from chanmesh.agent.runner import AgentRunner
from chanmesh.cli.main import main
from chanmesh.core.agent import Agent
from chanmesh.core.io import AgentOutput
from chanmesh.wire.control import AgentMessage, Sync, Update, Vote

PROFILE_INTERVAL_S = 0.004
MIN_RECORDED_PAUSE_S = 0.01


def describe_message(message: AgentMessage | Update) -> list[object]:
    if isinstance(message, Update):
        closures = [(each.attempt % 1000, each.outcome.name) for each in message.closures]
        return ["update", message.sequence, message.in_force.number, closures, message.stale_votes]
    if isinstance(message, Sync):
        return ["sync", message.sequence, message.saved.number, message.state]
    attempt = getattr(message, "attempt", None)
    names = [
        type(message).__name__.lower(),
        attempt and attempt.number % 1000,
        attempt and attempt.initiators,
    ]
    if isinstance(message, Vote):
        needed = [peer for peer, link in message.links.items() if link.needs_peer]
        return [*names, message.number, message.revision.number, len(message.links), needed]
    return names


class Recorder:
    def __init__(self, prefix: str) -> None:
        self._prefix = prefix
        self._stacks: Counter[tuple[str, ...]] = Counter()
        self._events: list[list[object]] = []
        self._sampled_at = self._collection_started_at = 0.0

    def record_event(self, operator: str, *fields: object) -> None:
        self._events.append([time.monotonic(), operator, *fields])

    def record_stack(self, _: int, frame: FrameType | None) -> None:
        stack = []
        while frame is not None:
            stack.append(f"{frame.f_code.co_filename.rpartition('/')[2]}:{frame.f_code.co_qualname}")
            frame = frame.f_back
        self._stacks[tuple(stack)] += time.thread_time() - self._sampled_at
        self._sampled_at = time.thread_time()

    def record_collection(self, phase: str, _: object) -> None:
        if phase == "start":
            self._collection_started_at = time.monotonic()
        elif (pause_s := time.monotonic() - self._collection_started_at) >= MIN_RECORDED_PAUSE_S:
            self.record_event("", "collection", pause_s)

    def write_trace(self, *_: object) -> None:
        trace = {"stacks": list(self._stacks.items()), "events": self._events}
        self._stacks, self._events = Counter(), []
        Path(f"{self._prefix}.partial").write_text(json.dumps(trace))
        Path(f"{self._prefix}.partial").rename(f"{self._prefix}.trace")


def install_probe(recorder: Recorder) -> None:
    apply_output, receive_control = AgentRunner._apply_output, AgentRunner.receive_control

    def apply_recorded_output(runner: AgentRunner, output: AgentOutput, now: float) -> None:
        if (duration_s := time.monotonic() - now) >= MIN_RECORDED_PAUSE_S:
            recorder.record_event(runner.operator, "step", duration_s)
        if output.peer_messages:
            recorder.record_event(runner.operator, "frames", len(output.peer_messages))
        for message in (*output.control_messages, *output.synced_control_messages):
            recorder.record_event(runner.operator, *describe_message(message))
        apply_output(runner, output, now)

    def receive_recorded_update(runner: AgentRunner, update: Update) -> None:
        recorder.record_event(runner.operator, *describe_message(update))
        receive_control(runner, update)

    def save_recorded_document(agent: Agent, *arguments: object) -> int:
        recorder.record_event(agent.operator, "save", agent.saved_revision + 1)
        return save_document(agent, *arguments)

    def submit_recorded_commit(
        pool: CommitPool, commit: Callable[[], None], on_completion: Completion
    ) -> None:
        times = [time.monotonic()]

        def run_commit() -> None:
            times.append(time.monotonic())
            commit()
            times.append(time.monotonic())

        def finish_commit(error: Exception | None) -> None:
            """The durations are those of the queue, the commit and its delivery."""
            times.append(time.monotonic())
            if times[-1] - times[0] >= MIN_RECORDED_PAUSE_S:
                durations_s = [later - earlier for earlier, later in pairwise(times)]
                recorder.record_event(commit.__self__.path.parent.name, "commit", *durations_s)
            on_completion(error)

        submit(pool, run_commit, finish_commit)

    submit, CommitPool.submit = CommitPool.submit, submit_recorded_commit
    save_document, Agent.save_document = Agent.save_document, save_recorded_document
    AgentRunner._apply_output, AgentRunner.receive_control = apply_recorded_output, receive_recorded_update
    gc.callbacks.append(recorder.record_collection)
    signal.signal(signal.SIGUSR1, recorder.write_trace)
    signal.signal(signal.SIGPROF, recorder.record_stack)
    signal.siginterrupt(signal.SIGPROF, False)
    signal.setitimer(signal.ITIMER_PROF, PROFILE_INTERVAL_S, PROFILE_INTERVAL_S)


if __name__ == "__main__":
    install_probe(Recorder(sys.argv.pop(1)))
    main(prog_name="chanmesh")
