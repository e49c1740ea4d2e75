"""Runs `chanmesh` with a log of its decisions: `python -m chanmesh.testing.decision_log coordinator ...`.

Before each transaction, the leader appends what its epoch has in force to a file in `decisions/` beside its
data directory. No fault replaces that file, so it outlives an operator's store and the registry.
"""

import contextlib
import sys
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec import msgpack

from chanmesh.core.io import LeaderOutput
from chanmesh.core.leader import Leader
from chanmesh.core.leader.rows import MemberRecord
from chanmesh.core.leader.term_start import StartKind, TermStart
from chanmesh.testing.history.format import Decision, InForce

DECISION_DIRECTORY = "decisions"
MAX_CLOCK_SKEW_S = 0.1
"""A decision must not be dated later than a client on another machine could learn of it."""


class DecisionLog:
    """The decisions of one leader. Each holds the members that changed since the previous one."""

    def __init__(self, directory: Path, stored: Mapping[str, bytes], epoch: int, is_cold: bool) -> None:
        self._is_cold = is_cold
        self._path = directory / f"{time.monotonic_ns():020}-{time.time_ns()}.jsonl"
        self._epoch = epoch
        self._members: dict[str, InForce | None] = {}
        self._unwritten = b""
        self._is_first = True
        self._add_rows(stored)

    def add_step(self, writes: Mapping[str, bytes | None], epoch: int) -> None:
        self._add_rows(writes)
        if epoch != self._epoch:
            decision = Decision(
                time.monotonic(), epoch, self._members, self._is_first, self._is_first and self._is_cold
            )
            self._unwritten += msgspec.json.encode(decision) + b"\n"
            self._epoch, self._members, self._is_first = epoch, {}, False
        if self._unwritten:
            # On a full disk, a later step writes the lines.
            with contextlib.suppress(OSError), self._path.open("ab", buffering=0) as file:
                self._unwritten = self._unwritten[file.write(self._unwritten) :]

    def _add_rows(self, rows: Mapping[str, bytes | None]) -> None:
        for key, data in rows.items():
            table, _, operator = key.partition("/")
            if table == "member":
                self._members[operator] = _decode_in_force(data) if data else None


def _decode_in_force(data: bytes) -> InForce | None:
    record = msgpack.decode(data, type=MemberRecord)
    revision = record.in_force
    if not revision.number:
        return None
    identifier, vote = revision.identifier.hex(), record.stamp.hex()
    return InForce(revision.number, identifier, revision.deferred, vote, revision.variant)


def read_decisions(directory: Path) -> Iterator[Decision]:
    """Yield each leader's decisions in order, without a line that a kill has truncated."""
    for path in sorted(directory.iterdir()):
        yield from _read_term(path)


def _read_term(path: Path) -> Iterator[Decision]:
    return (msgspec.json.decode(line, type=Decision) for line in path.read_bytes().split(b"\n")[:-1])


def merge_decisions(directories: Iterable[Path], started_at: float) -> Iterator[Decision]:
    """Yield the decisions from several machines. Their times count from the Unix time `started_at`."""
    paths = (path for directory in directories for path in directory.glob("*-*.jsonl"))
    for path in sorted(paths, key=lambda each: each.stem.partition("-")[2]):
        monotonic_ns, unix_ns = map(int, path.stem.split("-"))
        offset_s = (unix_ns - monotonic_ns) / 1e9 - started_at - MAX_CLOCK_SKEW_S
        yield from (msgspec.structs.replace(each, at=each.at + offset_s) for each in _read_term(path))


def install_decision_log(directory: Path) -> None:
    initialize, step = Leader.__init__, Leader.step

    def initialize_with_log(
        leader: Any,
        stored: Mapping[str, bytes],
        now: float,
        start: TermStart,
        *arguments: Any,
        **keywords: Any,
    ) -> None:
        initialize(leader, stored, now, start, *arguments, **keywords)
        leader.decision_log = DecisionLog(directory, stored, leader.epoch, start.kind is StartKind.COLD)

    def step_with_log(leader: Any, now: float) -> LeaderOutput:
        output = step(leader, now)
        leader.decision_log.add_step(output.writes, leader.epoch)
        return output

    Leader.__init__, Leader.step = initialize_with_log, step_with_log  # type: ignore[assignment,method-assign]


if __name__ == "__main__":
    from chanmesh.cli.main import main

    (option,) = (argument for argument in sys.argv if argument.startswith("--data-dir="))
    install_decision_log(Path(option.partition("=")[2]).parent / DECISION_DIRECTORY)
    main()
