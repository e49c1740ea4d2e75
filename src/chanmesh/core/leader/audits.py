"""Detects the end of an audit from its participants' reports.

Each report says that its sender has checked every step of the trace requests that it received, and that
these steps need only the requests that it sent. The digests cancel exactly when every request that a
reporter sent was received by a reporter, so that the whole derivation below the root has been checked.
"""

from typing import NamedTuple

from chanmesh.wire.control import ProofReport
from chanmesh.wire.peer import DIGEST_MODULUS


class FinishedAudit(NamedTuple):
    digests: dict[str, bytes]
    """Of each participant's last report."""
    depth: int
    failed_at: str | None


class AuditTracker:
    def __init__(self) -> None:
        self._reports: dict[int, dict[str, ProofReport]] = {}

    def add_report(self, operator: str, report: ProofReport, round_number: int) -> FinishedAudit | None:
        """Return the outcome of round `round_number`, if `report` completes it."""
        if report.audit is None or report.audit.round != round_number:
            return None
        reports = self._reports.setdefault(report.attempt, {})
        reports[operator] = report
        results = {name: each.audit for name, each in reports.items() if each.audit is not None}
        digests = {name: result.digest for name, result in results.items()}
        depth = max(result.depth for result in results.values())
        if report.audit.is_failed:
            return FinishedAudit(digests, depth, operator)
        digest_sum = sum(map(int.from_bytes, digests.values()))
        if digest_sum % DIGEST_MODULUS or not any(each.is_root for each in reports.values()):
            return None
        return FinishedAudit(digests, depth, None)

    def has_reports(self, attempt: int) -> bool:
        return attempt in self._reports

    def remove_reports(self, attempt: int) -> None:
        self._reports.pop(attempt, None)
