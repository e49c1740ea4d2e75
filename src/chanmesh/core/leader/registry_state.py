"""The leader's durable state, and how an epoch changes it.

Everything that one step decides forms one epoch.
"""

from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from itertools import takewhile
from sys import intern

from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.core.leader.archive import EpochArchive
from chanmesh.core.leader.conflicts import ConflictTable
from chanmesh.core.leader.member_logs import MemberLogs
from chanmesh.core.leader.neighbours import NEIGHBOURS_PREFIX, NeighbourTable
from chanmesh.core.leader.rows import (
    CONTRADICTED_EPOCH,
    FORMAT_VERSION,
    HEADER_KEY,
    MemberRecord,
    RegistryHeader,
)
from chanmesh.core.leader.shared_records import HEAD_PREFIX, PAGE_PREFIX, SharedRecordTable
from chanmesh.core.leader.status import Certainty, EpochSummary, Verdict
from chanmesh.core.leader.transaction import RegistryTransaction
from chanmesh.core.options import LeaderOptions
from chanmesh.core.timeline import UNKNOWN, VerdictHistory
from chanmesh.core.transaction import IndexedRows, Table
from chanmesh.wire.control import (
    ALL_MEMBERS,
    NO_REVISION,
    LogEntry,
    RecoveryState,
    Revision,
    StateSummary,
    Sync,
    Vote,
)

NO_RECORD = MemberRecord()
MAX_SKIPPED_RANGE_COUNT = 10_000
MAX_SOLVE_SUMMARY_COUNT = 30
_SOLVE_KINDS = ("nightly", "cold")
MAX_EPOCH_LEAD = 1 << 42
"""How far a lost history can be ahead of this one: 139 years of one epoch in each millisecond."""


