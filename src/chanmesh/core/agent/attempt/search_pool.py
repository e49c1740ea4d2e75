"""The agent's search engines. Each serves one attempt at a time, and is updated only where it is outdated.

An attempt keeps its engine while it waits for a peer's. All agents therefore order attempts by their numbers,
and the first few get an engine even beyond `max_search_count`. The lowest number never waits, so no cycle of
waits lasts. Numbers are random, so the excess grows with the logarithm of the number of attempts.

Undecidable searches may hold all those engines. So an attempt that has waited gets one of a few *extra*
engines, for a turn that doubles with each yield. Each yield count has its own, so no new attempt waits for a
long turn.

While no further engine fits into memory, attempts share the existing ones by *rank*: yield count, then
number. One that has waited preempts a search whose turn has ended, or else the newest search if its rank is
below that of every search. So the lowest rank proceeds, and the oldest search keeps its turn.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from itertools import takewhile
from math import inf

from msgspec import Struct

from chanmesh.core.agent.attempt.pacing import LoadMeter
from chanmesh.core.agent.link.state import Link, derive_literal_key, map_values
from chanmesh.core.consent.binding import list_enforced
from chanmesh.core.options import FIRST_TURN_S, AgentOptions
from chanmesh.model.rules import Allowed
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import BoundConstraint, Search
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import AttemptId

MAX_IDLE_COUNT = 2
"""The idle engines kept for each busy one, plus one for each queued attempt. A hub's takes 0.4 s to build."""
SURPLUS_LIFETIME_S = 5.0
"""Further idle engines are discarded once there have been too many for this long."""
EXEMPT_FRACTION = 1 / 6
"""This fraction of `max_search_count` is how many of the lowest numbers are exempt from that limit."""
EXTRA_ENGINE_DELAY_S = 2.0
_PLACEHOLDER_CELL = " (unknown)"
"""No valid cell name starts with a space."""

_Rank = tuple[int, int]


def _build_pins(peer: str, pins: Mapping[str, int]) -> list[BoundConstraint]:
    reference = f"{peer}/{_PLACEHOLDER_CELL}"
    return [
        BoundConstraint(cell, _PLACEHOLDER_CELL, Allowed((cell, reference), ((channel, 0),)), cell, True)
        for cell, channel in pins.items()
    ]


class SearchAdapter:
    """Translates links for one engine, and skips those that it already has."""

    def __init__(self, search: Search, peers: Iterable[str]) -> None:
        self.search = search
        self.outdated = dict.fromkeys(peers)
        """While idle: the peers whose link may differ from the committed one."""
        self._links: dict[str, tuple[object, object, tuple[int, ...] | None]] = {}

    def set_link(
        self, peer: str, own: Declaration, other: Declaration | None, values: tuple[int, ...] | None
    ) -> None:
        """`other` is None until the peer's declaration arrives. Such a link only counts as a neighbour."""
        old = self._links.get(peer)
        self._links[peer] = (own, other, values)
        if old is None or old[0] != own or old[1] != other:
            constraints = list_enforced(own, other) if other else ()
            self.search.set_link(peer, constraints, derive_literal_key(own, other or own))
        elif old[2] == values:
            return
        view = None if other is None or values is None else dict(zip(other.cells, values, strict=True))
        self.search.set_view(peer, view)

    def remove_link(self, peer: str) -> None:
        if self._links.pop(peer, None) is not None:
            self.search.remove_link(peer)

    def pin_cells(self, peer: str, own: Declaration, link: Link) -> None:
        """The other end of an unverified link is unknown, but it fits the channels of the own end."""
        if self._links.get(peer) == (own, link, None):
            return
        self._links[peer] = (own, link, None)
        pins = {cell: channel for cell, channel in map_values(link.own).items() if cell in own.cells}
        constraints = _build_pins(peer, pins) + list_enforced(own, link.peer.declaration)
        self.search.set_link(peer, constraints, derive_literal_key(own, own))
        self.search.set_view(peer, {_PLACEHOLDER_CELL: 0} | map_values(link.peer))

    def set_pins(self, name: str, pins: Mapping[str, int]) -> None:
        """Keep each cell on its channel in `pins`, by a link to the fixed pseudo-peer `name`."""
        self._links[name] = (pins, None, None)
        self.search.set_link(name, _build_pins(name, pins), bytes(32))
        self.search.set_view(name, {_PLACEHOLDER_CELL: 0})


