"""What a document discloses to each neighbour: its end of every link, apart from values."""

from collections.abc import Mapping
from hashlib import blake2b

from chanmesh.model.document import Document, split_reference
from chanmesh.model.rules import Constraint
from chanmesh.protocol.peer import Declaration


def _find_changed_names(old: Mapping[str, object], new: Mapping[str, object]) -> dict[str, None]:
    """Return the added, edited and removed names. Identity decides most, as revisions share entries."""
    if old is new:
        return {}
    names = [name for name, entry in new.items() if (other := old.get(name)) is not entry and other != entry]
    return dict.fromkeys(names + [name for name in old if name not in new])


class Sharing:
    """What one revision of a document discloses to each neighbour."""

    __slots__ = ("_secret", "declarations", "document", "peers_by_cell")

    def __init__(self, document: Document, secret: bytes, base: "Sharing | None" = None) -> None:
        """With `base`, only the declarations that differ from it are built. The others are shared with it."""
        self.document = document
        self._secret = secret
        self.declarations: dict[str, Declaration] = {}
        self.peers_by_cell: dict[str, list[str]] = {}
        previous = Document(document.operator, {})
        if base is not None and base._secret == secret:
            previous = base.document
            self.declarations = base.declarations.copy()
            self.peers_by_cell = {name: peers.copy() for name, peers in base.peers_by_cell.items()}
        changed_constraints = _find_changed_names(previous.constraints, document.constraints)
        constraints: dict[str, list[tuple[str, Constraint]]] = {}
        for name in _find_changed_names(previous.cells, document.cells):
            before, after = (
                d.cells[name].shared_with if name in d.cells else () for d in (previous, document)
            )
            constraints.update((peer, []) for peer in sorted(set(before) ^ set(after)))
        for name in changed_constraints:
            if old := previous.constraints.get(name):
                constraints.setdefault(split_reference(old.cells[1])[0], [])
            if new := document.constraints.get(name):
                constraints.setdefault(split_reference(new.cells[1])[0], []).append((name, new))
        cells: dict[str, set[str]] = {peer: set() for peer in constraints}
        for name, cell in document.cells.items():
            for peer in cells.keys() & cell.shared_with:
                cells[peer].add(name)
        for peer, entries in constraints.items():
            if peer in self.declarations:
                kept = self.declarations[peer].constraints
                entries += [entry for entry in kept if entry[0] not in changed_constraints]
            names = cells[peer].union([constraint.cells[0] for _, constraint in entries])
            self._replace_declaration(peer, tuple(sorted(names)), tuple(sorted(entries)))

    def _replace_declaration(
        self, peer: str, cells: tuple[str, ...], constraints: tuple[tuple[str, Constraint], ...]
    ) -> None:
        old = self.declarations.pop(peer, None)
        for name in old.cells if old else ():
            self.peers_by_cell[name].remove(peer)
            if not self.peers_by_cell[name]:
                del self.peers_by_cell[name]
        for name in cells:
            self.peers_by_cell.setdefault(name, []).append(peer)
        if cells:
            self.declarations[peer] = Declaration(self._derive_nonce(peer), cells, constraints)

    def _derive_nonce(self, peer: str) -> bytes:
        return blake2b(peer.encode(), key=self._secret, digest_size=16).digest()

    def get_declaration(self, peer: str) -> Declaration:
        return self.declarations.get(peer) or Declaration(self._derive_nonce(peer), (), ())

    def find_changed_peers(self, other: "Sharing") -> list[str]:
        return list(_find_changed_names(other.declarations, self.declarations))
