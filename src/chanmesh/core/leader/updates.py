"""Tracks which members the leader owes an update, and builds each update from the state of that step."""

from collections.abc import Iterable
from itertools import islice

from chanmesh.core.leader.attempts import KEPT_VOTE_NUMBER
from chanmesh.core.leader.nightly import NightlyRun
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.wire.control import Closure, Standing, Update


class UpdateQueue:
    def __init__(self, tables: LeaderTables, max_step_update_count: int) -> None:
        self._registry, self._sessions, self._attempts, self._proofs, self._changes = tables
        self._max_step_update_count = max_step_update_count
        self._recipients: dict[str, None] = {}
        self._broadcast: dict[str, None] = {}
        """Recipients of an update for all members, who wait behind the others."""

    @property
    def has_recipients(self) -> bool:
        return bool(self._recipients or self._broadcast)

    def add_recipients(self, operators: Iterable[str]) -> None:
        self._recipients.update(dict.fromkeys(operators))

    def add_broadcast(self, operators: Iterable[str]) -> None:
        self._broadcast.update(dict.fromkeys(operators))

    def add_closure(self, operator: str, closure: Closure) -> None:
        if (session := self._sessions.sessions.get(operator)) is not None:
            session.closures.append(closure)
            self._recipients[operator] = None

    def take_updates(self, nightly: NightlyRun | None) -> list[tuple[str, Update]]:
        """Return one step's share of the updates. A recipient without a session gets none."""
        registry, header = self._registry, self._registry.header
        if not self.has_recipients:
            return []
        version, updates = (header.term, self._sessions.take_number()), []
        global_attempt = self._attempts.global_attempt
        detached = tuple(global_attempt.detached) if global_attempt else ()
        for operator in self._take_recipients():
            if (session := self._sessions.sessions.get(operator)) is None or session.unchecked_epoch:
                continue
            previous, session.sent_epoch = session.sent_epoch, header.epoch
            record, votes = registry.get_record(operator), self._attempts.get_votes(operator)
            if not session.sync.is_available and operator in registry.records:
                registry.mark_volatile(operator)
            vote = votes.get(global_attempt) if global_attempt else None
            announced = [each.id for each in self._attempts.list_initiated(operator) if each.id.is_joint]
            update = Update(
                header.cluster_id,
                version,
                session.sync.boot_id,
                session.sync.sequence,
                session.id,
                header.epoch,
                previous,
                record.truncated_epoch,
                registry.list_entries_after(operator, previous),
                record.state_epoch,
                record.in_force,
                record.refuted,
                self._changes.get_saved(operator),
                registry.timeline.list_changes_after(previous),
                registry.list_resets_after(previous),
                header.is_held,
                tuple([each.number for each in votes.values()]),
                tuple(session.stale_votes),
                tuple(session.closures),
                (*announced, header.global_attempt) if header.global_attempt else tuple(announced),
                self._proofs.list_notices(operator) if self._proofs.proofs else (),
                nightly.number if nightly is not None and operator not in nightly.answered else 0,
                registry.get_fingerprint(operator),
                detached,
                vote.vote_id if vote is not None and vote.number == KEPT_VOTE_NUMBER else b"",
                standing=registry.get_standing(operator),
                is_diverged=not registry.has_decided(previous),
                state_vote=record.vote_id if record.standing is Standing.UNREPORTED else b"",
            )
            session.closures, session.stale_votes = [], []
            updates.append((operator, update))
        return updates

    def _take_recipients(self) -> list[str]:
        recipients = dict.fromkeys(islice(self._recipients, self._max_step_update_count))
        remaining_count = self._max_step_update_count - len(recipients)
        recipients |= dict.fromkeys(islice(self._broadcast, remaining_count))
        for operator in recipients:
            self._recipients.pop(operator, None)
            self._broadcast.pop(operator, None)
        # An emptied dictionary keeps its table, which makes each later iteration slow.
        self._recipients, self._broadcast = self._recipients or {}, self._broadcast or {}
        return list(recipients)
