"""All that `chanmesh.clearance` sees of an agent. Only the observation mode lets it affect an epoch."""

from collections.abc import Collection, Iterator, Mapping
from functools import cached_property
from hashlib import blake2b
from typing import NamedTuple

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.leader_session import LeaderSession
from chanmesh.core.agent.link.guard import iterate_conflicts
from chanmesh.core.agent.link.sealing import UNKNOWN_CONSENT
from chanmesh.core.agent.link.state import Link, LinkState, compute_link_digest, map_values
from chanmesh.core.agent.statements import Position, RadioRecords
from chanmesh.core.agent.storage.commit_feed import OwnState
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.document import Document
from chanmesh.model.observation import find_conflicting_cells
from chanmesh.model.plan_schedule import ScheduledPlan
from chanmesh.model.rules import Constraint, Rule
from chanmesh.model.terms import have_same_terms
from chanmesh.search.interface import BoundConstraint

__all__ = ["BoundConstraint", "Commit", "CommittedView", "LinkView", "Position", "StateView"]


class StateView(NamedTuple):
    """An operator's state in force."""

    targets: Mapping[str, int]
    document: Document
    peers_by_cell: Mapping[str, list[str]]
    rules: Mapping[str, Rule]
    """The whole rules. Of those that are conflicts, `document` has only the enforced parts."""


class LinkView:
    def __init__(self, link: Link) -> None:
        self._link = link
        self.is_verified = not link.state
        self.has_whole_log = link.state is not LinkState.UNVERIFIED
        """The log since `CommittedView.certainty_epoch` has each change of the peer's end."""
        self.own_cells = link.own.declaration.cells

    @cached_property
    def peer_targets(self) -> dict[str, int]:
        return map_values(self._link.peer)

    @cached_property
    def constraints(self) -> list[BoundConstraint]:
        return bind_constraints(self._link.own.declaration, self._link.peer.declaration)

    def has_same_peer_end(self, other: "LinkView") -> bool:
        return self._link.peer == other._link.peer and self.has_whole_log == other.has_whole_log


class Commit(NamedTuple):
    epoch: int
    state: StateView | None
    links: list[tuple[str, LinkView | None, LinkView | None]]
    """(peer, previous link, link) for each link that `epoch` has changed."""


def _view_state(state: OwnState | None) -> StateView | None:
    if state is None:
        return None
    return StateView(state.values, state.declarations.document, state.declarations.peers_by_cell, state.rules)


def _view_link(link: Link | None) -> LinkView | None:
    return None if link is None else LinkView(link)


