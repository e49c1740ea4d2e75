"""Opens an agent's logged derivation steps for the independent checker, and collects what they used."""

from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain, filterfalse

from msgspec import to_builtins

from chanmesh.checkers.coded_step import ReadableNogood, reduce_coded_step
from chanmesh.checkers.counting_step import (
    CellFacts,
    CountingReduction,
    Entry,
    Occupant,
    are_claims_contradictory,
)
from chanmesh.checkers.dead_end_step import DeadEndChecker
from chanmesh.checkers.derivation_step import Atom, Membership, StepChecker, Terms
from chanmesh.core.agent.audit.unsat_core import UnsatCore, list_usable_constraints
from chanmesh.core.agent.link.state import derive_literal_key
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.document import split_reference
from chanmesh.search.derivation import Derivation, open_literal
from chanmesh.search.sealing import PSEUDONYM_BYTES, derive_cell_alias, derive_pseudonym, derive_slot_alias
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.fields import (
    BlockClaim,
    Nogood,
    SealedLiteral,
    SealedTerm,
    Slots,
    decode_coded_token,
)
from chanmesh.wire.peer import UsedConstraint


def _open_claim(claim: BlockClaim, occupants: Mapping[bytes, Occupant]) -> Iterator[CellFacts]:
    """Yield the facts of `claim`. An unknown alias, or a copy with other slots, is a cell of its own."""

    def open_alias(alias: bytes, expected_slots: Slots | None = None) -> Occupant:
        if alias in occupants and expected_slots in (None, occupants[alias].slots):
            return occupants[alias]
        return Occupant(f"/{alias.hex()}", 0, claim.blocks)

    for cell in claim.cells:
        occupant = open_alias(cell.aliases[0])
        copies = {open_alias(alias, occupant.slots).cell for alias in cell.aliases} - {occupant.cell}
        excluded = list(dict.fromkeys(map(open_alias, cell.excluded)))
        yield CellFacts(occupant, sorted(copies), excluded, cell.demand)


@lru_cache(maxsize=4_096)
def _open_coded_term(term: SealedTerm) -> tuple[Hashable, int]:
    """A term that is not one coded literal is a handle of its own, which no codebook has."""
    decoded = decode_coded_token(term[0][1]) if len(term) == 1 else None
    return (term, 1) if decoded is None else ((term[0][0], decoded[0]), decoded[1])


