"""An audit of all standing refutations, at the cooperative's request."""

from collections.abc import Iterable

from msgspec.structs import replace

from chanmesh.core.leader.audits import AuditTracker
from chanmesh.core.leader.status import AuditStatus
from chanmesh.wire.control import ProofReport


class RepeatedAudit:
    def __init__(self, epoch: int, round_number: int, proofs: Iterable[int]) -> None:
        self.status = AuditStatus(epoch, round_number, "running")
        self.remaining = dict.fromkeys(proofs)
        self._tracker = AuditTracker()

    def add_report(self, operator: str, report: ProofReport) -> bool:
        """Return False if `report` says that a step of its proof has failed."""
        if report.attempt not in self.remaining:
            return True
        finished = self._tracker.add_report(operator, report, self.status.round)
        if finished is None:
            return True
        depth, failed_at = max(self.status.depth, finished.depth), self.status.failed_at or finished.failed_at
        self.status = replace(self.status, depth=depth, failed_at=failed_at)
        self.finish_proof(report.attempt)
        return finished.failed_at is None

    def finish_proof(self, number: int) -> None:
        del self.remaining[number]
        if not self.remaining:
            self.status = replace(self.status, state="failed" if self.status.failed_at else "verified")
