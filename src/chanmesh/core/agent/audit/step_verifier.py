"""Opens an agent's logged derivation steps for the independent checker, and collects what they used."""

from collections.abc import Hashable, Mapping, Sequence

from msgspec import to_builtins

from chanmesh.checkers.derivation_step import Atom, Membership, StepChecker
from chanmesh.core.agent.audit.unsat_core import UsedEntries
from chanmesh.core.agent.link.binding import bind_constraints
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.agent.link.state import derive_literal_key
from chanmesh.protocol.declaration import Declaration
from chanmesh.search.derivation import Derivation, open_literal
from chanmesh.search.messages import Nogood, SealedLiteral
from chanmesh.search.sealing import PSEUDONYM_BYTES, derive_pseudonym


class ProofStepVerifier:
    def __init__(
        self, sharing: DeclarationIndex, declarations: Mapping[str, Declaration], attempt_tag: bytes
    ) -> None:
        """`declarations` are the neighbours' ends of the links in the refuted attempt."""
        self.used = UsedEntries()
        self._sharing = sharing
        self._operator = sharing.document.operator
        self.declarations = declarations
        self._tag = attempt_tag
        self._checker = StepChecker(to_builtins(sharing.document))
        self._sealers = {
            derive_pseudonym(self._derive_key(peer), attempt_tag, self._operator): peer
            for peer in declarations
        }
        self._needed: set[Hashable] = set()
        self._premises: dict[Hashable, Nogood] = {}

    def _derive_key(self, peer: str) -> bytes:
        return derive_literal_key(self._sharing.get_declaration(peer), self.declarations[peer])

    def _find_sealer(self, literal: SealedLiteral) -> str | None:
        """Return the neighbour that wrote `literal`, if it is about one of this operator's cells."""
        owner, token = literal
        return self._sealers.get(token[:PSEUDONYM_BYTES]) if owner == self._operator else None

    def list_sealers(self, nogoods: Sequence[Nogood]) -> list[str]:
        """Return the neighbours that wrote a literal of `nogoods` about one of this operator's cells."""
        literals = (literal for nogood in nogoods for term in nogood.terms for literal in term)
        return [sealer for sealer in dict.fromkeys(map(self._find_sealer, literals)) if sealer is not None]

    def _open_literal(self, literal: SealedLiteral) -> Atom:
        owner, token = literal
        if (sealer := self._find_sealer(literal)) is not None:
            cells = self._sharing.get_declaration(sealer).cells
            opened = open_literal(literal, self._derive_key(sealer), self._tag, cells)
            return Membership(*opened) if opened else token
        if owner in self.declarations:
            opened = open_literal(literal, self._derive_key(owner), self._tag, self.declarations[owner].cells)
            return Membership(f"{owner}/{opened[0]}", opened[1]) if opened else token
        return token

    def _open_terms(self, nogood: Nogood) -> list[list[Atom]]:
        return [[self._open_literal(literal) for literal in term] for term in nogood.terms]

    def start_step(self, derivation: Derivation, premises: Sequence[Nogood]) -> None:
        checker = self._checker
        keys = list(checker.rule_keys)
        for peer in derivation.peers:
            if peer not in self.declarations:
                continue
            for bound in bind_constraints(self._sharing.get_declaration(peer), self.declarations[peer]):
                key = ("constraint", peer, bound.name, bound.is_own, bound.own_cell)
                peer_cell, definition = f"{peer}/{bound.peer_cell}", to_builtins(bound.constraint)
                checker.add_constraint(key, bound.own_cell, peer_cell, definition, bound.is_own)
                keys.append(key)
        self._premises = {premise.id: premise for premise in premises}
        for premise in premises:
            checker.add_premise(premise.id, self._open_terms(premise))
        checker.start_step(self._open_terms(derivation.nogood), [*keys, *self._premises])

    def continue_step(self) -> bool | None:
        """Return whether the started step is valid, or None if that needs another call."""
        is_valid = self._checker.continue_step()
        if is_valid:
            for key in self._checker.find_core(self._needed):
                if key not in self._needed:
                    self._needed.add(key)
                    self._record_use(key)
        return is_valid

    def _record_use(self, key: Hashable) -> None:
        used = self.used
        match key:
            case ("rule", str(name)):
                used.rules.add(name)
                used.cells.update(self._sharing.document.rules[name].cells)
            case ("constraint", str(peer), str(name), bool(is_own), str(cell)):
                self._record_constraint(peer, name, is_own, cell)
            case _:
                for term in self._premises[key].terms:
                    for literal in term:
                        self._record_literal(literal)

    def _record_literal(self, literal: SealedLiteral) -> None:
        """A neighbour derives a literal about a cell from the constraints that it has with that cell."""
        sealer, atom = self._find_sealer(literal), self._open_literal(literal)
        if sealer is not None and isinstance(atom, Membership):
            for bound in bind_constraints(self._sharing.get_declaration(sealer), self.declarations[sealer]):
                if bound.own_cell == atom.cell:
                    self._record_constraint(sealer, bound.name, bound.is_own, atom.cell)

    def _record_constraint(self, peer: str, name: str, is_own: bool, cell: str) -> None:
        self.used.constraints.add((peer, name, is_own))
        self.used.cells.add(cell)