class CommittedView:
    def __init__(self, context: AgentContext, session: LeaderSession) -> None:
        self.operator = context.operator
        self._context = context
        self._committed = context.committed
        self._session = session
        self._taken = (self._committed.header.values, self._committed.index)
        self._compared: tuple[DeclarationIndex, DeclarationIndex] | None = None
        self._deferral_lists: tuple[tuple[str, ...], tuple[str, ...]] = ((), ())
        self._unlinked: set[str] = set()
        """The peers that the revision in force defers, and those that defer this member."""
        self._compared_revision, self._compared_index = context.revisions.saved, self._committed.index

    @property
    def applied_epoch(self) -> int:
        return self._committed.header.applied_epoch

    @property
    def is_current(self) -> bool:
        """Whether a state is in force, and a leader has found since the start that this store holds it."""
        return self._is_answered and self._committed.is_in_force

    @property
    def is_absent(self) -> bool:
        """Whether a leader has found since the start that this member has no state in force."""
        return self._is_answered and self.is_store_intact and not self._committed.header.state_epoch

    @property
    def _is_answered(self) -> bool:
        return bool(self._session.id) and self._committed.header.gap is None

    @property
    def is_store_intact(self) -> bool:
        """False from a restore, or from evidence that the store is old, at least until the next step."""
        return self._committed.tracker.is_intact

    @property
    def certainty_epoch(self) -> int:
        """The log may lack epochs before this one, which the neighbours have applied."""
        return self._session.certainty_epoch

    @property
    def has_request_for_leader(self) -> bool:
        """Whether the agent's next step sends a request to the leader."""
        return self._session.is_sync_requested and self._session.is_connected

    @property
    def settings_version(self) -> object:
        """Changes with the saved document, its verdict, the document in force and the band plan."""
        committed, saved = self._committed, self._context.revisions.saved
        return saved, self.has_undecided_save, committed.held_revision, committed.restrictions.plan_version

    def is_outside_band_plan(self, channel: int) -> bool:
        plan = self._committed.restrictions.plan
        return plan is not None and not plan.has_channel(channel)

    @property
    def scheduled_plan(self) -> ScheduledPlan:
        return ScheduledPlan(self._committed.restrictions.plan, self._committed.restrictions.schedule)

    @property
    def is_observing(self) -> bool:
        return self._context.observation.is_observing

    def collect_conflicting_cells(self) -> set[str]:
        """Return the cells whose targets violate an own rule."""
        return find_conflicting_cells(
            self._committed.find_own_conflicts().values(), self._committed.header.values
        )

    def collect_linked_conflicts(self) -> set[str]:
        """Return the cells whose targets violate a constraint."""
        links = (self._committed.links[peer] for peer in self._committed.conflicts)
        return {each.own_cell for link in links for each in iterate_conflicts(link.own, link.peer)}

    @property
    def has_undecided_save(self) -> bool:
        return self._committed.header.covered_number < self._context.revisions.saved.number

    def collect_previous_channels(self) -> dict[str, set[int]]:
        return self._context.history.collect_previous_channels()

    @property
    def has_leader(self) -> bool:
        """Whether a leader has answered on the present connection."""
        return self._session.is_answered

    @property
    def is_removed(self) -> bool:
        """Whether the store's last state has been taken out of force."""
        return self._committed.header.is_removed

    @property
    def answered_sequence(self) -> int:
        """That of the last sync that a leader has answered."""
        return self._session.answered_sequence

    @property
    def plan_version(self) -> int:
        return self._committed.restrictions.plan_version

    @property
    def sent_sequence(self) -> int:
        """That of the last sync."""
        return self._session.sequence

    def compute_link_digest(self, peer: str) -> bytes:
        """Return a value that `peer` computes too if it has the same link."""
        if (link := self._committed.links.get(peer)) is None:
            return b""
        return compute_link_digest(self.operator, peer, link.own, link.peer, b"clearance")

    def derive_random_bytes(self, context: str) -> bytes:
        """Return 16 bytes that only this operator can predict, and that a restart does not change."""
        return blake2b(
            context.encode(), key=self._committed.header.secret, digest_size=16, person=b"clearance"
        ).digest()

    def has_open_vote(self, peer: str) -> bool:
        """Return whether an own vote that may have committed creates or changes the link with `peer`."""
        return any(peer in each.links for each in self._committed.candidates.values())

    @property
    def last_known_channels(self) -> Mapping[str, int]:
        return self._committed.last_known_values

    @property
    def saved_document(self) -> Document:
        return self._context.revisions.saved_document

    @property
    def unrestricted_document(self) -> Document:
        """That of the revision in force. Unlike `StateView.document`, it has the rules that are conflicts."""
        document = self._context.revisions.find_document(self._committed.held_revision)
        return document or self._committed.index.document

    def get_state(self) -> StateView | None:
        return _view_state(self._committed.get_own_state())

    def get_link(self, peer: str) -> LinkView | None:
        return _view_link(self._committed.links.get(peer))

    def list_linked_peers(self) -> list[str]:
        return list(self._committed.links)

    def take_commits(self) -> list[Commit]:
        """Return the changes since the last call. One outside the log is dated by the applied epoch."""
        committed = self._committed
        feed, (values, index) = committed.feed, self._taken
        is_changed = values is not committed.header.values or index is not committed.index
        if not (feed.entries or is_changed or feed.has_open_changes):
            return []
        committed.close_epoch(self.applied_epoch)
        entries, feed.entries, self._taken = feed.entries, [], (committed.header.values, committed.index)
        return [
            Commit(epoch, _view_state(state), [(peer, _view_link(a), _view_link(b)) for peer, a, b in links])
            for epoch, state, links in entries
        ]

    # The constraints that the saved document or the one in force declares

    def _get_indexes(self) -> tuple[DeclarationIndex, DeclarationIndex]:
        """The first has the deferred declarations too, which are unbound."""
        committed = self._committed
        held = committed.held_revision
        in_force = committed.get_index(held.completed) if held.deferred else committed.index
        return in_force, committed.get_index(self._context.revisions.saved)

    def take_redeclared_peers(self) -> list[str]:
        """Return the peers whose declarations or deferrals have changed since the last call."""
        return [*self._take_changed_declarations(), *self._take_changed_deferrals()]

    def _take_changed_deferrals(self) -> list[str]:
        lists = (self._committed.header.in_force.deferred, self._committed.listing.deferrers)
        if lists[0] is self._deferral_lists[0] and lists[1] is self._deferral_lists[1]:
            return []
        previous, self._deferral_lists, self._unlinked = self._unlinked, lists, {*lists[0], *lists[1]}
        return sorted(previous ^ self._unlinked)

    def list_unlinked_cells(self, peer: str) -> Collection[str]:
        """Return the cells that both documents share with `peer`, if either end has deferred the link."""
        if peer not in self._unlinked:
            return ()
        in_force, saved = (index.get_declaration(peer).cells for index in self._get_indexes())
        return sorted(set(in_force).intersection(saved))

    def _take_changed_declarations(self) -> list[str]:
        previous, saved = self._compared, self._context.revisions.saved
        if previous and self._compared_index is self._committed.index and saved == self._compared_revision:
            return []
        self._compared, self._compared_revision = self._get_indexes(), saved
        self._compared_index = self._committed.index
        if previous is None:
            return [peer for index in self._compared for peer in index.declarations]
        return [
            peer for a, b in zip(previous, self._compared, strict=True) for peer in b.find_changed_peers(a)
        ]

    def list_declared_peers(self, cell: str) -> list[str]:
        return [peer for index in self._get_indexes() for peer in index.peers_by_cell.get(cell, ())]

    def iterate_unbound(self, peer: str, link: LinkView | None) -> Iterator[tuple[str, Constraint]]:
        """Yield the own constraints on `peer` whose terms do not bind on `link`, from both documents."""
        bound = {each.name: each.constraint for each in link.constraints if each.is_own} if link else {}
        for index in self._get_indexes():
            declaration = index.declarations.get(peer)
            for name, constraint in declaration.constraints if declaration else ():
                if not have_same_terms(bound.get(name), constraint):
                    yield name, constraint

    def collect_consented_names(self, peer: str) -> dict[str, bool]:
        """Return the saved constraints that `peer` consents to, each with whether a refutation holds it."""
        committed, saved = self._committed, self._context.revisions.saved
        link, exclusion = committed.links.get(peer), committed.exclusions.get(peer)
        ends = [
            (exclusion.refuted if exclusion else None, True),
            (link.peer.declaration if link else None, committed.header.refuted == saved),
        ]
        own = committed.get_index(saved).get_declaration(peer)
        declared = dict(own.constraints)
        return {
            each.name: is_refuted
            for end, is_refuted in ends
            if end is not None and end != UNKNOWN_CONSENT
            for each in bind_constraints(own, end)
            if each.is_own and have_same_terms(declared[each.name], each.constraint)
        }

    # Losses and upgrades

    def take_lost_cells(self) -> dict[str, list[str]]:
        """Return the shared cells of the lost state that a vote has just replaced, with their neighbours."""
        cells, self._committed.feed.lost_cells = self._committed.feed.lost_cells, {}
        return cells

    def collect_earlier_targets(self, since: float) -> dict[str, set[int]]:
        """Return the channels that epochs have moved each cell off since the wall time `since`."""
        targets: dict[str, set[int]] = {}
        for each in self._context.history.list_retunings():
            if each.time is not None and each.time >= since:
                targets.setdefault(each.cell, set()).add(each.previous_channel)
        return targets

    # The only effects

    def issue_statement_stamp(self) -> None:
        """Let the registry reveal a store that goes back past this step."""
        self._context.budget_stamp.issue_stamp()
        self._context.has_event = True

    def take_lost_statement(self) -> bool:
        """Return whether the registry has shown, since the last call, that a statement may be lost."""
        feed = self._committed.feed
        is_lost, feed.may_lack_statement = feed.may_lack_statement, False
        return is_lost

    def request_catch_up(self) -> None:
        """The next step asks the leader for the latest epoch."""
        self._session.request_catch_up()

    def report_overdue(self, cell_count: int, since: int) -> None:
        """Tell the leader `Sync.overdue`, if it has changed."""
        if self._session.overdue != (cell_count, since):
            self._session.overdue = (cell_count, since)
            self._session.request_sync()

    def attach_radios(self, radios: RadioRecords) -> None:
        """`radios` gets the statements of writes, and says where the observation mode observes cells."""
        self._context.observation.radios = radios

    def report_confirmation(self) -> None:
        """In the observation mode, the agent's next step saves the channels that have changed."""
        self._context.has_event |= self.is_observing

    def record_disclosure(self, peer: str, cell: str, channel: int) -> dict[str, bytes]:
        """Return the rows that must be durable before `peer` is shown `channel`. Call it between steps."""
        self._context.disclosure.add_channel(peer, cell, channel)
        return self._context.transaction.take_disclosure_writes()
