"""Drives one search engine for one attempt, and stores its rows once the attempt has lasted."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from math import inf
from zlib import crc32

from msgspec.msgpack import encode

from chanmesh.core.agent.attempt.age import AttemptAge
from chanmesh.core.agent.attempt.free_cells import add_free_cells
from chanmesh.core.agent.attempt.overlay import LinkOverlay
from chanmesh.core.agent.attempt.pins import may_get_pins
from chanmesh.core.agent.attempt.search_pool import SearchAdapter
from chanmesh.core.agent.band_plan_moves import find_private_moves, is_plan_check_due
from chanmesh.core.agent.batch.turns import FIRST_YIELD_COUNT
from chanmesh.core.agent.link.state import map_values
from chanmesh.core.agent.storage.attempt_rows import Resumption
from chanmesh.core.consent.binding import list_enforced
from chanmesh.core.options import MAX_SCALED_TIMEOUT_S
from chanmesh.model.document import Document, split_reference
from chanmesh.model.ties import TieIndex
from chanmesh.search.derivation import LOG_PREFIX
from chanmesh.search.interface import PROGRESS_KEY, AttemptContext, SearchOutput
from chanmesh.wire.control import Revision
from chanmesh.wire.fields import PIN_SUFFIX
from chanmesh.wire.peer import AttemptKind
from chanmesh.wire.search import SearchItem
from chanmesh.wire.search.abt import Backtrack, PriorityUpdate

SYNC_INTERVAL_S = 1.0
"""A crash loses the rows of this long, apart from those that `SearchRun` stores before it sends a nogood."""

LONG_LOCAL_SOLVE_S = 10.0


def _is_nogood_about(item: SearchItem, author: str, owner: str) -> bool:
    """Return whether `item` is a nogood of `author` with a literal that `owner` can open, if forwarded."""
    if not isinstance(item, Backtrack) or item.nogood.author != author:
        return False
    return any(name == owner for term in item.nogood.terms for name, _ in term)


@dataclass(eq=False)
class SearchRun:
    _overlay: LinkOverlay
    _age: AttemptAge
    _adapter: SearchAdapter
    _start_values: Mapping[str, int] | None
    """They replace the committed channels."""

    def __post_init__(self) -> None:
        self.search = self._adapter.search
        self.wake_at, self.tick_at = -inf, inf
        self.is_batching = False
        self.assumed_peers: set[str] = set()
        """The peers that were unreachable at the start, and that a nogood or a long local solve assumes."""
        self.free_peers: set[str] = set()
        """The omitted peers whose cells the search has had as free cells."""
        self._own_values: tuple[object, Mapping[str, int] | None] = (None, None)
        self._solving_since = inf
        self._context = self._overlay.context
        self._attempt = self._overlay.attempt
        self._committed_values = self._context.committed.header.values
        self._unwritten: dict[str, bytes | None] = {}
        self._write_at = self._first_write_at = inf
        self._has_unwritten_derivation = False
        self._resumption_at = inf
        """When the row from which a restarted agent resumes is written next."""
        self._stored_peer_values: Mapping[str, object] = {}
        is_asked = self._attempt.kind is AttemptKind.WHAT_IF and not self._overlay.is_initiator
        self._asker = self._attempt.initiators[0] if is_asked else None
        self._ties: tuple[Document, TieIndex] | None = None
        pins, index = self._overlay.pins, self._overlay.index
        has_pins = pins or may_get_pins(self._context, self._attempt, index, self._attempt.initiators)
        is_relaxed = self._attempt.kind is AttemptKind.RELAXED
        self._installed_pins: dict[str, int] = {}
        self._pin_names = [self._context.operator + PIN_SUFFIX] if has_pins and not is_relaxed else []
        """The pseudo-peer of the pins. A search cannot add a fixed peer after its start."""

    def start(self, now: float, may_resume: bool) -> None:
        """With `may_resume`, the stored rows are loaded, unless they may name a detached peer."""
        context, attempt, overlay = self._context, self._attempt, self._overlay
        committed, detached = context.committed, context.peers.get_detached(attempt)
        self._write_at = self._first_write_at = now + context.options.row_delay_s * overlay.timer_factor
        is_resumed = may_resume and (attempt.number in context.rows.stored or self._start_values is not None)
        absent = [
            peer for peer in context.peers.unreachable if not self._age.expects_return(peer, is_resumed, now)
        ]
        fixed = {*filter(self._is_fixed, (*absent, *committed.unverified)), *detached}
        self._resumption_at = self._write_at
        overlay.fixed, self._unreachable = fixed, fixed & context.peers.unreachable.keys()
        self._omitted = dict.fromkeys(sorted(fixed) if attempt.kind is AttemptKind.RELAXED else ())
        self.search.set_document(self._build_document())
        self.install_links(self._adapter.outdated | overlay.links | committed.link_digests | self._omitted)
        self._install_pins()
        saved = context.rows.load_state(attempt.number) if may_resume and not detached else {}
        preferred, offset_s, load = self._get_preferred(), (context.wall_clock() or now) - now, context.load
        search_context = AttemptContext(
            attempt.tag,
            overlay.is_cold,
            preferred,
            fixed.union(self._pin_names),
            saved,
            self._has_peer_moved,
            offset_s,
            load,
            committed.collect_regained_cells(),
            attempt.is_batch,
            self._asker,
            is_turn=attempt.kind is AttemptKind.CHANGE and attempt.yield_count >= FIRST_YIELD_COUNT,
        )
        self.search.begin_attempt(search_context, now)

    def _build_document(self) -> Document:
        """A peer with a recorded end can confirm its constraints in an audit. An offline peer cannot."""
        index, links, peers = self._overlay.index, self._context.committed.links, self._context.peers
        constraints = {
            peer: list_enforced(index.get_declaration(peer), links[peer].peer.declaration)
            for peer in self._omitted
            if peers.find_record_stamp(peer, links.get(peer)) and not links[peer].state
        }
        document = add_free_cells(index.document, constraints)
        if document is not index.document:
            free_cells = document.cells.keys() - index.document.cells.keys()
            self.free_peers.update(split_reference(name)[0] for name in free_cells)
        return document

    @property
    def values(self) -> Mapping[str, int] | None:
        """The search's values without the free cells. The object changes only with the search's."""
        values = self.search.values
        if values is None or not self.free_peers:
            return values
        if values is not self._own_values[0]:
            self._own_values = (values, {cell: values[cell] for cell in self._overlay.index.document.cells})
        return self._own_values[1]

    def _install_pins(self) -> None:
        self._installed_pins = self._overlay.pins
        for name in self._pin_names:
            self._adapter.set_pins(name, self._overlay.pins)

    def _is_fixed(self, peer: str) -> bool:
        """Return whether the committed end of `peer` holds for the whole run."""
        tentative = self._overlay.links.get(peer)
        link = tentative.base if tentative else self._context.committed.links.get(peer)
        is_joined = tentative and (tentative.has_received_frame or tentative.is_restored or tentative.is_full)
        if link is None or is_joined:
            return False
        return bool(link.state) or not self._context.peers.is_reachable(peer, self._attempt)

    def _has_peer_moved(self, peer: str, cell: str, channel: int | None) -> bool:
        link, overlay = self._context.committed.links.get(peer), self._overlay
        end = None if link is None else link.peer
        if end is None and overlay.is_cold and peer in overlay.links:
            end = overlay.links[peer].first_end
        return end is not None and map_values(end).get(cell, channel) != channel

    def _get_preferred(self) -> Mapping[str, int]:
        if self._start_values is not None:
            return self._start_values
        header, cells = self._context.committed.header, self._overlay.index.document.cells
        if self._attempt.is_global:
            return {}
        committed = self._context.committed
        if (
            self._overlay.is_initiator
            and is_plan_check_due(committed)
            and self._overlay.index is committed.index
        ):
            return find_private_moves(committed)
        if not header.is_removed:
            return header.values
        outdated = {name for name, cell in cells.items() if cell.current is not None}
        return {cell: channel for cell, channel in header.values.items() if cell not in outdated}

    def install_links(self, peers: Iterable[str]) -> None:
        adapter, overlay, index = self._adapter, self._overlay, self._overlay.index
        directory = self._context.peers
        for peer in peers:
            link = overlay.links.get(peer)
            if peer in self._omitted:
                adapter.remove_link(peer)
            elif link is not None and (link.is_full or link.is_verified):
                adapter.set_link(peer, link.own, link.declaration, link.end.values if link.end else None)
            elif (base := self._context.committed.links.get(peer)) is None:
                adapter.remove_link(peer)
            elif base.state and not (directory.is_absent(peer) or directory.find_record_stamp(peer, base)):
                adapter.pin_cells(peer, index.get_declaration(peer), base)
            else:
                adapter.set_link(peer, index.get_declaration(peer), base.peer.declaration, base.peer.values)

    def rebase_state(self) -> None:
        previous, self._committed_values = self._committed_values, self._context.committed.header.values
        if self._start_values is not None and not self._attempt.is_global:
            moved = dict(self._committed_values.items() - previous.items())
            self._start_values = {cell: moved.get(cell, each) for cell, each in self._start_values.items()}
        self.search.rebase(self._build_document(), self._get_preferred())
        self._install_pins()

    def step(self, now: float) -> SearchOutput | None:
        """Return None if neither the output nor the new values may be sent."""
        if self._pin_names and not self._overlay.pins.items() <= self._installed_pins.items():
            self._install_pins()
        output = self.search.step(now)
        self.wake_at = inf if output.wake_at is None else output.wake_at
        self.tick_at = inf if output.tick_at is None else output.tick_at
        self.is_batching = output.is_batching
        self._unwritten.update(output.writes)
        self._has_unwritten_derivation |= any(key.startswith(LOG_PREFIX) for key in output.writes)
        # A lost derivation fails the audit, which repeats the whole search unless the attempt is global.
        is_lasting = now >= self._first_write_at and not self._attempt.is_large
        if output.items and self._has_unwritten_derivation and is_lasting:
            self._write_at, self._context.output.delays_peer_messages = now, True
        self._solving_since = min(self._solving_since, now) if self.wake_at <= now else inf
        if now >= self._solving_since + LONG_LOCAL_SOLVE_S:
            self.assumed_peers |= self._unreachable.intersection(self._context.committed.links).difference(
                self._omitted
            )
            self._solving_since = now
        if output.assumed_peers:
            self.assumed_peers |= self._unreachable.intersection(output.assumed_peers)
        if self._asker is not None and not self._try_charge_budget(self._asker, output):
            return None
        for peer, cell, channels in output.disclosed:
            for channel in channels:
                self._context.disclosure.add_channel(peer, cell, channel)
        return output

    def run_tick(self, now: float) -> SearchOutput | None:
        """Return None if a step must follow. Only a step charges the budget of a what-if."""
        output = None if self._attempt.kind is AttemptKind.WHAT_IF else self.search.run_tick(now)
        if output is None:
            self.wake_at = now
        self.tick_at = inf if output is None or output.tick_at is None else output.tick_at
        return output

    def _try_charge_budget(self, asker: str, output: SearchOutput) -> bool:
        """Charge what a step shows the asker of a what-if to that operator's durable budget."""
        context, index = self._context, self._overlay.index
        cells, committed = index.get_declaration(asker).cells, context.committed.header.values
        wall_time = context.wall_clock() or 0.0
        previous = encode(budget := context.disclosure.load_budget(asker, wall_time))
        charged: dict[str, set[int]] = {}
        for peer, cell, candidates in output.unnamed_channels:
            # The asker may have learned any of them, so a channel that is already charged does not pay.
            known = charged.setdefault(cell, set(budget.channels.get(cell, ())))
            if peer == asker and (channel := min(set(candidates) - known, default=None)) is not None:
                known.add(channel)
                output.disclosed.append((peer, cell, (channel,)))
        values = self.search.values or committed
        shown = [(cell, values[cell]) for cell in cells if values.get(cell) != committed.get(cell)]
        shown += [(cell, each) for peer, cell, row in output.disclosed if peer == asker for each in row]
        if shown:
            if self._ties is None or self._ties[0] is not index.document:
                self._ties = (index.document, TieIndex(index.document))
            shown = sorted(self._ties[1].add_implied_channels(shown) - committed.items())
        items: list[object] = [
            item
            for peer, _, item in output.items
            if peer == asker or _is_nogood_about(item, context.operator, asker)
        ]
        items += [item for peers, datagram in output.datagrams if asker in peers for item in datagram]
        answer_count = sum(not isinstance(item, PriorityUpdate) for item in items) + bool(output.refutation)
        is_allowed = budget.try_charge(index.document, cells, shown, answer_count, wall_time)
        if (shown or answer_count) and encode(budget) != previous:
            context.disclosure.save_budget(asker, budget)
            context.budget_stamp.on_budget_charged(self._attempt.number)
        return is_allowed

    def write_due_rows(self, revision: Revision, now: float) -> float:
        """Return when the rows that remain unwritten are due.

        A lasting attempt is stored even without nogoods, because most of its work may be at other agents.
        Later moves share the fsync of the vote or the nogood that follows them.
        """
        attempt, is_stored = self._attempt, self._attempt.number in self._context.rows.stored
        shares_sync = is_stored and self._context.transaction.needs_sync and not attempt.is_large
        is_due = bool(self._unwritten) and (now >= self._write_at or shares_sync)
        if shares_sync or (now >= self._resumption_at and (is_due or not attempt.is_large)):
            self._write_resumption(revision, now)
        if is_due:
            if attempt.is_large or self._unwritten.keys() - {PROGRESS_KEY}:
                self._context.transaction.require_sync()
            self.write_rows(revision)
            # An agent cannot step during a sync, so all its searches share one. Co-hosted agents do not.
            offset_s = crc32(self._context.operator.encode()) / 1000
            interval_s = SYNC_INTERVAL_S * self._overlay.timer_factor
            self._write_at = (round((now + offset_s) / interval_s) + 1) * interval_s - offset_s
        return min(
            self._write_at if self._unwritten else inf, inf if attempt.is_large else self._resumption_at
        )

    def _write_resumption(self, revision: Revision, now: float) -> None:
        context, overlay, age_s = self._context, self._overlay, now - self._age.opened_at
        peer_values = overlay.collect_peer_values()
        if now >= self._resumption_at or peer_values != self._stored_peer_values:
            if overlay.is_initiator or self._attempt.number not in context.rows.stored:
                context.transaction.require_sync()
            resumption = Resumption(age_s, tuple(sorted(overlay.fixed)), peer_values)
            context.rows.write_resumption(self._attempt, revision, resumption)
            self._resumption_at = now + age_s if age_s < MAX_SCALED_TIMEOUT_S else inf
            self._stored_peer_values = peer_values

    def write_rows(self, revision: Revision) -> None:
        if self._unwritten:
            self._context.rows.write_rows(self._attempt, revision, self._unwritten)
            self._unwritten, self._has_unwritten_derivation = {}, False

    def close(self) -> None:
        self.search.end_attempt()
        changed_peers = (*self._overlay.links, *self._omitted, *self._pin_names)
        self._context.searches.release_adapter(self._adapter, changed_peers)
