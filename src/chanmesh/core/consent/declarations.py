"""What a document discloses to each neighbour: its end of every link, apart from values."""

from collections.abc import Iterator, Mapping
from hashlib import blake2b
from itertools import chain

from chanmesh.core.consent.superseded import Entries, update_entries
from chanmesh.model.derived_dict import derive_dict, find_changed_names
from chanmesh.model.document import Document, split_reference
from chanmesh.model.rules import Constraint
from chanmesh.wire.declaration import SUSPENDED, Declaration, NamedConstraints

_Changes = dict[str, Constraint | None]
"""The new entry for each changed name, or None for a removed one."""


def derive_nonce(secret: bytes, peer: str) -> bytes:
    return blake2b(peer.encode(), key=secret, digest_size=16).digest()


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


def _group_toggled_cells(old: Document, new: Document) -> dict[str, list[str]]:
    """Return for each peer the cells on which it has standing consent in exactly one of the documents."""
    toggled: dict[str, list[str]] = {}
    for name in find_changed_names(old.cells, new.cells):
        before, after = (each.cells[name].shared_with if name in each.cells else () for each in (old, new))
        for peer in sorted(set(before).symmetric_difference(after)):
            toggled.setdefault(peer, []).append(name)
    return toggled


def _list_reobserved_cells(old: Document, new: Document) -> list[str]:
    """Return the cells of both documents that are observed in exactly one."""
    names = (
        name for name in find_changed_names(old.cells, new.cells) if name in old.cells and name in new.cells
    )
    return [
        name for name in names if (old.cells[name].observed is None) != (new.cells[name].observed is None)
    ]


class DeclarationIndex:
    """The declarations of one revision of a document."""

    def __init__(
        self,
        document: Document,
        secret: bytes,
        base: "DeclarationIndex | None" = None,
        suspended: tuple[str, ...] = (),
        superseded: dict[str, Entries] | None = None,
    ) -> None:
        """With `base`, only the declarations that differ from it are built. The others are shared with it."""
        self.document = document
        self._secret = secret
        self._suspended = suspended
        self.superseded = superseded = {} if superseded is None else superseded
        self.declarations: dict[str, Declaration] = {}
        """The declaration to each peer with which the document shares a cell. Each of them needs a link."""
        self.peers_by_cell: dict[str, list[str]] = {}
        self._refusals: dict[str, Declaration] = {}
        """The declarations that only decline. They need no link, but travel on one that the peer needs."""
        previous = Document(document.operator, {})
        edited = dict.fromkeys(superseded)
        if base is not None and base._secret == secret:
            previous, edited = base.document, find_changed_names(base.superseded, superseded)
            self.declarations, self._refusals = base.declarations, base._refusals
            self.peers_by_cell = base.peers_by_cell.copy()
        declared = _group_changes(previous.constraints, document.constraints, is_qualified=False)
        accepted = _group_changes(previous.accepted, document.accepted, is_qualified=True)
        declined = _group_changes(previous.declined, document.declined, is_qualified=True)
        toggled = _group_toggled_cells(previous, document)
        for name in _list_reobserved_cells(previous, document):
            edited = {**edited, **dict.fromkeys(self.peers_by_cell.get(name, ()))}
        linked: dict[str, Declaration | None] = {}
        refusals: dict[str, Declaration | None] = {}
        is_shared: dict[str, dict[str, bool]] = {}
        for peer in {**toggled, **declared, **accepted, **declined, **edited}:
            old = self.get_declaration(peer)
            cells = set(old.cells).difference(old.restricted).symmetric_difference(toggled.get(peer, ()))
            constraints = _apply_changes(old.constraints, declared.get(peer))
            consents = _apply_changes(old.accepted, accepted.get(peer))
            restricted = {entry.cells[0] for _, entry in constraints + consents} - cells
            shared = tuple(sorted(cells | restricted))
            new = Declaration(
                old.nonce,
                shared,
                constraints,
                tuple(sorted(restricted)),
                consents,
                _apply_changes(old.declined, declined.get(peer)),
                superseded.get(peer, ()) if constraints else (),
                tuple([cell for cell in shared if document.cells[cell].observed is not None]),
            )
            linked[peer] = new if new.cells else None
            if new.declined or old.declined:
                refusals[peer] = new if new.declined and not new.cells else None
            for cell in sorted(set(old.cells).symmetric_difference(new.cells)) if old.cells else new.cells:
                is_shared.setdefault(cell, {})[peer] = cell in new.cells
        for cell, changes in is_shared.items():
            merged = dict.fromkeys(self.peers_by_cell.pop(cell, ()), True) | changes
            if peers := [peer for peer in merged if merged[peer]]:
                self.peers_by_cell[cell] = peers
        self._refusals = derive_dict(self._refusals, refusals)
        self.declarations = derive_dict(self.declarations, linked)

    @property
    def has_current_channels(self) -> bool:
        """Whether every shared cell has a `current`. The leader is told this, so no private cell counts."""
        return all(self.document.cells[name].current is not None for name in self.peers_by_cell)

    def derive_index(self, document: Document) -> "DeclarationIndex":
        """Return the index that `document` would have as the next revision."""
        superseded = derive_dict(self.superseded, update_entries(self.superseded, self.document, document))
        return DeclarationIndex(document, self._secret, self, superseded=superseded)

    def get_declaration(self, peer: str) -> Declaration:
        if found := self.declarations.get(peer) or (peer not in self._suspended and self._refusals.get(peer)):
            return found
        restricted = SUSPENDED if peer in self._suspended else ()
        return Declaration(derive_nonce(self._secret, peer), (), (), restricted)

    @property
    def peer_count(self) -> int:
        return len(self.declarations) + len(self._refusals)

    def has_peer(self, peer: str) -> bool:
        """Return whether the document shares a cell with `peer`, or declines one of its constraints."""
        return peer in self.declarations or peer in self._refusals

    def iterate_peers(self) -> Iterator[str]:
        """Yield the peers for which `has_peer` is true."""
        return chain(self.declarations, self._refusals)

    def find_changed_peers(self, other: "DeclarationIndex") -> list[str]:
        """Return the peers for which `get_declaration` differs from that of `other`."""
        changed = find_changed_names(other.declarations, self.declarations)
        changed |= dict.fromkeys(sorted(set(other._suspended) ^ set(self._suspended)))
        return list(changed | find_changed_names(other._refusals, self._refusals))
