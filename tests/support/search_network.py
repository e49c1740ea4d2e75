"""Search engines on reliable FIFO links with the reference WAN's delays, without the epoch protocol."""

import heapq
from collections import Counter, defaultdict
from hashlib import blake2b
from itertools import count
from random import Random

from chanmesh.core.agent.link.state import derive_literal_key
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import AttemptContext
from chanmesh.search.options import RegionOptions, SchedulerOptions, SearchOptions, SpaceOptions
from chanmesh.wire.search import DatagramItem

ATTEMPT_TAG = b"attempt"
HOP_S = 0.05
BACKTRACKING_ONLY = SearchOptions(has_counting=False, scheduler=SearchOptions.textbook().scheduler)
EAGER_SPACES = SearchOptions(
    has_counting=False,
    scheduler=SchedulerOptions(stall_dead_end_count=1, global_stall_level=1, min_conflicts_tick_count=0),
    regions=RegionOptions(space_delay_s=0),
    spaces=SpaceOptions(count=64, max_count=128),
)


def create_context(**fields):
    defaults = {
        "tag": ATTEMPT_TAG,
        "is_cold": False,
        "preferred": {},
        "offline": frozenset(),
        "saved": {},
    }
    return AttemptContext(**defaults | fields)


class SearchNetwork:
    """One attempt. It is cold unless `committed` gives every operator's values."""

    def __init__(self, documents, options=None, seed=0, committed=None, step_s=0.0):
        self.options = options or SearchOptions()
        self.committed = committed
        self.sharings = {
            document.operator: DeclarationIndex(
                document, blake2b(f"{seed}/{document.operator}".encode()).digest()
            )
            for document in documents
        }
        self.engines = {}
        self.rows = {operator: {} for operator in self.sharings}
        self.context_fields = {operator: {} for operator in self.sharings}
        self.now = 0.0
        self.refutation = None
        self.frame_count = 0
        self.item_counts = Counter()
        self.item_receivers = set()
        self.shown = defaultdict(set)
        """The channels that were sent as values or reported as disclosed, by (owner, neighbour, cell)."""
        self.on_frame = None
        """Called with (sender, receiver, items). It returns the items to deliver."""
        self._step_s = step_s
        self._random = Random(seed)
        self._events = []
        self._sequence = count()
        self._arrivals = {}
        self._step_times = {}
        self._is_batching = {}
        self._tick_times = {}
        self._has_input = set()
        self._published = {}
        self._inconsistent = set(self.sharings)
        self._value_frame_count = 0

    def get_total(self, counter):
        return sum(engine.counters[counter] for engine in self.engines.values())

    def get_values(self):
        return {operator: dict(engine.values) for operator, engine in self.engines.items()}

    def start(self, operators=None):
        """Begin the attempt at `operators`. The others join when a frame reaches them."""
        if self.committed is not None:
            self._inconsistent.clear()
        for operator in self.sharings if operators is None else operators:
            self._join_attempt(operator)
        return self

    def _join_attempt(self, operator, is_restart=False):
        sharing, committed = self.sharings[operator], self.committed
        engine = self.engines[operator] = SearchEngine(operator, self.options, self._random.getrandbits(64))
        engine.set_document(sharing.document)
        for peer, own in sharing.declarations.items():
            if peer in self.sharings:
                other = self.sharings[peer].get_declaration(operator)
                engine.set_link(peer, bind_constraints(own, other), derive_literal_key(own, other))
                values = (is_restart and self._published.get(peer)) or (committed and committed[peer])
                engine.set_view(
                    peer, {cell: values[cell] for cell in other.cells if cell in values} if values else None
                )
        saved = {key: row for key, row in self.rows[operator].items() if not key.startswith("log/")}
        fields = {
            "is_cold": not committed,
            "preferred": committed[operator] if committed else {},
            "saved": saved,
        }
        engine.begin_attempt(create_context(**fields | self.context_fields[operator]), self.now)
        if not is_restart:
            self._published[operator] = fields["preferred"]
        self._inconsistent.add(operator)
        self.schedule_step(operator)
        return engine

    def rebase(self, document, delay_s=0.0):
        """Replace an operator's document. Its neighbours replace their links `delay_s` later."""
        operator, previous = document.operator, self.sharings[document.operator]
        sharing = self.sharings[operator] = DeclarationIndex(document, self._random.randbytes(64))
        self.engines[operator].rebase(document, self.committed[operator] if self.committed else {})
        for peer in previous.declarations | sharing.declarations:
            self._update_link(operator, peer)
            self._value_frame_count += 1
            heapq.heappush(
                self._events, (self.now + delay_s, next(self._sequence), peer, (operator, (), {}, None))
            )
        self._inconsistent.add(operator)
        self.schedule_step(operator)

    def _update_link(self, operator, peer):
        own, other = (
            self.sharings[operator].get_declaration(peer),
            self.sharings[peer].get_declaration(operator),
        )
        self.engines[operator].set_link(peer, bind_constraints(own, other), derive_literal_key(own, other))
        values = self._published[peer]
        self._send_frame(peer, operator, {cell: values[cell] for cell in other.cells if cell in values}, [])
        self.schedule_step(operator)

    def restart(self, operator, is_disk_lost=False):
        """Rebuild an engine from its rows. Frames in flight to it count as retransmitted."""
        if is_disk_lost:
            self.rows[operator] = {
                key: row for key, row in self.rows[operator].items() if key.startswith("log/")
            }
        self._join_attempt(operator, is_restart=True)
        self._events = [event for event in self._events if event[3] is None or event[3][0] != operator]
        heapq.heapify(self._events)
        self._value_frame_count = sum(1 for event in self._events if event[3] and event[3][2] is not None)
        self._published[operator] = {}
        for peer, engine in self.engines.items():
            if (operator, peer) in self._arrivals or (peer, operator) in self._arrivals:
                engine.reset_peer(operator)
                self.schedule_step(peer)

    def schedule_step(self, operator, at=None):
        at = self.now if at is None else at
        if self._step_s:
            at = -(-(at - 1e-9) // self._step_s) * self._step_s
        if at < self._step_times.get(operator, float("inf")):
            self._step_times[operator] = at
            heapq.heappush(self._events, (at + 1e-9, next(self._sequence), operator, None))

    def run(self, timeout_s=600.0):
        """Return "solved", "unsatisfiable", "deadlock" or "timeout"."""
        while self.refutation is None:
            if not self._inconsistent and not self._value_frame_count:
                return "solved"
            if not self._events:
                return "deadlock"
            if self._events[0][0] > timeout_s:
                return "timeout"
            self._handle_event()
        return "unsatisfiable"

    def run_until_idle(self, timeout_s):
        """Go on past a solution, and return whether all frames and timers end before `timeout_s`."""
        while self._events and self._events[0][0] <= timeout_s:
            self._handle_event()
        return not self._events

    def _handle_event(self):
        at, _, operator, frame = heapq.heappop(self._events)
        self.now = max(at, self.now)
        if frame is not None:
            self._deliver_frame(operator, *frame)
        elif self._step_times.get(operator, float("inf")) <= at:
            del self._step_times[operator]
            self._step_engine(operator)
        elif self._tick_times.get(operator, float("inf")) <= at:
            del self._tick_times[operator]
            output = None if operator in self._has_input else self.engines[operator].run_tick(self.now)
            if output is None:
                self._step_engine(operator)
            else:
                self._schedule_tick(operator, output.tick_at)
                self._send_output(operator, output, {})

    def _schedule_tick(self, operator, at):
        if at is None:
            self._tick_times.pop(operator, None)
        elif at != self._tick_times.get(operator):
            self._tick_times[operator] = at
            heapq.heappush(self._events, (at + 1e-9, next(self._sequence), operator, None))

    def _deliver_frame(self, operator, sender, priority, view, items):
        engine = self.engines.get(operator) or self._join_attempt(operator)
        if items is None:
            self._value_frame_count -= 1
            self._update_link(operator, sender)
            return
        if view is not None:
            self._value_frame_count -= 1
            self._inconsistent.add(operator)
            engine.set_view(sender, view)
        reliable_items = [item for item in items if not isinstance(item, DatagramItem)]
        for item in items:
            if isinstance(item, DatagramItem):
                engine.receive_datagram(sender, item)
        if items and not reliable_items and view is None:
            return
        engine.receive(sender, priority, reliable_items)
        self._has_input.add(operator)
        if not self._is_batching.get(operator):
            self.schedule_step(operator)

    def _step_engine(self, operator):
        engine, sharing, rows = self.engines[operator], self.sharings[operator], self.rows[operator]
        output = engine.step(self.now)
        for key, row in output.writes.items():
            if row is None:
                rows.pop(key, None)
            else:
                rows[key] = row
        self.refutation = output.refutation
        if engine.is_consistent:
            self._inconsistent.discard(operator)
        else:
            self._inconsistent.add(operator)
        self._is_batching[operator] = output.is_batching
        if output.wake_at is not None:
            self.schedule_step(operator, output.wake_at)
        self._has_input.discard(operator)
        self._schedule_tick(operator, output.tick_at)
        moved_peers = {}
        previous, values = self._published[operator], engine.values
        if values is not None and values is not previous:
            self._published[operator] = values
            for cell, peers in sharing.peers_by_cell.items():
                if values[cell] != previous.get(cell):
                    moved_peers.update(dict.fromkeys(peers))
                    output.disclosed += [(peer, cell, (values[cell],)) for peer in peers]
        for peer, cell, channels in output.disclosed:
            self.shown[operator, peer, cell].update(channels)
        self._send_output(operator, output, moved_peers)

    def _send_output(self, operator, output, moved_peers):
        """The items of a datagram travel behind the reliable ones, in the same frame."""
        sharing, values, items = self.sharings[operator], self.engines[operator].values, {}
        datagram_items = [
            (peer, None, item) for peers, each in output.datagrams for peer in peers for item in each
        ]
        for receiver, _, item in output.items + datagram_items:
            items.setdefault(receiver, []).append(item)
            self.item_receivers.add(receiver)
            self.item_counts[type(item).__name__] += 1
        offline = self.context_fields[operator].get("offline", ())
        for peer in moved_peers | items:
            if peer in self.sharings and peer not in offline:
                view = None
                if peer in moved_peers:
                    view = {cell: values[cell] for cell in sharing.declarations[peer].cells}
                self._send_frame(operator, peer, view, items.get(peer, []))

    def _send_frame(self, sender, receiver, view, items):
        if self.on_frame is not None:
            items = self.on_frame(sender, receiver, items)
        delay = HOP_S + self._random.uniform(-0.01, 0.01) + (self._random.random() < 0.01) * 5 * HOP_S
        at = self._arrivals[sender, receiver] = max(
            self.now + delay, self._arrivals.get((sender, receiver), 0)
        )
        self.frame_count += 1
        self._value_frame_count += view is not None
        frame = (sender, self.engines[sender].priority, view, items)
        heapq.heappush(self._events, (at, next(self._sequence), receiver, frame))