@dataclass(eq=False)
class ProofStepVerifier:
    _index: DeclarationIndex
    declarations: Mapping[str, Declaration]
    """The neighbours' ends of the links in the refuted attempt."""
    _tag: bytes
    _core_cells: tuple[str, ...] = ()
    """In a repeated audit: those of the proof, which `_index` may no longer share."""
    _free_peers: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        self.used = UnsatCore()
        """What the checked steps needed, with each link whose key opened a literal."""
        document = self._index.document
        self._operator = document.operator
        self._checker = StepChecker(to_builtins({"cells": document.cells, "rules": document.rules}))
        self._rules = [
            Entry(("rule", name), rule.cells, to_builtins(rule)) for name, rule in document.rules.items()
        ]
        self._dead_end_checker = DeadEndChecker(self._checker.domains)
        self._dead_end_checker.add_entries(self._rules)
        self._sealers: dict[bytes, str] = {}
        self._unindexed_peers = iter(self.declarations)
        self._atoms: dict[SealedLiteral, Atom] = {}
        self._constraints: dict[str, list[Entry]] = {}
        self._usable: dict[Hashable, UsedConstraint] = {}
        self._needed: set[Hashable] = set()
        self._is_well_formed = False
        self.needs_solver = True
        """Whether the check of the started step does."""
        self._direct_keys: list[Hashable] = []
        """The entries that the started step uses without the solver."""

    def _derive_key(self, peer: str) -> bytes:
        return derive_literal_key(self._index.get_declaration(peer), self.declarations[peer])

    def _find_sealer(self, pseudonym: bytes) -> str | None:
        """Derive the pseudonyms in the order of `declarations`, and only as far as needed."""
        while pseudonym not in self._sealers and (peer := next(self._unindexed_peers, None)) is not None:
            self._sealers[derive_pseudonym(self._derive_key(peer), self._tag, self._operator)] = peer
        return self._sealers.get(pseudonym)

    def _open_literal(self, literal: SealedLiteral) -> Atom:
        """A literal about an own cell is sealed by the neighbour that wrote it."""
        owner, token = literal
        is_own = owner == self._operator
        peer = self._find_sealer(token[:PSEUDONYM_BYTES]) if is_own else owner
        if peer is None or peer not in self.declarations:
            return token
        self.used.declarations[peer] = self.declarations[peer]
        names = self._name_cells(owner, peer)
        opened = open_literal(literal, self._derive_key(peer), self._tag, names)
        return Membership(names[opened[0]], opened[1]) if opened else token

    def _name_cells(self, owner: str, peer: str) -> dict[str, str]:
        """Return the checker's name for each cell of `owner` on the link to `peer`."""
        if owner == peer:
            return {cell: f"{peer}/{cell}" for cell in self.declarations[peer].cells}
        return {cell: cell for cell in self._index.get_declaration(peer).cells + self._core_cells}

    def _open_terms(self, nogood: Nogood) -> list[list[Atom]]:
        for literal in chain.from_iterable(nogood.terms):
            if literal not in self._atoms:
                self._atoms[literal] = self._open_literal(literal)
        return [[self._atoms[literal] for literal in term] for term in nogood.terms]

    def _open_aliases(
        self, peers: Iterable[str], blocks: Slots, claim_slots: Iterable[Slots]
    ) -> dict[bytes, Occupant]:
        """Return what each alias on the links to `peers` stands for."""
        occupants, claim_slots = {}, [slots for slots in claim_slots if len(slots) == len(blocks)]
        for peer in peers:
            key = self._derive_key(peer)
            for owner in (self._operator, peer):
                for cell, name in self._name_cells(owner, peer).items():
                    alias = derive_cell_alias(key, self._tag, owner, cell)
                    occupants[alias] = Occupant(name, 0, blocks)
                    for slots in claim_slots:
                        occupants[derive_slot_alias(key, alias, blocks, slots)] = Occupant(name, 0, slots)
        return occupants

    def _list_constraints(self, peer: str) -> list[Entry]:
        """Return the constraints with `peer`, each with its cells in the order of its declarer."""
        if peer not in self._constraints:
            entries = self._constraints[peer] = []
            for each in list_usable_constraints(self._index.get_declaration(peer), self.declarations[peer]):
                first, second = each.bound.cells
                cells = [first, second] if each.is_own else [f"{peer}/{first}", split_reference(second)[1]]
                self._usable[key := ("constraint", peer, each.name, each.is_own)] = each
                entries.append(Entry(key, cells, to_builtins(each.bound)))
            self._dead_end_checker.add_entries(entries)
        return self._constraints[peer]

    def _select_constraints(self, derivation: Derivation, peers: Iterable[str]) -> Iterator[Entry]:
        """The asker of a what-if is told the used constraints, so only the charged ones may be used."""
        asker, names = derivation.asker_constraints or (None, ())
        charged = {("constraint", asker, *name) for name in names}
        for peer in peers:
            yield from (each for each in self._list_constraints(peer) if peer != asker or each.key in charged)

    def start_step(self, derivation: Derivation, premises: Sequence[Nogood]) -> None:
        """Begin to check that the nogood of `derivation` follows from `premises`."""
        checker = self._checker
        peers = [peer for peer in (*derivation.peers, *self._free_peers) if peer in self.declarations]
        goal: Terms
        opened: Mapping[Hashable, Terms]
        self.needs_solver = True
        if derivation.codebooks:
            goal, reduced = self._reduce_codes(derivation, premises)
            if self._try_check_dead_end(derivation, peers, goal, reduced):
                return
            opened = {terms: terms for terms in reduced}
        else:
            goal = self._open_terms(derivation.nogood)
            opened = {premise.id: self._open_terms(premise) for premise in premises if premise.claim is None}
        for key, terms in opened.items():
            checker.add_premise(key, [terms])
        keys = [*checker.rule_keys, *opened]
        goals: list[Terms] = [goal]
        usage_bounds = []
        self._is_well_formed, self._direct_keys = True, []
        is_count = derivation.nogood.claim is not None or bool(derivation.certificates)
        claims = [premise.claim for premise in premises if premise.claim is not None]
        if claims:
            goals = []
            self._is_well_formed = are_claims_contradictory(
                [each for claim in claims for each in _open_claim(claim, {})]
            )
        elif is_count:
            reduction, self._is_well_formed = self._reduce_count(derivation, peers)
            goals, self._direct_keys = reduction.goals, list(reduction.used_keys)
            usage_bounds = reduction.usage_bounds
            self.used.add_cells(reduction.named_cells, self._index)
        for key, (first, second), definition in self._select_constraints(derivation, peers) if goals else ():
            is_own_first = first in checker.domains
            own_cell, peer_cell = (first, second) if is_own_first else (second, first)
            checker.add_constraint(key, own_cell, peer_cell, definition, is_own_first)
            keys.append(key)
        checker.start_step(goals, keys, is_count, usage_bounds)

    def _reduce_codes(
        self, derivation: Derivation, premises: Sequence[Nogood]
    ) -> tuple[ReadableNogood, tuple[ReadableNogood, ...]]:
        """Return the conclusion and the premises of a step of the concurrent spaces, without handles."""
        codebooks: dict[Hashable, tuple[str, tuple[int, ...]]] = {}
        for codebook in derivation.codebooks:
            cell = codebook.cell if codebook.owner == self._operator else f"{codebook.owner}/{codebook.cell}"
            codebooks[codebook.owner, codebook.handle] = (cell, codebook.channels)
            if cell in self._checker.domains:
                self.used.add_cells((cell,), self._index)
        coded = [list(map(_open_coded_term, each.terms)) for each in premises if each.claim is None]
        return reduce_coded_step(list(map(_open_coded_term, derivation.nogood.terms)), coded, codebooks)

    def _try_check_dead_end(
        self,
        derivation: Derivation,
        peers: Iterable[str],
        goal: ReadableNogood,
        premises: Iterable[ReadableNogood],
    ) -> bool:
        """Return whether the step is a valid dead end of the cell of its first codebook."""
        codebook = derivation.codebooks[0]
        is_own = codebook.owner == self._operator and codebook.cell in self._checker.domains
        if not is_own or derivation.nogood.claim is not None:
            return False
        for peer in peers:
            self._list_constraints(peer)
        keys = self._dead_end_checker.find_core(codebook.cell, goal, premises, self._needed)
        if keys is not None:
            self._is_well_formed, self._direct_keys, self.needs_solver = True, keys, False
        return keys is not None

    def _reduce_count(self, derivation: Derivation, peers: Sequence[str]) -> tuple[CountingReduction, bool]:
        """Return what remains of the claim or certificates in `derivation`, and whether the rest is valid."""
        rules = self._rules
        entries = chain(rules, *map(self._list_constraints, peers))
        reduction = CountingReduction(self._checker.domains, entries)
        if (claim := derivation.nogood.claim) is not None:
            # A repeated audit needs their keys to open the aliases.
            self.used.declarations |= {peer: self.declarations[peer] for peer in peers}
            occupants = self._open_aliases(peers, claim.blocks, derivation.claim_slots)
            return reduction, all(map(reduction.add_claim, _open_claim(claim, occupants)))
        clauses = []
        for certificate in derivation.certificates:
            members = [
                (Occupant(cell.name, cell.footprint.width, cell.footprint.slots), cell.channels)
                for cell in certificate.cells
            ]
            if certificate.rule is None:
                clauses += reduction.add_certificate(members, certificate.weights)
            elif certificate.rule in (definitions := list(self._index.document.rules.values())):
                rule = rules[definitions.index(certificate.rule)]
                clauses += reduction.add_usage_bound(
                    rule, [occupant for occupant, _ in members], certificate.weights
                )
        if all(clauses):  # An empty clause implies every nogood.
            reduction.goals.append([*self._open_terms(derivation.nogood), *clauses])
        else:
            reduction.usage_bounds.clear()  # The remaining goals justify them, so none may assume them.
        return reduction, True

    def continue_step(self) -> bool | None:
        """Return whether the started step is valid, or None if that needs another call."""
        used, index, keys = self.used, self._index, self._direct_keys
        if self.needs_solver:
            if not (is_valid := self._is_well_formed and self._checker.continue_step()):
                return is_valid
            used.add_cells(self._checker.named_cells, index)
            keys = keys + self._checker.find_core(self._needed)
        for key in filterfalse(self._needed.__contains__, keys):
            self._needed.add(key)
            match key:
                case ("rule", str(name)):
                    used.rules[name] = index.document.rules[name]
                    used.add_cells(used.rules[name].cells, index)
                case ("constraint", str(peer), _, _):
                    used.declarations[peer] = self.declarations[peer]
                    used.add_constraint(peer, self._usable[key], index)
        return True
