"""The region's clock, and the agreement on a solved space. Both spread from neighbour to neighbour."""

from collections.abc import Iterable
from math import inf

from msgspec.structs import replace

from chanmesh.search.problem import Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.spaces.messages import MAX_ROUND_NUMBER, SAMPLE_SIZE, SpaceProgress, encode_spaces
from chanmesh.search.wire_types import HANDLE_BYTES

_NO_PROGRESS = SpaceProgress(0, [], b"", 0)


class Selection:
    def __init__(self, scope: AttemptScope) -> None:
        self.round_number = 0
        self.has_unsent_item = False
        self.neighbours: dict[Peer, None] = {}
        """The operators with a member that is adjacent to one of this agent's."""
        self._outbox = scope.outbox
        self._options = scope.options.spaces
        self._received: dict[Peer, SpaceProgress] = {}
        self._received_round_number = 0
        self._lowest_handles: list[bytes] = []
        self._size = 0.0
        """The estimated number of members in the region."""
        self._stable: list[int] = []
        self._sent = _NO_PROGRESS
        self._send_at = self._next_round_at = self._deadline = -inf

    @property
    def promising_space(self) -> int:
        """The first of the spaces that are stable within the largest radius, or 0."""
        return self._stable[-1] & -self._stable[-1] if self._stable else 0

    def set_neighbours(self, peers: Iterable[Peer]) -> None:
        self.neighbours, self._sent = dict.fromkeys(peers), _NO_PROGRESS

    def receive_item(self, sender: Peer, item: SpaceProgress) -> None:
        self._received[sender] = item
        self._received_round_number = max(self._received_round_number, item.round_number)
        if item.lowest_handles != self._lowest_handles:
            self._add_handles(item.lowest_handles)

    def add_member(self, handle: bytes, now: float) -> None:
        self._add_handles([handle])
        self._extend_deadline(now)

    def _add_handles(self, handles: list[bytes]) -> None:
        self._lowest_handles = sorted({*self._lowest_handles, *handles})[:SAMPLE_SIZE]
        if len(self._lowest_handles) == SAMPLE_SIZE:
            self._size = (SAMPLE_SIZE - 1) * 256**HANDLE_BYTES / int.from_bytes(self._lowest_handles[-1])

    @property
    def is_oversized(self) -> bool:
        return self._size > self._options.max_region_size

    def compute_slowdown(self) -> float:
        """Return the factor on the tick: 1 unless the region is large for its age."""
        options = self._options
        full_speed_size = options.full_speed_region_size * min(
            1.0, (2 + self.round_number) / options.ramp_round_count
        )
        return max(1.0, self._size / full_speed_size) ** 2

    def _compute_period_s(self) -> float:
        options = self._options
        return min(options.round_s + self.round_number * options.round_increment_s, options.max_round_s)

    def _extend_deadline(self, now: float) -> None:
        """Search for two more periods, even without a round."""
        if now >= self._deadline:
            self._next_round_at = now + self._compute_period_s()
        self._deadline = now + 2 * self._compute_period_s()

    def advance_clock(self, has_conflict: bool, now: float) -> bool:
        """Return whether to search. `has_conflict` says that the candidate of an own member has one."""
        is_due = has_conflict and now >= self._next_round_at
        if is_due or self._received_round_number > self.round_number:
            self.round_number = min(max(self.round_number + 1, self._received_round_number), MAX_ROUND_NUMBER)
            self._deadline = now
            self._extend_deadline(now)
        if has_conflict:
            self._outbox.request_step(self._next_round_at)
        return now < self._deadline

    def find_solved_space(self, stable: int) -> int:
        """Return the first space that is stable in the whole region, or 0. Those in `stable` are so here."""
        items = [self._received.get(peer, _NO_PROGRESS) for peer in self.neighbours]
        self._stable = []
        while stable and (index := len(self._stable)) < self._options.region_radius:
            self._stable.append(stable)
            for item in items:
                if not (
                    stable := stable & int.from_bytes(item.stable[index]) if index < len(item.stable) else 0
                ):
                    break
        return stable & -stable

    def propose_space(self, space: int, now: float) -> bool:
        """Send that this agent can adopt `space`, or none if it is 0. Return whether the region agrees."""
        selected, radius = encode_spaces(space), self._options.region_radius if space else 0
        for peer in self.neighbours if space else ():
            other = self._received.get(peer, _NO_PROGRESS)
            radius = min(radius, 1 + other.agreement_radius * (other.selected == selected))
        item, sent = (
            SpaceProgress(
                self.round_number,
                list(map(encode_spaces, self._stable)),
                selected,
                radius,
                self._lowest_handles,
            ),
            self._sent,
        )
        # During a search, the spaces that are stable nearby change at every tick, and mean little.
        is_urgent = (
            len(item.stable) > max(1, len(sent.stable))
            or replace(item, stable=sent.stable, lowest_handles=sent.lowest_handles) != sent
        )
        if item != sent and (is_urgent or now >= self._send_at):
            self._sent, self._send_at = item, now + self._options.round_s / max(1, len(item.stable))
            for peer in self.neighbours:
                self._outbox.send_item(peer, "space-progress", item)
        self.has_unsent_item = item != self._sent
        return radius == self._options.region_radius
