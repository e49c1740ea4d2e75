"""The nogoods that an agent holds, indexed by watched literal.

A nogood with a false literal of another agent is *dormant*: it watches that literal and costs nothing until
the literal changes. Any other is *live*, and is a clause over this agent's cells. A live nogood is *binding*
if all its other agents outrank this one.
"""

from collections.abc import Callable, Iterable, Mapping
from operator import attrgetter

from chanmesh.search.local_solver.restrictions import RankedClause
from chanmesh.search.priority import UNCONDITIONAL_RANK
from chanmesh.search.problem import Clause, Peer
from chanmesh.wire.fields import Nogood, SealedLiteral

_get_last_use = attrgetter("last_used")


def is_clause_violated(clause: Clause, state: int) -> bool:
    for part in clause:  # noqa: SIM110 (a generator is three times slower, on the hottest path)
        if not part & state:
            return False
    return True


class Literal:
    """A token of another agent, whose truth comes from a subscription."""

    __slots__ = ("is_true", "nogood_count", "owner", "sealed", "watchers")

    def __init__(self, sealed: SealedLiteral, owner: Peer, is_true: bool) -> None:
        self.sealed = sealed
        self.owner = owner
        self.is_true = is_true
        self.nogood_count = 0
        self.watchers: dict[StoredNogood, None] = {}


class StoredNogood(RankedClause):
    """A received nogood.

    Its clause is the wide mask of each of `own_tokens`, which is empty if the token cannot be opened.
    """

    __slots__ = ("is_pinned", "last_used", "literals", "nogood", "own_tokens")

    def __init__(
        self, nogood: Nogood, literals: list[Literal], own_tokens: list[bytes], clause: Clause
    ) -> None:
        super().__init__(clause)
        self.nogood = nogood
        self.literals = literals
        self.own_tokens = own_tokens
        self.is_pinned = False
        """Whether it has excluded this agent's values since it became binding. It is then never evicted."""
        self.last_used = 0


class NogoodStore:
    def __init__(self, ranks: Mapping[Peer, int], on_new_literal: Callable[[Literal], None]) -> None:
        self.nogoods: dict[bytes, StoredNogood] = {}
        self.live: dict[StoredNogood, None] = {}
        self.unary: dict[StoredNogood, None] = {}
        """The nogoods of one own literal that assume no offline operator's values."""
        self.violated: dict[StoredNogood, None] = {}
        """The live nogoods whose clause the current values violate."""
        self.changed_violated: dict[StoredNogood, None] = {}
        """The nogoods in `violated` whose ranks or own values have changed since this was last cleared."""
        self.literals: dict[Peer, dict[bytes, Literal]] = {}
        self._changed: dict[StoredNogood, None] = {}
        self._ranks = ranks
        self._on_new_literal = on_new_literal
        self._own_rank = self._state = self._clock = 0

    def get_or_create_literal(self, sealed: SealedLiteral, owner: Peer) -> Literal:
        """Return the literal of `sealed`. A new one is true until its owner corrects that."""
        known = self.literals.setdefault(owner, {})
        literal = known.get(sealed[1])
        if literal is None:
            literal = known[sealed[1]] = Literal(sealed, owner, True)
            self._on_new_literal(literal)
        return literal

    def add_nogood(self, stored: StoredNogood) -> None:
        for literal in stored.literals:
            literal.nogood_count += 1
        self.nogoods[stored.nogood.id] = stored
        if len(stored.nogood.terms) == 1 and not (stored.literals or stored.nogood.offline):
            self.unary[stored] = None
        stored.last_used = self._clock
        self._changed[stored] = None

    def set_truth(self, literal: Literal, is_true: bool) -> None:
        literal.is_true = is_true
        self._changed.update(literal.watchers)

    def set_clause(self, stored: StoredNogood, clause: Clause) -> None:
        if clause != stored.clause:
            stored.clause = clause
            self._changed[stored] = None

    def update_ranks(self, peers: Iterable[Peer]) -> None:
        for peer in peers:
            for literal in self.literals.get(peer, {}).values():
                if literal.is_true:
                    self._changed.update(literal.watchers)

    def mark_used(self, stored: StoredNogood) -> None:
        stored.last_used, stored.is_pinned = self._clock, stored.is_binding

    def refresh(self, own_rank: int, state: int) -> None:
        """Bring `live` and `violated` up to date with the truths, the ranks and the wide mask `state`."""
        self._clock += 1
        changed, self._changed = self._changed, {}
        if own_rank != self._own_rank:
            self._own_rank = own_rank
            changed.update(self.live)
        for stored in changed:
            self._update_watches(stored)
        for stored in changed if state == self._state else self.live:
            if stored in self.live and is_clause_violated(stored.clause, state):
                self.violated[stored] = self.changed_violated[stored] = None
            elif stored in self.violated:
                self._remove_violated(stored)
        self._state = state

    def _update_watches(self, stored: StoredNogood) -> None:
        rank = UNCONDITIONAL_RANK
        for literal in stored.literals:
            if not literal.is_true:
                self._remove_watches(stored)
                stored.is_binding = stored.is_pinned = False
                literal.watchers[stored] = None
                return
            if (owner_rank := self._ranks[literal.owner]) < rank:
                rank = owner_rank
        if stored not in self.live:
            self.live[stored] = None
            stored.last_used = self._clock
            for literal in stored.literals:
                literal.watchers[stored] = None
        stored.rank, stored.is_binding = rank, rank > self._own_rank
        stored.is_pinned &= stored.is_binding

    def _remove_watches(self, stored: StoredNogood) -> None:
        self.live.pop(stored, None)
        self._remove_violated(stored)
        for literal in stored.literals:
            literal.watchers.pop(stored, None)

    def _remove_violated(self, stored: StoredNogood) -> None:
        self.violated.pop(stored, None)
        self.changed_violated.pop(stored, None)

    def _is_evictable(self, stored: StoredNogood) -> bool:
        return not (stored.is_pinned or stored in self.violated)

    def select_unused_nogoods(self, kept_count: int) -> list[StoredNogood]:
        """Return all but the pinned, the violated and the `kept_count` last used nogoods, the oldest last."""
        candidates = sorted(
            filter(self._is_evictable, self.nogoods.values()), key=_get_last_use, reverse=True
        )
        return candidates[kept_count:]

    def evict_nogoods(self, selected: Iterable[StoredNogood]) -> list[bytes]:
        """Remove those of `selected` that are still neither pinned nor violated. Return their ids."""
        evicted = list(filter(self._is_evictable, selected))
        for stored in evicted:
            self._remove_watches(stored)
            self._changed.pop(stored, None)
            del self.nogoods[stored.nogood.id]
            self.unary.pop(stored, None)
            for literal in stored.literals:
                literal.nogood_count -= 1
                if not literal.nogood_count:
                    del self.literals[literal.owner][literal.sealed[1]]
        return [stored.nogood.id for stored in evicted]