class SearchPool(Struct):
    _operator: str
    _options: AgentOptions
    _counters: Counter[str]
    _random_bytes: Callable[[int], bytes]
    _load: LoadMeter
    idle: list[SearchAdapter] = []
    _busy: dict[SearchAdapter, int] = {}
    """The number of each engine's attempt."""
    _waiting: list[int] = []
    """Attempt numbers, sorted."""
    _turns: dict[int, tuple[int, float]] = {}
    """For each attempt on an extra engine, oldest first: its yield count, and when its turn ends."""
    _preemptible: dict[int, tuple[float, _Rank]] = {}
    """For each attempt that has an engine and can yield, oldest first: when its turn ends, and its rank."""
    _memory_waiters: dict[int, _Rank] = {}
    """The attempts that were queued while no further engine fitted into memory."""
    _peer_weights: dict[str, int] = {}
    """What any engine has learned. Without it, a hub's move displaces the cells of other hubs more often."""
    _discard_at: float = inf
    preempted: list[int] = []
    """The numbers of the attempts that have to yield, until the attempt table takes them."""

    def acquire_adapter(
        self, attempt: AttemptId, linked_peers: Iterable[str], requested_at: float, now: float
    ) -> SearchAdapter | None:
        """Return an engine for `attempt`. With None, it is queued until `cancel_request`."""
        number, is_overdue = attempt.number, now >= requested_at + EXTRA_ENGINE_DELAY_S
        index = bisect_left(self._waiting, number)
        rank = (attempt.yield_count, number)
        if attempt.is_large or self._load.can_add_engine(len(self._busy) + len(self.idle)):
            if not (
                self._is_admissible(index, number) or (is_overdue and self._try_start_turn(attempt, now))
            ):
                self._waiting.insert(index, number)
                return None
        elif not self.idle or sum(each < rank for each in self._memory_waiters.values()) >= len(self.idle):
            self._waiting.insert(index, number)
            self._memory_waiters[number] = rank
            if is_overdue and not self.idle:
                self._preempt_search(rank, now)
            return None
        if not attempt.is_large:
            self._preemptible[number] = (now + FIRST_TURN_S * 2**attempt.yield_count, rank)
        if self.idle:
            adapter = self.idle.pop()
        else:
            seed = int.from_bytes(self._random_bytes(8))
            engine = SearchEngine(
                self._operator, self._options.search, seed, self._counters, self._peer_weights
            )
            adapter = SearchAdapter(engine, linked_peers)
        self._busy[adapter] = number
        return adapter

    def _preempt_search(self, waiter_rank: _Rank, now: float) -> None:
        if expired := [number for number, (ends_at, _) in self._preemptible.items() if now >= ends_at]:
            self.preempted.append(expired[0])
        elif all(waiter_rank < rank for _, rank in self._preemptible.values()):
            self.preempted += list(self._preemptible)[-1:]

    def _try_start_turn(self, attempt: AttemptId, now: float) -> bool:
        """Return whether `attempt` gets an extra engine. Otherwise preempt one whose turn has ended."""
        if attempt.is_large:
            return True  # There are only a few, and they cannot yield.
        yield_count = attempt.yield_count
        holders = [
            (ends_at, number) for number, (count, ends_at) in self._turns.items() if count == yield_count
        ]
        if len(holders) < self._get_max_count() * EXEMPT_FRACTION / 2**yield_count:
            self._turns[attempt.number] = (yield_count, now + FIRST_TURN_S * 2**yield_count)
            return True
        self.preempted += [number for ends_at, number in holders[:1] if now >= ends_at]
        return False

    def cancel_request(self, number: int) -> None:
        self._memory_waiters.pop(number, None)
        index = bisect_left(self._waiting, number)
        if self._waiting[index : index + 1] == [number]:
            del self._waiting[index]

    def list_admissible(self) -> list[int]:
        """Return the numbers of the queued attempts that can have an engine now."""
        admissible = takewhile(lambda each: self._is_admissible(*each), enumerate(self._waiting))
        numbers = [number for _, number in admissible if number not in self._memory_waiters]
        return numbers + [number for _, number in sorted(self._memory_waiters.values())[: len(self.idle)]]

    def _get_max_count(self) -> int:
        engine_count = len(self._busy) + len(self.idle)
        return min(self._options.max_search_count, self._load.get_max_engine_count(engine_count))

    def _is_admissible(self, queue_index: int, number: int) -> bool:
        max_count = self._get_max_count()
        if queue_index + len(self._busy) < max_count:
            return True
        return queue_index + sum(each < number for each in self._busy.values()) < max_count * EXEMPT_FRACTION

    def release_adapter(self, adapter: SearchAdapter, changed_peers: Iterable[str]) -> None:
        number = self._busy.pop(adapter)
        self._turns.pop(number, None)
        self._preemptible.pop(number, None)
        if self._turns and len(self._busy) - len(self._turns) < self._get_max_count():
            del self._turns[next(iter(self._turns))]  # Its engine is now within the limit.
        adapter.outdated = dict.fromkeys(changed_peers)
        self.idle.append(adapter)

    def discard_surplus_engines(self, now: float) -> float:
        """Return when to call again."""
        kept_count = MAX_IDLE_COUNT * (1 + len(self._busy)) + len(self._waiting)
        if now >= self._discard_at:
            self.discard_idle_engines(kept_count)
        has_surplus = len(self.idle) > kept_count
        self._discard_at = min(self._discard_at, now + SURPLUS_LIFETIME_S) if has_surplus else inf
        return self._discard_at

    def discard_idle_engines(self, kept_count: int = 0) -> None:
        while len(self.idle) > kept_count:
            self.idle.pop(0).search.close()

    def on_links_changed(self, peers: dict[str, None]) -> None:
        for adapter in self.idle:
            adapter.outdated.update(peers)
