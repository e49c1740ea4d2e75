"""What a document discloses to each neighbour: its end of every link, apart from values."""

from collections.abc import Mapping
from hashlib import blake2b

from chanmesh.model.document import Document, find_changed_names, split_reference
from chanmesh.model.rules import Constraint
from chanmesh.protocol.declaration import Declaration, NamedConstraints

_Changes = dict[str, Constraint | None]
"""The new entry for each changed name, or None for a removed one."""


def _group_changes(
    old: Mapping[str, Constraint], new: Mapping[str, Constraint], is_qualified: bool
) -> dict[str, _Changes]:
    """Return the changes of one section by peer. With `is_qualified`, its keys are "peer/name"."""
    changes: dict[str, _Changes] = {}
    for key in find_changed_names(old, new):
        name = split_reference(key)[1] if is_qualified else key
        if (entry := old.get(key)) is not None:
            changes.setdefault(split_reference(entry.cells[1])[0], {})[name] = None
        if (entry := new.get(key)) is not None:
            changes.setdefault(split_reference(entry.cells[1])[0], {})[name] = entry
    return changes


def _apply_changes(entries: NamedConstraints, changes: _Changes | None) -> NamedConstraints:
    if changes is None:
        return entries
    merged = {**dict(entries), **changes}
    return tuple(sorted([(name, entry) for name, entry in merged.items() if entry is not None]))


class DeclarationIndex:
    """The declarations of one revision of a document."""

    __slots__ = ("_refusals", "_secret", "declarations", "document", "peers_by_cell")

    def __init__(self, document: Document, secret: bytes, base: "DeclarationIndex | None" = None) -> None:
        """With `base`, only the declarations that differ from it are built. The others are shared with it."""
        self.document = document
        self._secret = secret
        self.declarations: dict[str, Declaration] = {}
        """For the peers with which the document shares a cell. Each of them needs a link."""
        self.peers_by_cell: dict[str, list[str]] = {}
        self._refusals: dict[str, Declaration] = {}
        """The declarations that only decline. They need no link, but travel on one that the peer needs."""
        previous = Document(document.operator, {})
        if base is not None and base._secret == secret:
            previous = base.document
            self.declarations, self._refusals = base.declarations.copy(), base._refusals.copy()
            self.peers_by_cell = {name: peers.copy() for name, peers in base.peers_by_cell.items()}
        declared = _group_changes(previous.constraints, document.constraints, is_qualified=False)
        accepted = _group_changes(previous.accepted, document.accepted, is_qualified=True)
        declined = _group_changes(previous.declined, document.declined, is_qualified=True)
        standing: dict[str, set[str]] = {}
        for name in find_changed_names(previous.cells, document.cells):
            before, after = (
                d.cells[name].shared_with if name in d.cells else () for d in (previous, document)
            )
            standing.update((peer, set()) for peer in sorted(set(before) ^ set(after)))
        standing.update((peer, set()) for peer in (*declared, *accepted, *declined))
        for name, cell in document.cells.items():
            for peer in standing.keys() & cell.shared_with:
                standing[peer].add(name)
        for peer, cells in standing.items():
            old = self.get_declaration(peer)
            constraints = _apply_changes(old.constraints, declared.get(peer))
            consents = _apply_changes(old.accepted, accepted.get(peer))
            restricted = {entry.cells[0] for _, entry in constraints + consents} - cells
            declaration = Declaration(
                old.nonce,
                tuple(sorted(cells | restricted)),
                constraints,
                tuple(sorted(restricted)),
                consents,
                _apply_changes(old.declined, declined.get(peer)),
            )
            self._replace_declaration(peer, declaration)

    def _replace_declaration(self, peer: str, declaration: Declaration) -> None:
        self._refusals.pop(peer, None)
        old = self.declarations.pop(peer, None)
        for name in old.cells if old else ():
            self.peers_by_cell[name].remove(peer)
            if not self.peers_by_cell[name]:
                del self.peers_by_cell[name]
        for name in declaration.cells:
            self.peers_by_cell.setdefault(name, []).append(peer)
        if declaration.cells:
            self.declarations[peer] = declaration
        elif declaration.declined:
            self._refusals[peer] = declaration

    def get_declaration(self, peer: str) -> Declaration:
        if found := self.declarations.get(peer) or self._refusals.get(peer):
            return found
        return Declaration(blake2b(peer.encode(), key=self._secret, digest_size=16).digest(), (), ())

    def find_changed_peers(self, other: "DeclarationIndex") -> list[str]:
        """Return the peers for which `get_declaration` differs from that of `other`."""
        changed = find_changed_names(other.declarations, self.declarations)
        return list(changed | find_changed_names(other._refusals, self._refusals))
