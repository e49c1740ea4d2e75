"""Compares the two ends of each link by their digests, and tells an end whether its link is verified.

Each member in force reports all its links when it opens a session, after a cold start, and in each nightly
run. Each sync has the digests of its unverified links. A digest counts only until an epoch writes that link.
"""

from collections import defaultdict
from sys import intern

from chanmesh.core.leader.commit import CommitRule
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.wire.control import LinkReport, Sync

_NO_LINK = b"-"
"""Stands for the digest of a member that is known to hold no link."""
_UNKNOWN = b""
_NO_REPORT = LinkReport(-1, {})


class LinkComparison:
    def __init__(self, tables: LeaderTables, rule: CommitRule) -> None:
        self._registry, self._counters, self._rule = tables.registry, tables.counters, rule
        self._reports: dict[str, LinkReport] = {}
        self._unverified: dict[str, LinkReport] = {}
        """The `Sync.link_digests` that each member last sent, unless they were empty."""
        self._holders: defaultdict[str, set[str]] = defaultdict(set)
        """For each name, the members that have reported a link which its own last report does not have."""
        self._unmatched: defaultdict[str, set[str]] = defaultdict(set)
        """For each name, the members whose unverified links to it did not match at the last comparison."""

    def forget_all(self) -> None:
        for table in (self._reports, self._unverified, self._holders, self._unmatched):
            table.clear()

    def forget_member(self, operator: str) -> None:
        """The next report of `operator` may be from an old disk, and lack links that its peers hold."""
        for peer in self._reports.pop(operator, _NO_REPORT).digests:
            if operator in self._reports.get(peer, _NO_REPORT).digests:
                self._holders[operator].add(peer)
        self._unverified.pop(operator, None)

    def list_holders(self, operator: str) -> list[str]:
        return sorted(self._holders.get(operator, ()))

    def may_hold_link(self, operator: str, peer: str) -> bool:
        return self._find_digest(operator, peer) != _NO_LINK

    def take_unmatched(self, peer: str) -> list[str]:
        """Return the members whose unverified links may match now that more is known about `peer`."""
        return sorted(self._unmatched.pop(peer, ()))

    # Verified links

    def add_report(self, operator: str, report: LinkReport | None) -> None:
        """Unverify both ends of each link that is verified at both, and differs."""
        record = self._registry.get_record(operator)
        if (
            report is None
            or record.is_lost
            or not record.state_epoch
            or not self._is_recent(operator, report)
        ):
            return
        previous, digests = self._reports.get(operator, _NO_REPORT), {}
        if previous.applied_epoch > report.applied_epoch:
            return
        differing, find_report, is_in_force = [], self._reports.get, self._registry.is_in_force
        for name, digest in report.digests.items():
            other = find_report(peer := intern(name))
            other_digest = None if other is None else other.digests.get(operator)
            # The reports of all members stay in memory, so they share their names and equal digests.
            digests[peer] = other_digest if other_digest == digest else digest
            if other_digest is None:
                self._holders[peer].add(operator)
            if other_digest != digest and (other is not None or not is_in_force(peer)):
                differing.append(peer)
        for peer in sorted(self._holders.pop(operator, set()).union(previous.digests).difference(digests)):
            if operator in self._reports.get(peer, _NO_REPORT).digests:
                self._holders[operator].add(peer)
                differing.append(peer)
        self._reports[operator] = LinkReport(report.applied_epoch, digests)
        for peer in differing:
            self._check_difference(operator, peer)

    def check_end(self, operator: str, peer: str) -> None:
        """Unverify the link that `operator` holds, unless `peer` is known to hold the same one.

        Call it when the records of both are certain again, because a lost epoch may have written one end.
        """
        registry = self._registry
        if not registry.is_in_force(operator) or registry.get_record(operator).is_lost:
            return
        own, other = self._find_verified_digest(operator, peer), self._find_digest(peer, operator)
        if own == _NO_LINK:
            is_matched = other in (_NO_LINK, _UNKNOWN)
        elif own == _UNKNOWN:
            # Its next report shows a link to a member without a state, on which no constraint binds.
            is_matched = registry.is_absent(peer) or self._is_unverified(operator, peer)
        else:
            is_matched = own == other
        if not is_matched:
            self._unverify_end(operator, peer)

    def check_all_ends(self, operator: str, report: LinkReport) -> None:
        for peer in filter(self._registry.is_certain, (*report.digests, *self.list_holders(operator))):
            self.check_end(operator, peer)

    def _check_difference(self, operator: str, peer: str) -> None:
        own, other = self._find_verified_digest(operator, peer), self._find_verified_digest(peer, operator)
        if peer != operator and own != other and _UNKNOWN not in (own, other):
            self._unverify_end(operator, peer)
            if self._registry.is_in_force(peer):
                self._unverify_end(peer, operator)

    def _unverify_end(self, operator: str, peer: str) -> None:
        entry = self._registry.open_entry(operator)
        if self._rule.get_link_epoch(operator, peer) < entry.epoch or peer not in entry.differing_links:
            self._counters["differing_link_count"] += 1
            entry.differing_links.append(peer)
            self._rule.record_link_write(operator, peer, entry.epoch)

    # Unverified links

    def set_unverified(self, operator: str, sync: Sync) -> None:
        report = LinkReport(sync.applied_epoch, dict(sync.link_digests))
        if report.digests and self._is_recent(operator, report):
            self._unverified[operator] = report
        else:
            self._unverified.pop(operator, None)

    def has_unverified(self, operator: str) -> bool:
        return operator in self._unverified

    def verify_links(self, operator: str) -> None:
        """Verify each unverified link of `operator` that its peer holds too, and drop those to no member."""
        registry, report = self._registry, self._unverified.get(operator, _NO_REPORT)
        named = set(registry.find_neighbours(operator) or ()) if report.digests else set()
        for peer, digest in list(report.digests.items()):
            if not self._is_current(operator, report, peer):
                continue
            # If an unreported name holds a link that `operator` does not need, its report shows that.
            is_unneeded = not digest and peer not in named and peer not in registry.records
            if registry.is_absent(peer) or (is_unneeded and not registry.get_record(operator).is_lost):
                del report.digests[peer]
                registry.open_entry(operator).verified_links[peer] = b""
            elif digest and digest == self._find_digest(peer, operator):
                self._verify_end(operator, peer, digest)
                if self._is_unverified(peer, operator):
                    self._verify_end(peer, operator, digest)
            else:
                self._unmatched[peer].add(operator)

    def _verify_end(self, operator: str, peer: str, digest: bytes) -> None:
        """A member whose state is lost verifies its links only by a vote."""
        if not self._registry.get_record(operator).is_lost:
            self._unverified[operator].digests.pop(peer, None)
            if operator in self._reports:
                self._reports[operator].digests[peer] = digest
            self._registry.open_entry(operator).verified_links[peer] = digest

    # Digests

    def _is_recent(self, operator: str, report: LinkReport) -> bool:
        """Only such reports are kept, and only while the record of `operator` stays certain."""
        registry, epoch = self._registry, report.applied_epoch
        return (
            epoch >= registry.certainty_epoch
            and registry.has_decided(epoch)
            and registry.is_certain(operator)
        )

    def _is_current(self, operator: str, report: LinkReport, peer: str) -> bool:
        """Return whether `report` has the present link of `operator` to `peer`, or its absence."""
        get_reset_epoch = self._registry.get_reset_epoch
        epoch = max(
            self._rule.get_link_epoch(operator, peer), get_reset_epoch(operator), get_reset_epoch(peer)
        )
        return report.applied_epoch >= epoch

    def _is_unverified(self, operator: str, peer: str) -> bool:
        report = self._unverified.get(operator, _NO_REPORT)
        return peer in report.digests and self._is_current(operator, report, peer)

    def _find_verified_digest(self, operator: str, peer: str) -> bytes:
        if (report := self._reports.get(operator)) is None:
            return _NO_LINK if self._registry.is_absent(operator) else _UNKNOWN
        if self._is_unverified(operator, peer) or not self._is_current(operator, report, peer):
            return _UNKNOWN
        return report.digests.get(peer, _NO_LINK)

    def _find_digest(self, operator: str, peer: str) -> bytes:
        if self._is_unverified(operator, peer):
            return self._unverified[operator].digests[peer]
        return self._find_verified_digest(operator, peer)
