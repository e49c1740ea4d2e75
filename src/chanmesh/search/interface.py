"""The contract between the epoch protocol (`core`) and the search.

One `Search` lives as long as its agent and is updated incrementally, so that joining an attempt costs
what changed and not the agent's degree. The core owns links, the exchange of candidate values, reliable
delivery and votes. The search owns the choice of values, nogoods and priorities.
"""

from collections.abc import Callable, Hashable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from chanmesh.model.document import Document
from chanmesh.model.rules import Constraint
from chanmesh.wire.search import DatagramItem, SearchItem

Priority = tuple[int, ...]
PROGRESS_KEY = "progress"
"""The row of `SearchOutput.writes` that holds the moved values."""


class BoundConstraint(NamedTuple):
    """A shared constraint that binds. `constraint.cells` and tuples are in the declarer's order."""

    own_cell: str
    peer_cell: str
    constraint: Constraint
    name: str
    is_own: bool
    """True when this agent declared it, so that `own_cell` is the constraint's first cell."""


class Load(Protocol):
    is_cpu_busy: bool
    """Whether the CPU, and not the network, limits this agent's searches now."""

    @property
    def has_spare_disk_space(self) -> Callable[[], bool]:
        """Whether a derivation log may use `extra_log_allowance_bytes` now."""


@dataclass(frozen=True, slots=True)
class AttemptContext:
    tag: bytes
    """Unique to the attempt and equal at all agents: associated data for sealed literals."""
    is_cold: bool
    """The search starts from no values, and views are unknown until each peer sends its values."""
    preferred: Mapping[str, int]
    """The committed channels, to be kept where possible. May name deleted cells and withdrawn channels."""
    offline: Set[str]
    """Peers fixed at their view for the whole attempt. Nothing is sent to them or received from them."""
    saved: Mapping[str, bytes]
    """After a restart: this attempt's surviving rows, except those whose key starts with "log/"."""
    has_peer_moved: Callable[[str, str, int | None], bool] = lambda peer, cell, channel: True
    """Whether the committed link, or else the first view of a cold attempt, has another channel."""
    clock_offset_s: float = 0.0
    """The wall clock minus the time of the steps. It aligns the agents' ticks, and affects only speed."""
    load: Load | None = None
    copied_cells: Set[str] = frozenset()
    """The cells whose `preferred` channels are those of a lost state. Any other cell moves before them."""
    is_shared: bool = False
    """It is the search of many changes."""
    asker: str | None = None
    """The other operator whose what-if this is. The audit tells it only of constraints that were charged."""
    is_turn: bool = False
    """It runs beside a shared search of the same cells, whose spaces can refute its change too."""

    @property
    def has_many_towns(self) -> bool:
        """Whether the regions of many towns, or of many attempts, may compete for the CPU."""
        return self.is_cold or self.is_shared or self.is_turn


class Refutation(NamedTuple):
    """An empty nogood, which the core audits. With `offline` operators it means blocked."""

    nogood_id: bytes
    offline: tuple[str, ...] = ()


@dataclass(slots=True)
class SearchOutput:
    items: list[tuple[str, Hashable, SearchItem]] = field(default_factory=list)
    """(receiver, key, item). A later item replaces an undelivered one with the same receiver and key.

    Items reach any operator, neighbour or not, in order and at least once, with the sender's priority and
    with candidate values at least as new as the item. An item that the receiver has acknowledged is
    redelivered after its restart only if `Search.reset_peer` sends it again.
    """
    datagrams: list[tuple[Sequence[str], tuple[DatagramItem, ...]]] = field(default_factory=list)
    """(receivers, items). A datagram may be lost or duplicated, and may overtake `items`.

    A receiver takes it only if the two agents have exchanged a frame in the attempt.
    """
    writes: dict[str, bytes | None] = field(default_factory=dict)
    """Rows of this attempt. None deletes. A restart may lose them."""
    disclosed: list[tuple[str, str, tuple[int, ...]]] = field(default_factory=list)
    """(peer, own cell, channels) that a neighbour is shown or can infer, beyond `Search.values`."""
    unnamed_channels: list[tuple[str, str, tuple[int, ...]]] = field(default_factory=list)
    """For each item of `disclosed` that stands for one of several channels: (peer, cell, those channels)."""
    refutation: Refutation | None = None
    wake_at: float | None = None
    """When to step again without new input. `now` continues a bounded slice of local solving."""
    tick_at: float | None = None
    """When to call `Search.run_tick`, or `Search.step` in its place."""
    is_batching: bool = False
    """Input needs no step before the next tick, at `wake_at` or `tick_at`. That saves steps."""
    needs_retry: bool = False
    """A nogood has shown that an operator in `AttemptContext.offline` searches with other agents."""
    assumed_peers: tuple[str, ...] = ()
    """The offline operators whose values the new nogoods assume."""


class Search(Protocol):
    values: Mapping[str, int] | None
    """The candidate after the last step, or None while a cell has no value. Replaced only when it changes."""

    @property
    def priority(self) -> Priority:
        """Opaque to the core, which puts it in every frame."""

    @property
    def is_consistent(self) -> bool:
        """Whether `values` satisfies every rule, and every constraint against the known views. O(1)."""

    @property
    def has_stalled(self) -> bool:
        """Whether backtracking has stalled at this agent in the open attempt, or a region has reached it."""

    @property
    def has_diverged(self) -> bool:
        """Whether breakout has replaced backtracking in the whole network, in the open attempt."""

    def list_unsettled_cells(self) -> Set[str]:
        """Return the cells that have a conflict, or whose values a region is about to replace."""

    def set_document(self, document: Document) -> None:
        """Replace cells and rules, between attempts. Links that name a removed cell are replaced next."""

    def set_link(self, peer: str, constraints: Sequence[BoundConstraint], key: bytes) -> None:
        """Replace the constraints with `peer` and the link's 32-byte secret. Its view is then unknown."""

    def remove_link(self, peer: str) -> None: ...

    def set_view(self, peer: str, values: Mapping[str, int] | None) -> None:
        """Replace the values of the cells that `peer` shares, after `set_link`. None means unknown."""

    def begin_attempt(self, context: AttemptContext, now: float) -> None: ...

    def rebase(self, document: Document, preferred: Mapping[str, int]) -> None:
        """Replace the document and the committed channels during an attempt, before or after the links.

        A cell that the attempt has not moved follows `preferred`. `is_consistent` is false until a step.
        """

    def end_attempt(self) -> None:
        """Drop the attempt's state. The core then restores or commits the document, links and views."""

    def close(self) -> None:
        """Free the rules without waiting for the garbage collector. No attempt may follow."""

    def receive(self, peer: str, priority: Priority, items: Sequence[SearchItem]) -> None:
        """Take one frame, after its link and view were applied. An empty `priority` is unknown.

        Raises PeerProtocolError on a malformed priority or item.
        """

    def receive_datagram(self, peer: str, item: DatagramItem) -> None:
        """Keep `item` for the next tick, in place of an older one. No step follows, and nothing is raised."""

    def reset_peer(self, peer: str) -> None:
        """`peer` restarted and may have lost any of its rows. Send again what it needs.

        Progress requires this call at every agent that has exchanged an item with `peer` in the attempt.
        """

    def step(self, now: float) -> SearchOutput:
        """Decide once on everything received since the last step."""

    def run_tick(self, now: float) -> SearchOutput | None:
        """Run only the ticks that are due. Return an output that has only `datagrams` and `tick_at`.

        With None, the ticks have more to deliver. The caller must then step, which returns all their output.
        """
