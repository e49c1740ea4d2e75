"""Finds the links that only one end holds, or whose ends differ, although both ends take them for verified.

Each member in force reports its links' digests when it opens a session, and in each nightly run. Two reports
are compared on a link only if no later epoch has written it. Both ends of a link that differs are told that
it is unverified, so that they list each other and repair it.
"""

from collections import defaultdict
from sys import intern

from chanmesh.core.leader.commit import CommitRule
from chanmesh.core.leader.recovery import may_skip_link
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.wire.control import LinkReport, SkipReason, Standing


class LinkComparison:
    def __init__(self, tables: LeaderTables, rule: CommitRule) -> None:
        self._registry, self._counters, self._rule = tables.registry, tables.counters, rule
        self._reports: dict[str, LinkReport] = {}
        self._holders: defaultdict[str, set[str]] = defaultdict(set)
        """For each name, the members that have reported a link which its own last report does not have."""

    def add_report(self, operator: str, report: LinkReport | None) -> None:
        if report is None or not self._is_usable(operator, report):
            return
        previous, digests = self._reports.get(operator), {}
        if previous is not None and previous.applied_epoch > report.applied_epoch:
            return
        missing = self._holders.pop(operator, set()).union(previous.digests if previous else ())
        for peer, digest in report.digests.items():
            other = self._reports.get(peer)
            other_digest = other.digests.get(operator) if other else None
            # The reports of all members stay in memory, so they share their names and equal digests.
            digests[intern(peer)] = other_digest if other_digest == digest else digest
            if other_digest is None:
                self._holders[peer].add(operator)
            if other_digest != digest:
                self._check_difference(operator, report, peer)
        for peer in sorted(missing.difference(digests)):
            if (other := self._reports.get(peer)) is not None and operator in other.digests:
                self._holders[operator].add(peer)
                self._check_difference(operator, report, peer)
        self._reports[operator] = LinkReport(report.applied_epoch, digests)

    def _is_usable(self, operator: str, report: LinkReport) -> bool:
        """Return whether `report` is of a store that holds the state in force, after its last recovery."""
        registry, record = self._registry, self._registry.get_record(operator)
        is_recent = report.applied_epoch >= max(registry.header.base_epoch, record.report_epoch)
        is_held = record.state_epoch > 0 and record.standing is Standing.CURRENT
        return is_recent and is_held and registry.has_decided(report.applied_epoch)

    def _is_current(self, operator: str, report: LinkReport, peer: str) -> bool:
        """Return whether `report` has the present link to `peer`, or its absence, and calls that verified."""
        epochs = (
            self._rule.get_link_epoch(operator, peer),
            *map(self._registry.get_reset_epoch, (operator, peer)),
        )
        is_verified = report.digests.get(peer) != b""
        return is_verified and report.applied_epoch >= max(epochs) and self._is_usable(operator, report)

    def _check_difference(self, operator: str, report: LinkReport, peer: str) -> None:
        if peer in report.digests and may_skip_link(self._registry, peer, SkipReason.ABSENT):
            ends = {operator: peer}
        elif (other := self._reports.get(peer)) is not None and self._is_current(peer, other, operator):
            ends = {operator: peer, peer: operator}
        else:
            return
        if peer != operator and self._is_current(operator, report, peer):
            self._counters["differing_link_count"] += 1
            for end, other_end in ends.items():
                entry = self._registry.open_entry(end)
                entry.differing_links.append(other_end)
                self._rule.record_link_write(end, other_end, entry.epoch)
