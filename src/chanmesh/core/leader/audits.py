"""Detects the end of an audit from its participants' reports.

Each report says that its sender has checked every step of the trace requests that it received, and that
these steps need only the requests that it sent. The digests cancel exactly when every request that a
reporter sent was received by a reporter, so that the whole derivation below the root has been checked.
"""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from chanmesh.core.leader.status import AuditStatus
from chanmesh.wire.control import ProofReport
from chanmesh.wire.peer import DIGEST_MODULUS, FIRST_AUDIT_ROUND


class Audit:
    """One round of the audit of one proof."""

    def __init__(self, round_number: int = FIRST_AUDIT_ROUND) -> None:
        self.digests: dict[str, bytes] = {}
        """The digest of each participant's last report."""
        self.depth = 0
        self.failed_at: str | None = None
        self._round = round_number
        self._is_root: dict[str, bool] = {}

    def add_report(self, operator: str, report: ProofReport) -> bool:
        """Return whether `report` ends the audit."""
        if (result := report.audit) is None or result.round != self._round:
            return False
        self.digests[operator], self._is_root[operator] = result.digest, report.is_root
        self.depth = max(self.depth, result.depth)
        if result.is_failed:
            self.failed_at = operator
        is_balanced = sum(map(int.from_bytes, self.digests.values())) % DIGEST_MODULUS == 0
        return result.is_failed or (is_balanced and any(self._is_root.values()))


class RepeatedAudit:
    """An audit of all standing refutations, at the cooperative's request."""

    def __init__(self, epoch: int, round_number: int, proofs: Iterable[int]) -> None:
        self.round = round_number
        self.remaining = {number: Audit(round_number) for number in proofs}
        self._outcome = AuditStatus(epoch, round_number, "verified")

    def add_report(self, operator: str, report: ProofReport) -> bool:
        """Return False if `report` says that a step of its proof has failed."""
        audit, outcome = self.remaining.get(report.attempt), self._outcome
        if audit is None or not audit.add_report(operator, report):
            return True
        del self.remaining[report.attempt]
        if audit.failed_at and not outcome.failed_at:
            outcome = replace(outcome, state="failed", failed_at=audit.failed_at)
        self._outcome = replace(outcome, depth=max(outcome.depth, audit.depth))
        return audit.failed_at is None

    def get_status(self, proofs: Collection[int]) -> AuditStatus:
        """Return the audit's status, without waiting for a proof that is no longer among `proofs`."""
        return replace(self._outcome, state="running") if self.remaining.keys() & proofs else self._outcome
