"""Replays one operator's writes, to learn the document of each revision and to check durability (P4)."""

import math
from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence
from itertools import accumulate
from typing import Any, NamedTuple

from chanmesh.checkers.held import rebuild_document
from chanmesh.checkers.problem import JsonObject, add_history, patch_revision, remove_history
from chanmesh.errors import InputError
from chanmesh.testing.history.format import AssignmentRead, DocumentRead, Initial, Violation, Write


class Version(NamedTuple):
    revision: int
    document: JsonObject
    invoked_at: float
    """When its write was first sent. A write that was never acknowledged may or may not have been saved."""


class DocumentLog:
    """A revision number names several versions only if a disk was lost between them."""

    def __init__(
        self,
        initial: Initial,
        writes: Sequence[Write],
        loss_times: Sequence[float],
        states: Sequence[tuple[float, JsonObject]] | None = None,
    ) -> None:
        """`states` has the time and the state in force of each read, in the order of their epochs.

        With it, a replacement after a lost disk continues only the terms that were read in force.
        """
        self._states = states
        self.operator: str = initial.document["operator"]
        self.violations: list[Violation] = []
        self.versions = [
            Version(revision, document, -math.inf)
            for revision, document in enumerate(
                accumulate(initial.patches, patch_revision, initial=add_history({}, initial.document)), 1
            )
        ]
        self._floors = [(-math.inf, len(self.versions))]
        """(time, the least revision that the agent holds from then on)."""
        self.loss_times = loss_times
        self._is_base_known = True
        self._renumbered = range(0)
        """The numbers under which the agent may have saved the last write again."""
        attempts_by_key: dict[str, list[Write]] = {}
        for write in sorted(writes, key=lambda write: write.invoked_at):
            attempts_by_key.setdefault(write.key, []).append(write)
        for attempts in attempts_by_key.values():
            self._replay_write(attempts)
        self._floors = sorted(self._floors + [(at, 0) for at in loss_times])

    def _replay_write(self, attempts: list[Write]) -> None:
        first, previous = attempts[0], self.versions[-1]
        acknowledged = [attempt for attempt in attempts if attempt.outcome == "ok"]
        if attempts[-1].outcome == "refused":
            self._report(f"the valid write {first.key!r} was refused: {attempts[-1].error}")
            if len(attempts) == 1:
                return
        has_lost_disk = self.has_lost_disk(previous.invoked_at, first.invoked_at)
        if first.method == "PATCH" and (has_lost_disk or not self._is_base_known):
            raise InputError(f"write {first.key!r} of {self.operator!r} patches a document that is not known")
        base = self._find_last_in_force(first.invoked_at) if has_lost_disk else previous
        document = (add_history if first.method == "PUT" else patch_revision)(base.document, first.body)
        is_number_known = self._is_base_known and not has_lost_disk
        revision, self._is_base_known = previous.revision + 1, bool(acknowledged)
        if acknowledged:
            revisions = sorted({attempt.revision or 0 for attempt in acknowledged})
            if len(revisions) > 1:
                self._report(f"write {first.key!r} was acknowledged as each of revisions {revisions}")
            # Replacing lost revisions skips their numbers.
            is_replacement = first.method == "PUT" and self.has_lost_disk(-math.inf, first.invoked_at)
            may_skip = is_replacement or revisions[0] - 1 in self._renumbered
            if is_number_known and (revisions[0] < revision or (revisions[0] > revision and not may_skip)):
                self._report(
                    f"write {first.key!r} was acknowledged as revision {revisions[0]}; expected {revision}"
                )
            has_skipped, revision = revisions[-1] > revision, revisions[-1]
            # A replacement that precedes the first contact is saved again, above the revisions that are lost.
            # So is a patch of it.
            stop = 0 if has_skipped else self._renumbered.stop
            if is_replacement:
                stop = max(version.revision for version in self.versions) + 2
            self._renumbered = range(revision + 1, stop)
            self.versions += [Version(number, document, first.invoked_at) for number in self._renumbered]
            if not self.has_lost_disk(first.invoked_at, acknowledged[0].completed_at):
                self._floors.append((acknowledged[0].completed_at, revision))
        self.versions.append(Version(revision, document, first.invoked_at))

    def _find_last_in_force(self, until: float) -> Version:
        if self._states is None:
            return self.versions[-1]
        states = ((at, state) for at, state in reversed(self._states) if at <= until)
        versions = (self.find_variant(state["revision"], state["held"], at) for at, state in states)
        return next(filter(None, versions), self.versions[0])

    def _report(self, message: str) -> None:
        self.violations.append(Violation("P4", f"{self.operator}: {message}"))

    def has_lost_disk(self, since: float, until: float) -> bool:
        return any(since <= at <= until for at in self.loss_times)

    def get_acknowledged_revision(self, since: float, until: float) -> int:
        """Return the revision that a request between these times must observe."""
        if self.has_lost_disk(since, until):
            return 0
        return self._floors[bisect_left(self._floors, (since, 0)) - 1][1]

    def find_version(self, revision: int, at: float) -> Version | None:
        """Return the newest version with this number whose write was sent before `at`."""
        for version in reversed(self.versions):
            if version.revision == revision and version.invoked_at <= at:
                return version
        return None

    def find_variant(self, revision: int, held: Mapping[str, int], at: float) -> Version | None:
        """Like `find_version`, with each entry of `held` as in the revision that it names."""
        versions = {number: self.find_version(number, at) for number in {revision, *held.values()}}
        documents = {number: each.document for number, each in versions.items() if each}
        documents |= {0: {}} if 0 in held.values() else {}  # Revision 0 has no entries.
        if (version := versions[revision]) is None or len(documents) < len(versions):
            return None
        if not held:
            return version
        return version._replace(document=rebuild_document(version.document, held, documents.__getitem__))

    def check_document_read(self, read: DocumentRead) -> Iterator[Violation]:
        revision = read.revision or 0
        prefix = f"{self.operator}: the document read at {read.invoked_at:.3f} s has revision {revision}"
        expected = self.get_acknowledged_revision(read.invoked_at, read.completed_at)
        if revision < expected:
            yield Violation("P4", f"{prefix}, but revision {expected} was acknowledged before")
        elif expected and not any(
            version.revision == revision
            and version.invoked_at <= read.completed_at
            and _normalize_json(remove_history(version.document)) == _normalize_json(read.document)
            for version in self.versions
        ):
            yield Violation("P4", f"{prefix}, with content that was not written as that revision")

    def check_latest_read(self, read: AssignmentRead, result: JsonObject) -> Iterator[Violation]:
        """The latest result covers every acknowledged change, or is pending on it."""
        revision = result.get("saved_revision", 0) if result["status"] == "pending" else result["revision"]
        expected = self.get_acknowledged_revision(read.invoked_at, read.completed_at)
        if revision < expected:
            yield Violation(
                "P4",
                f"{self.operator}: the read at {read.invoked_at:.3f} s is {result['status']} at revision "
                f"{revision}, but revision {expected} was acknowledged before",
            )


def _normalize_json(value: Any) -> Any:
    """Drop empty sections and lists, which are optional in a document."""
    if isinstance(value, dict):
        return {key: _normalize_json(entry) for key, entry in value.items() if entry not in ({}, [], ())}
    return [_normalize_json(entry) for entry in value] if isinstance(value, list | tuple) else value
