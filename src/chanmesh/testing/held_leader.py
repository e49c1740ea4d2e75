"""The leader of a test cluster, whose members all join in one cold solve that judges the whole scenario.

It holds the members until a solve is requested. If that solve is refuted, so is every saved revision, and the
hold stays. Once it commits or is cancelled, this is an ordinary leader.
"""

from collections.abc import Mapping
from typing import Any

from chanmesh.core.leader import Leader
from chanmesh.core.leader.attempts import OpenAttempt
from chanmesh.core.leader.rows import HEADER_KEY
from chanmesh.wire.control import Outcome, Revision, Sync


class HeldLeader(Leader):
    def __init__(self, stored: Mapping[str, bytes], *arguments: Any, **keywords: Any) -> None:
        self._is_solve_outdated = False
        super().__init__(stored, *arguments, **keywords)
        if HEADER_KEY not in stored and not self._registry.has_open_epoch:
            self._registry.update_header(is_held=True)

    @property
    def _is_held(self) -> bool:
        return self._registry.header.is_held

    def request_solve(self, is_cold: bool) -> None:
        """The first request is for a cold solve, whatever `is_cold`. A later cold one searches again."""
        is_first = self._is_held and not (self._registry.header.is_cold_due or self._proofs.proofs)
        if self._is_held and is_cold:
            for number in list(self._proofs.proofs):
                self._proofs.remove_proof(number)
        super().request_solve(is_cold or is_first)

    def _handle_sync(self, operator: str, sync: Sync, now: float) -> None:
        previous = self._sessions.find_sync(operator)
        super()._handle_sync(operator, sync, now)
        if self._is_held:
            is_solving = self._solves.roster is not None
            self._is_solve_outdated |= is_solving and previous is not None and previous.saved != sync.saved
            self._proofs.is_changed |= bool(self._proofs.proofs)

    def _run_maintenance(self, now: float) -> None:
        """A search that ignores newer revisions gets twice as long with each retry."""
        roster = self._solves.roster
        if roster is None or not self._is_held:
            self._is_solve_outdated = False
        elif self._is_solve_outdated and roster.attempt.id.number in self._attempts.open:
            timeout_s = self._options.stall_timeout_s * (1 << roster.attempt.id.retry_count)
            if now >= roster.attempt.opened_at + timeout_s:
                self._decider.close_attempt(roster.attempt, Outcome.ABORTED)
        super()._run_maintenance(now)

    def _on_attempt_closed(self, attempt: OpenAttempt, outcome: Outcome, now: float) -> None:
        super()._on_attempt_closed(attempt, outcome, now)
        self._is_solve_outdated = False
        if self._is_held and outcome is Outcome.REFUTED and self._proofs.proofs:
            epoch = self._registry.open_epoch()
            self._registry.update_header(is_cold_due=False)
            epoch.kind, epoch.duration_s = "cold", now - attempt.opened_at
        elif self._is_held and outcome in (Outcome.SOLVED, Outcome.CANCELLED):
            self._registry.update_header(is_held=False)
            self._proofs.is_changed = True
            voters = attempt.votes if outcome is Outcome.SOLVED else ()
            others = [name for name in self._sessions.sessions if name not in voters]
            self._sessions.republish(others)
            self._updates.add_broadcast(others)

    def _start_recovery(self, highest_epoch: int) -> None:
        self._registry.update_header(is_held=False)
        self._proofs.is_changed = True
        super()._start_recovery(highest_epoch)

    def _decide_refutations(self, now: float) -> None:
        self._proofs.is_changed |= self._is_held and self._registry.has_open_epoch
        super()._decide_refutations(now)

    def _find_refuted(self) -> dict[str, Revision]:
        registry, proofs = self._registry, self._proofs.proofs.values()
        if not self._is_held:
            return super()._find_refuted()
        if proofs:
            owners = {name: revision for proof in proofs for name, (_, revision) in proof.members.items()}
            syncs = {name: self._sessions.find_sync(name) for name in self._sessions.sessions}
            saved = {name: sync.saved for name, sync in syncs.items() if sync and sync.saved.number}
            return registry.refuted | saved | owners
        if registry.refuted and not registry.header.is_cold_due:
            super().request_solve(is_cold=True)
        # The end of the refutation takes no epoch of its own, which would have nothing in force.
        return {} if registry.has_open_epoch else dict(registry.refuted)

    def _advance_nightly(self, now: float) -> float:
        if self._is_held and not self._proofs.proofs:
            self._nightly = None
            return float("inf")
        return super()._advance_nightly(now)
