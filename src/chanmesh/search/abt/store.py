"""The nogoods that an agent holds, indexed by watched term.

A nogood with a false term over other agents alone is *dormant*: it watches that term and costs nothing
until the term changes. Any other is *live*, and is reduced to a clause over this agent's cells.

A binding nogood is *pinned* from when it excludes this agent's values until its clause changes. Any other
may be evicted. Once the higher agents stop moving no clause changes, so the pinned ones only accumulate,
each excludes values that the earlier ones allowed, and the search stays complete.
"""

from collections.abc import Callable, Iterable, Mapping
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from chanmesh.search.priority import TOP_RANK
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.wire_types import Nogood, SealedLiteral, SealedTerm

Clause = tuple[int, ...]
"""Wide masks. It is violated when the values intersect every one of them."""
_MAX_SHORT_TERM_COUNT = 3
"""Longer nogoods are evicted first."""
_get_last_used = attrgetter("last_used")


def is_clause_violated(clause: Clause, state: int) -> bool:
    for part in clause:  # noqa: SIM110 (a generator is three times slower, on the hottest path)
        if not part & state:
            return False
    return True


class Literal:
    """A token of another agent, whose truth comes from a subscription."""

    __slots__ = ("is_true", "owner", "sealed", "terms")

    def __init__(self, sealed: SealedLiteral, owner: Peer, is_true: bool) -> None:
        self.sealed = sealed
        self.owner = owner
        self.is_true = is_true
        self.terms: list[Term] = []


class Term:
    __slots__ = ("literals", "nogood_count", "own_mask", "rank", "sealed", "watchers", "witness")

    def __init__(self, sealed: SealedTerm, own_mask: int | None, literals: tuple[Literal, ...]) -> None:
        self.sealed = sealed
        self.own_mask = own_mask
        """The wide mask of the literals about this agent, or None if there are none."""
        self.literals = literals
        self.nogood_count = 0
        self.witness: Peer | None = None
        """The highest owner of a true literal."""
        self.rank = 0
        """The rank of `witness`, or 0 without one."""
        self.watchers: dict[StoredNogood, None] = {}
        self.update_witness()

    def update_witness(self) -> None:
        self.witness, self.rank = None, 0
        for literal in self.literals:
            if literal.is_true and literal.owner.rank > self.rank:
                self.witness, self.rank = literal.owner, literal.owner.rank


class Binary(NamedTuple):
    """A nogood of two terms: `term`, which has no own literal, excludes the wide mask `own_mask`."""

    own_mask: int
    term: Term


def _find_binary(terms: list[Term]) -> Binary | None:
    for own, other in (terms, terms[::-1]) if len(terms) == 2 else ():
        if own.own_mask is not None and not own.literals and other.own_mask is None:
            return Binary(own.own_mask, other)
    return None


class StoredNogood:
    __slots__ = (
        "binary",
        "clause",
        "is_binding",
        "is_pinned",
        "last_used",
        "nogood",
        "rank",
        "soft_clause",
        "terms",
        "watch",
    )

    def __init__(self, nogood: Nogood, terms: list[Term]) -> None:
        self.nogood = replace(nogood, terms=tuple([term.sealed for term in terms]))
        """Its terms are shared with the other stored nogoods."""
        self.terms = terms
        self.binary = _find_binary(terms)
        self.watch: Term | None = None
        """The false term that keeps it dormant."""
        self.soft_clause: Clause = ()
        """What remains after every true literal of another agent."""
        self.is_binding = False
        """Whether agents that outrank this one satisfy every term without an own literal."""
        self.clause: Clause = ()
        """If binding: what remains after the true literals of those agents."""
        self.rank = 0
        """If binding: the lowest rank that `clause` depends on."""
        self.is_pinned = False
        self.last_used = 0


def list_binaries(
    binaries: Mapping[StoredNogood, Binary], cell: Cell
) -> list[tuple[StoredNogood, int, Term]]:
    """Return (nogood, mask, term) for each of `binaries` whose term excludes channels of `cell`."""
    return [
        (stored, mask, term)
        for stored, (own_mask, term) in binaries.items()
        if (mask := own_mask >> cell.offset & cell.full_mask)
    ]