class RegistryState:
    def __init__(
        self,
        stored: Mapping[str, bytes],
        random_bytes: Callable[[int], bytes],
        options: LeaderOptions,
        minimum_epoch: int,
        wall_clock: Callable[[], float],
    ) -> None:
        self._options = options
        self._minimum_epoch = minimum_epoch
        self._open_epoch: EpochSummary | None = None
        self._open_entries: dict[str, LogEntry] = {}
        sealed_rows, neighbour_rows, self._loaded_rows = _split_rows(stored)
        self.transaction = transaction = RegistryTransaction(self._loaded_rows)
        self.records = Table(transaction, "member/", intern, MemberRecord)
        self.unconnected = set(self.records)
        """Includes each member with a record and no session. `SessionTable` adds to it, and prunes it."""
        self.shared_records = SharedRecordTable(transaction, sealed_rows, self.is_in_force)
        self.neighbours = NeighbourTable(transaction, neighbour_rows)
        self.logs = MemberLogs(transaction)
        self._resets = Table(transaction, "reset/", int, list[str])
        self._reset_epochs = {name: epoch for epoch, names in self._resets.items() for name in names}
        self.removed: set[str] = set()
        """The names whose removal is current."""
        self.removal_epochs: dict[str, int] = {}
        """A member's states from before this epoch are out of force. The driver stores these two."""
        self.exclusions = Table(transaction, "exclusions/", str, dict[str, bytes])
        self.conflicts = ConflictTable(transaction)
        self.archive = EpochArchive(transaction, wall_clock)
        self.summaries = Table(transaction, "epoch/", int, EpochSummary)
        self._summary_epochs = {False: deque[int](), True: deque[int]()}
        """The keys of `summaries`, by whether the epoch is a solve."""
        for epoch, summary in self.summaries.items():
            self._summary_epochs[summary.kind in _SOLVE_KINDS].append(epoch)
        self.timeline = VerdictHistory(transaction, "verdicts")
        self._skipped = transaction.load("skipped", list[tuple[int, int]]) or []
        header = transaction.load(HEADER_KEY, RegistryHeader)
        self.header = header or RegistryHeader(FORMAT_VERSION, int.from_bytes(random_bytes(4)) + 1)
        self.certainty_epoch = 0
        """What the registry learned before this epoch may have been outdated by a lost one."""
        self.update_header(term=max(self.header.term + 1, minimum_epoch))
        self.refuted = {name: each.refuted for name, each in self.records.items() if each.refuted.number}
        self._variant_owners = {name for name, each in self.records.items() if each.in_force.holds_entries}
        """The members whose revisions are in force without their held entries."""
        self._contradicted = {
            name for name, each in self.records.items() if each.certain_epoch == CONTRADICTED_EPOCH
        }
        self._deferrers: defaultdict[str, set[str]] = defaultdict(set)
        """For each name, the members whose revision in force defers it."""
        self._outdated_deferrals: set[str] = set()
        for name, record in self.records.items():
            if record.in_force.deferred:
                self._update_deferrers(name, NO_REVISION, record.in_force)

    def release_loaded_rows(self) -> None:
        """Call it once all tables are loaded. The transaction would keep outdated rows alive."""
        self._loaded_rows.clear()

    def update_header(self, **changes: object) -> None:
        for name, value in changes.items():
            setattr(self.header, name, value)
        self.transaction.put(HEADER_KEY, header := self.header)
        self.certainty_epoch = header.loss_epoch if header.is_confirmed else header.base_epoch

    # Queries

    def get_record(self, operator: str) -> MemberRecord:
        return self.records.get(operator, NO_RECORD)

    def is_in_force(self, operator: str) -> bool:
        return self.records.get(operator, NO_RECORD).state_epoch > 0

    @property
    def certainty(self) -> Certainty:
        if self.header.is_confirmed or not self.header.base_epoch:
            return "confirmed"
        return "behind" if self.header.loss_epoch == self.header.base_epoch else "unconfirmed"

    @property
    def may_be_uncertain(self) -> bool:
        """False if every name is certain."""
        return bool(self.certainty_epoch or self._contradicted)

    def is_certain(self, operator: str) -> bool:
        """After a cold start, any name may be a member with channels, until it reports or is removed."""
        if (record := self.records.get(operator)) is not None:
            return record.certain_epoch >= self.certainty_epoch
        return operator in self.removed or self.get_reset_epoch(operator) >= self.certainty_epoch

    def is_absent(self, operator: str) -> bool:
        """Return whether `operator` is known to have no state in force."""
        return not self.is_in_force(operator) and self.is_certain(operator)

    def has_reported(self, operator: str) -> bool:
        """Return whether the registry awaits no report from `operator`."""
        if not self.certainty_epoch:
            return True
        record = self.records.get(operator)
        return self.is_certain(operator) if record is None else record.report_epoch >= self.certainty_epoch

    def get_recovery_state(self, operator: str) -> RecoveryState:
        if not self.has_reported(operator):
            return RecoveryState.UNREPORTED
        return RecoveryState.LOST if self.get_record(operator).is_lost else RecoveryState.CURRENT

    def get_reset_epoch(self, operator: str) -> int:
        return self._reset_epochs.get(operator, 0)

    def find_neighbours(self, operator: str) -> tuple[str, ...] | None:
        """Return the operators that the revision in force shares a cell with, or None without a summary."""
        return self.neighbours.find_neighbours(operator)

    def list_members_naming(self, operator: str) -> list[str]:
        return self.neighbours.list_members_naming(operator)

    def has_neighbours(self, operator: str) -> bool:
        """Return False if `operator` is in force, and a migration has left its neighbours unknown."""
        return operator in self.neighbours or not self.is_in_force(operator)

    def list_members_deferring(self, operator: str) -> list[str]:
        return sorted(self._deferrers.get(operator, ()))

    def get_head_epoch(self, operator: str) -> int:
        """Return the last epoch that concerned `operator`."""
        return self.logs.find_last_epoch(operator) or self.get_record(operator).truncated_epoch

    @property
    def last_reset_epoch(self) -> int:
        return next(reversed(self._resets), 0)

    def list_resets_after(self, epoch: int) -> tuple[tuple[int, str], ...]:
        if self.last_reset_epoch <= epoch:
            return ()
        epochs = sorted(takewhile(lambda each: each > epoch, reversed(self._resets)))
        return tuple((each, operator) for each in epochs for operator in self._resets[each])

    def is_possible_epoch(self, epoch: int) -> bool:
        """Return whether any history can have reached `epoch`. A new one would continue from it."""
        return epoch <= self.next_epoch + MAX_EPOCH_LEAD

    def has_decided(self, epoch: int) -> bool:
        """Return False if `epoch` is a number that this history has not reached or has skipped."""
        index = bisect_right(self._skipped, epoch, key=lambda bounds: bounds[0]) if self._skipped else 0
        return epoch <= self.header.epoch and not (index and epoch <= self._skipped[index - 1][1])

    @property
    def verdict(self) -> Verdict | None:
        """None before the first epoch, and while a registry that has lost epochs has no member's report."""
        loss_epoch = self.header.loss_epoch
        is_unknown = loss_epoch and all(record.report_epoch < loss_epoch for record in self.records.values())
        if is_unknown or not self.header.epoch:
            return None
        return "partial" if self._is_partial else "solved"

    @property
    def _is_partial(self) -> bool:
        return bool(self.refuted or self._variant_owners or self.conflicts.total_count)

    # Deciding an epoch

    @property
    def has_open_epoch(self) -> bool:
        return self._open_epoch is not None

    @property
    def next_epoch(self) -> int:
        return max(self.header.epoch + 1, self._minimum_epoch)

    def open_epoch(self) -> EpochSummary:
        """Return this step's epoch, which the first call creates."""
        if self._open_epoch is None:
            first, number = self.header.epoch + 1, self.next_epoch
            if number > first:
                self._skipped = [*self._skipped, (first, number - 1)][-MAX_SKIPPED_RANGE_COUNT:]
                self.transaction.put("skipped", self._skipped)
                self.timeline.set_verdict(first, UNKNOWN)
            self._open_epoch = EpochSummary(number, "solved", "change", 0, 0, 0.0)
        return self._open_epoch

    def open_entry(self, operator: str) -> LogEntry:
        """Return the log entry of `operator` for this step's epoch."""
        if (entry := self._open_entries.get(operator)) is None:
            entry = self._open_entries[operator] = LogEntry(self.open_epoch().epoch)
        return entry

    def set_in_force(self, operator: str, state_epoch: int, summary: StateSummary, stamp_epoch: int) -> None:
        """Make `summary` the certain record of `operator`."""
        if not self.is_in_force(operator):
            self.resend_exclusions(operator)
            self.shared_records.set_first_record(operator, summary.stamp, summary.record)
        elif summary.record is not None:
            self.shared_records.update_record(operator, summary.record)
        self._set_state(operator, state_epoch, summary.in_force, summary.stamp, stamp_epoch)
        is_changed = summary.neighbours is not None and self.neighbours.set_neighbours(
            operator, summary.neighbours
        )
        if is_changed and self._deferrers.get(operator):
            self._outdated_deferrals.add(operator)

    def archive_attempt(self, votes: Mapping[str, Vote]) -> None:
        """Record who takes part in a commit. Call it before the records have the revisions of `votes`."""
        initiators, retuned = [], []
        for name, vote in votes.items():
            is_saved = vote.is_locking and vote.revision != self.records.get(name, NO_RECORD).in_force
            if is_saved or name in vote.attempt.initiators:
                initiators.append(name)
            elif vote.is_locking:
                retuned.append(name)
        self.archive.add_attempt(initiators, retuned)

    def stage_summary(self, operator: str, summary: StateSummary | None) -> None:
        """Write what does not depend on the epoch, if `summary` would put `operator` in force."""
        if summary is not None and summary.record is not None and not self.is_in_force(operator):
            self.shared_records.stage_record(operator, summary.stamp, summary.record)

    def clear_state(self, operator: str) -> None:
        """Make it certain that `operator` has no state in force."""
        self._set_state(operator, 0, NO_REVISION, b"", 0)
        self.shared_records.remove_record(operator)
        self.conflicts.replace_counts(operator, {})
        self.neighbours.set_neighbours(operator, None)
        self._outdated_deferrals.add(operator)

    def _set_state(
        self, operator: str, epoch: int, in_force: Revision, stamp: bytes, stamp_epoch: int
    ) -> None:
        if (old := self.get_record(operator).in_force).deferred or in_force.deferred:
            self._update_deferrers(operator, old, in_force)
        (self._variant_owners.add if in_force.holds_entries else self._variant_owners.discard)(operator)
        self.update_record(
            operator,
            state_epoch=epoch,
            in_force=in_force,
            stamp=stamp,
            stamp_epoch=stamp_epoch,
            certain_epoch=self.header.base_epoch,
            is_lost=False,
            linked_epoch=0,
        )

    def _update_deferrers(self, operator: str, old: Revision, new: Revision) -> None:
        for peer in set(old.deferred).symmetric_difference(new.deferred):
            self._deferrers[peer] ^= {operator}
            self._outdated_deferrals.add(peer)

    def take_outdated_deferrals(self) -> list[str]:
        """Return the members whose `MemberRecord.deferrers` may have changed since the last call."""
        names, self._outdated_deferrals = self._outdated_deferrals, set()
        return sorted(names)

    def restore_conflicts(self, operator: str, sync: Sync) -> None:
        """Take the counts of a member whose links no later epoch can have changed, or of its report."""
        if sync.conflicts is not None and (sync.conflicts or operator in self.conflicts.by_member):
            is_current = sync.applied_epoch >= max(self.get_head_epoch(operator), self.last_reset_epoch)
            if is_current and sync.cluster_id == self.header.cluster_id and self.is_in_force(operator):
                counts = {peer: each for peer, each in sync.conflicts.items() if not self.is_absent(peer)}
                self.conflicts.replace_counts(operator, counts)

    def resend_exclusions(self, operator: str) -> None:
        for owner, exclusions in self.exclusions.items():
            if operator in exclusions:
                self.open_entry(operator).exclusions[owner] = exclusions[operator]

    def set_refuted(self, operator: str, revision: Revision, exclusions: dict[str, bytes]) -> None:
        """`revision` is `NO_REVISION`, with no `exclusions`, when the refutation ends."""
        self.update_record(operator, refuted=revision)
        self.open_entry(operator).refuted = self.refuted[operator] = revision
        if not revision.number:
            del self.refuted[operator]
        previous = self.exclusions.get(operator, {})
        for peer in previous | exclusions:
            if self.is_in_force(peer) and previous.get(peer) != exclusions.get(peer):
                self.open_entry(peer).exclusions[operator] = exclusions.get(peer)
        if exclusions:
            self.exclusions.put(operator, exclusions)
        else:
            self.exclusions.remove(operator)

    def remove_member(self, operator: str, is_announced: bool = True) -> None:
        """Announce a reset also for a member without a record, whose neighbours may hold links."""
        if operator not in self.records and self._reset_epochs.get(operator, -1) >= self.header.base_epoch:
            return
        if operator in self.refuted:
            self.set_refuted(operator, NO_REVISION, {})
        if is_announced and (self.header.epoch or self.has_open_epoch):
            self._add_reset(operator)
        self._open_entries.pop(operator, None)
        if (record := self.get_record(operator)).is_volatile and is_announced:
            self.open_entry(operator).complete_after = record.truncated_epoch
        else:
            self.truncate_log(operator, self.header.epoch)
        self.clear_state(operator)
        self.records.remove(operator)

    def announce_cold_start(self, highest_epoch: int) -> None:
        """Open an epoch above `highest_epoch`, from which on every record is uncertain."""
        if self._open_epoch is not None and self._open_epoch.epoch <= highest_epoch:
            self.close_epoch()
        self._minimum_epoch = max(self._minimum_epoch, highest_epoch + 1)
        self.open_epoch().kind = "recovery"
        self._add_reset(ALL_MEMBERS)
        self.update_header(base_epoch=self.last_reset_epoch, is_confirmed=False)

    def close_epoch(self) -> Iterable[str]:
        """Write this step's epoch. Return the members whose logs it adds to."""
        summary, entries = self.open_epoch(), self._open_entries
        self._open_epoch, self._open_entries = None, {}
        refuted_count, max_bytes = len(self.refuted), self._options.max_log_bytes
        for operator, entry in entries.items():
            entry.refuted_count = refuted_count
            if entry.exclusions and 2 * len(encode(entry)) > max_bytes:
                # Each recovery brings the exclusions again, so they must not be what makes it necessary.
                entry.exclusions = {owner: sealed and b"" for owner, sealed in entry.exclusions.items()}
            if self.logs.append_entry(operator, entry) > max_bytes:
                self.truncate_log(operator, 0)
        if self.logs.total_bytes > self._options.max_total_log_bytes:
            self._truncate_largest_logs()
        summary.conflict_count = self.conflicts.total_count
        if self._is_partial and summary.verdict == "solved":
            summary.verdict = "partial"
        summary.refuted_count = len(self.refuted)
        self.timeline.set_verdict(summary.epoch, summary.refuted_count)
        self.update_header(epoch=summary.epoch)
        self.summaries.put(summary.epoch, summary)
        refuted = [name for name, entry in entries.items() if entry.refuted and entry.refuted.number]
        removed = [name for name in self._resets.get(summary.epoch, ()) if name != ALL_MEMBERS]
        self.archive.close_epoch(summary, refuted, removed)
        is_solve = summary.kind in _SOLVE_KINDS
        epochs = self._summary_epochs[is_solve]
        epochs.append(summary.epoch)
        while len(epochs) > (MAX_SOLVE_SUMMARY_COUNT if is_solve else self._options.history_length):
            self.summaries.remove(epochs.popleft())
        return entries

    def _add_reset(self, operator: str) -> None:
        epoch = self._reset_epochs[operator] = self.open_epoch().epoch
        self._resets.put(epoch, [*self._resets.get(epoch, ()), operator])

    def update_record(self, operator: str, **fields: object) -> None:
        if (known := self.records.get(operator)) is None:
            epoch = self.certainty_epoch if self.certainty_epoch and self.is_certain(operator) else 0
            old = MemberRecord(certain_epoch=epoch, report_epoch=epoch) if epoch else NO_RECORD
            self.unconnected.add(operator)
        else:
            old = known
        if (record := replace(old, **fields)) == known:
            return
        self.records.put(operator, record)
        if CONTRADICTED_EPOCH in (old.certain_epoch, record.certain_epoch):
            is_contradicted = record.certain_epoch == CONTRADICTED_EPOCH
            (self._contradicted.add if is_contradicted else self._contradicted.discard)(operator)

    # Logs

    def _truncate_largest_logs(self) -> None:
        """Keep only their entries of the closing epoch. A member that misses one entry needs no other."""
        for operator in self.logs.list_largest():
            if self.logs.total_bytes <= self._options.max_total_log_bytes:
                break
            if operator in self.records:
                self.truncate_log(operator, self.header.epoch)

    def truncate_log(self, operator: str, durable_epoch: int) -> None:
        """Delete the entries up to `durable_epoch`, and more until the rest fit in `max_log_bytes`."""
        if epoch := self.logs.truncate_log(operator, durable_epoch, self._options.max_log_bytes):
            self.update_record(operator, truncated_epoch=epoch)


def _split_rows(stored: Mapping[str, bytes]) -> tuple[dict[str, bytes], dict[str, bytes], IndexedRows]:
    """Return the shared records, the neighbours by member, and the rows that a new leader decodes."""
    sealed_rows, neighbour_rows, other_rows = {}, {}, {}
    for key, row in stored.items():
        if key.startswith((HEAD_PREFIX, PAGE_PREFIX)):
            sealed_rows[key] = row
        elif key.startswith(NEIGHBOURS_PREFIX):
            neighbour_rows[key[len(NEIGHBOURS_PREFIX) :]] = row
        else:
            other_rows[key] = row
    return sealed_rows, neighbour_rows, IndexedRows(other_rows)
