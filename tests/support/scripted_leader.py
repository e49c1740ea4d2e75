"""Drives one `Leader` with scripted members, which hold no documents and send fixed digests."""

from random import Random

from chanmesh.core.leader import Leader, StartKind, TermStart
from chanmesh.wire.control import (
    LinkReport,
    RecoveryState,
    Report,
    ReportKind,
    Revision,
    SealedRecord,
    StateSummary,
    Sync,
    Vote,
)
from chanmesh.wire.peer import AttemptId, AttemptKind

DIGEST = b"d" * 16


def create_term_start(kind=StartKind.FIRST, minimum_epoch=0, seen_epoch=0):
    return TermStart(
        kind=kind,
        minimum_epoch=minimum_epoch,
        seen_epoch=seen_epoch,
        removals={},
        saved_revisions={},
        list_member_names=tuple,
    )


class ScriptedLeader:
    def __init__(self):
        self.rows, self.writes, self.now = {}, {}, 0.0
        self.updates, self.entries, self.saved, self.summaries = {}, {}, {}, {}
        """By member: its last update, all its log entries, its saved revision and its whole summary."""
        self.state_epochs = {}
        self._random, self._sequence = Random(0), 0
        self.start_term(StartKind.FIRST)

    def start_term(self, kind, rows=None, seen_epoch=0):
        self.rows, self.now = dict(self.rows if rows is None else rows), self.now + 1
        self.term_epoch = int(self.now * 1000)
        start = create_term_start(kind, self.term_epoch, seen_epoch)
        self.leader = Leader(self.rows, self.now, start, self._random.randbytes)
        self.run_for(0)

    def run_for(self, duration_s):
        self.now, self.writes = self.now + duration_s, {}
        while True:
            output = self.leader.step(self.now)
            self.writes |= output.writes
            self.rows = {key: row for key, row in (self.rows | output.writes).items() if row is not None}
            for operator, update in output.messages:
                self.updates[operator] = update
                self.entries.setdefault(operator, []).extend(update.entries)
            if output.wake_at is None or output.wake_at > self.now:
                return

    def send_sync(self, operator, **fields):
        """Send two syncs, so that the second has the session's id. Return the answer."""
        for extra_fields in ({}, fields):
            self._sequence += 1
            last = self.updates.get(operator)
            known = (last.cluster_id, last.epoch, 0, last.state_epoch) if last else (0, 0, 0, 0)
            saved, session_id = self.saved.get(operator, Revision()), last.session_id if last else 0
            sync = Sync(1, self._sequence, *known, saved, session_id=session_id, **extra_fields)
            self.leader.receive(operator, sync)
            self.run_for(0)
        return self.updates[operator]

    def cast_vote(self, operator, record=None, neighbours=None, links=None):
        """Save a revision and vote for it alone. Return whether it has committed."""
        stamp = self._random.randbytes(8)
        revision = self.saved[operator] = Revision(self.saved.get(operator, Revision()).number + 1, stamp)
        update = self.send_sync(operator)
        attempt = AttemptId(update.cluster_id, self._sequence, AttemptKind.CHANGE, (operator,))
        summary = StateSummary(revision, stamp, record or SealedRecord(b"head"), neighbours)
        vote = Vote(
            update.session_id, update.epoch, attempt, 1, stamp, revision, links or {}, summary=summary
        )
        self.leader.receive(operator, vote)
        self.run_for(0)
        if is_committed := self.updates[operator].stamp == stamp:
            named = self.summaries[operator].neighbours if neighbours is None else neighbours
            self.summaries[operator] = StateSummary(revision, stamp, summary.record, named)
            self.state_epochs[operator] = self.updates[operator].epoch
        return is_committed

    def send_report(self, operator, kind=ReportKind.HELD, digests=None):
        """By default, the member holds an equal link to each of its neighbours."""
        summary, is_held = self.summaries.get(operator), kind is ReportKind.HELD
        digests = dict.fromkeys(summary.neighbours, DIGEST) if digests is None and is_held else digests
        epoch = self.send_sync(operator).epoch
        report = Report(self._random.randbytes(8), kind, *((self.state_epochs[operator], summary) * is_held))
        links = LinkReport(epoch, digests) if is_held else None
        self.send_sync(operator, recovery_state=RecoveryState.UNREPORTED, report=report, link_report=links)
        self.run_for(0.25)

    def find_answer(self, operator):
        answers = [each for each in self.entries[operator] if each.answer and each.epoch >= self.term_epoch]
        return answers[-1].answer if answers else None

    def get_listed(self, operator):
        lists = [each.unreported for each in self.entries[operator] if each.unreported is not None]
        return lists[-1] if lists else ()

    def list_unverified(self, operator):
        return sorted({peer for each in self.entries[operator] for peer in each.differing_links})