class NogoodStore:
    def __init__(self, on_new_literal: Callable[[Literal], None]) -> None:
        self.nogoods: dict[bytes, StoredNogood] = {}
        self.live: dict[StoredNogood, None] = {}
        self.binaries: dict[StoredNogood, Binary] = {}
        """Without those that assume an offline operator's values, which must not spread needlessly."""
        self.violated: dict[StoredNogood, None] = {}
        """The live nogoods whose `soft_clause` the current values violate."""
        self.changed_violated: dict[StoredNogood, None] = {}
        """Those of `violated` whose ranks or own values have changed since the owner last cleared this."""
        self.literals: dict[Peer, dict[bytes, Literal]] = {}
        self.eviction_queue: list[StoredNogood] = []
        self._terms: dict[SealedTerm, Term] = {}
        self._contents: dict[frozenset[Term], StoredNogood] = {}
        self._changed_terms: dict[Term, None] = {}
        self._changed_nogoods: dict[StoredNogood, None] = {}
        self._on_new_literal = on_new_literal
        self._own_rank = self._state = self._clock = self._selected_at = 0

    def find_term(self, sealed: SealedTerm) -> Term | None:
        return self._terms.get(sealed)

    def add_term(
        self, sealed: SealedTerm, own_mask: int | None, literals: Iterable[tuple[SealedLiteral, Peer, bool]]
    ) -> Term:
        """`literals` are (literal, owner, assumed truth). A known literal keeps its truth."""
        resolved = []
        for sealed_literal, owner, is_true in literals:
            known = self.literals.setdefault(owner, {})
            literal = known.get(sealed_literal[1])
            if literal is None:
                literal = known[sealed_literal[1]] = Literal(sealed_literal, owner, is_true)
                self._on_new_literal(literal)
            resolved.append(literal)
        term = self._terms[sealed] = Term(sealed, own_mask, tuple(resolved))
        for literal in resolved:
            literal.terms.append(term)
        return term

    def add_nogood(self, nogood: Nogood, terms: list[Term]) -> bool:
        """Return False if a nogood with the same terms is already stored."""
        content = frozenset(terms)
        if content in self._contents:
            self.mark_received(self._contents[content])
            return False
        for term in content:
            term.nogood_count += 1
        stored = self.nogoods[nogood.id] = self._contents[content] = StoredNogood(nogood, terms)
        stored.last_used = self._clock
        if stored.binary is not None and not nogood.offline:
            self.binaries[stored] = stored.binary
        self._changed_nogoods[stored] = None
        return True

    def set_truth(self, literal: Literal, is_true: bool) -> None:
        literal.is_true = is_true
        for term in literal.terms:
            self._changed_terms[term] = None

    def update_rank(self, peer: Peer) -> None:
        for literal in self.literals.get(peer, {}).values():
            if literal.is_true:
                self.set_truth(literal, True)

    def mark_received(self, stored: StoredNogood) -> None:
        stored.last_used = self._clock

    def mark_used(self, stored: StoredNogood) -> None:
        stored.last_used, stored.is_pinned = self._clock, stored.is_binding

    def refresh(self, own_rank: int, state: int) -> None:
        """Bring clauses, `live` and `violated` up to date with the truths, the ranks and the own values."""
        self._clock += 1
        changed = self._changed_nogoods
        for term in self._changed_terms:
            previous = term.rank
            term.update_witness()
            if term.rank != previous:
                changed.update(term.watchers)
        self._changed_terms = {}
        if own_rank != self._own_rank:
            self._own_rank = own_rank
            changed.update(self.live)
        for stored in changed:
            self._reduce_nogood(stored)
        self._changed_nogoods = {}
        for stored in changed if state == self._state else self.live:
            if stored.watch is None and is_clause_violated(stored.soft_clause, state):
                self.violated[stored] = self.changed_violated[stored] = None
            elif stored in self.violated:
                self._remove_violated(stored)
        self._state = state

    def _reduce_nogood(self, stored: StoredNogood) -> None:
        if stored.watch is not None:
            del stored.watch.watchers[stored]
        own_rank, rank, is_binding = self._own_rank, TOP_RANK, True
        clause, soft_clause = [], []
        for term in stored.terms:
            if term.rank > own_rank:
                if term.rank < rank:
                    rank = term.rank
            elif term.own_mask is not None:
                clause.append(term.own_mask)
                if not term.rank:
                    soft_clause.append(term.own_mask)
            elif term.rank:
                is_binding = False
            else:
                self._make_dormant(stored, term)
                return
        if stored not in self.live:
            stored.watch = self.live[stored] = None
            stored.last_used = self._clock
            for term in stored.terms:
                term.watchers[stored] = None
        stored.is_pinned = stored.is_pinned and is_binding and stored.clause == tuple(clause)
        stored.is_binding, stored.rank = is_binding, rank
        stored.clause, stored.soft_clause = tuple(clause), tuple(soft_clause)

    def _make_dormant(self, stored: StoredNogood, watch: Term) -> None:
        self._remove_live(stored)
        stored.watch, stored.is_binding, stored.is_pinned = watch, False, False
        watch.watchers[stored] = None

    def _remove_live(self, stored: StoredNogood) -> None:
        if stored in self.live:
            del self.live[stored]
            self._remove_violated(stored)
            for term in stored.terms:
                term.watchers.pop(stored, None)

    def _remove_violated(self, stored: StoredNogood) -> None:
        self.violated.pop(stored, None)
        self.changed_violated.pop(stored, None)

    def select_evictions(self, kept_count: int) -> None:
        """Queue all but the pinned and the violated nogoods and the `kept_count` best others."""
        candidates = [each for each in self.nogoods.values() if self._is_evictable(each)]
        candidates.sort(key=_get_last_used, reverse=True)
        short = [each for each in candidates if len(each.terms) <= _MAX_SHORT_TERM_COUNT]
        long = [each for each in candidates if len(each.terms) > _MAX_SHORT_TERM_COUNT]
        self.eviction_queue = (short + long)[kept_count:]
        self._clock += 1
        self._selected_at = self._clock

    def _is_evictable(self, stored: StoredNogood) -> bool:
        return not (stored.is_pinned or stored in self.violated)

    def evict_nogoods(self, max_count: int) -> list[bytes]:
        """Return the ids of the queued nogoods that it removed. Call it after `refresh`.

        One that was used or received again since its selection stays.
        """
        queued = self.eviction_queue[-max_count:]
        del self.eviction_queue[-max_count:]
        evicted = [each for each in queued if each.last_used < self._selected_at and self._is_evictable(each)]
        for stored in evicted:
            self._remove_live(stored)
            if stored.watch is not None:
                del stored.watch.watchers[stored]
            content = frozenset(stored.terms)
            del self.nogoods[stored.nogood.id], self._contents[content]
            self.binaries.pop(stored, None)
            for term in content:
                term.nogood_count -= 1
                if not term.nogood_count:
                    self._remove_term(term)
        return [stored.nogood.id for stored in evicted]

    def _remove_term(self, term: Term) -> None:
        del self._terms[term.sealed]
        for literal in term.literals:
            literal.terms.remove(term)
            if not literal.terms:
                del self.literals[literal.owner][literal.sealed[1]]
