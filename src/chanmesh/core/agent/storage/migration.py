"""Converts a store of format 1 (releases 0.1.0 and 0.2.0) to format 2."""

from collections.abc import Iterable, Mapping
from typing import Any

from msgspec import Struct
from msgspec.msgpack import decode, encode

from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.agent.link.state import Link, LinkEnd, LinkState
from chanmesh.core.agent.link.upgrade import add_implied_consent
from chanmesh.core.agent.storage.rows import FORMAT_VERSION, HEADER_KEY, Candidate, Header, LinkChange
from chanmesh.core.agent.storage.transaction import Transaction
from chanmesh.core.io import StoreReader
from chanmesh.errors import ChanmeshError
from chanmesh.model.document import Document
from chanmesh.protocol.control import NO_REVISION, Revision

_DROPPED_PREFIXES = ("attempt/", "joined/")


class _OldHeader(Struct, array_like=True):
    secret: bytes
    cluster_id: int
    applied_epoch: int
    vote_epoch: int
    vote_id: bytes
    solved: Revision
    covered: Revision
    values: dict[str, int]
    is_rejoining: bool
    lost_revision: int
    replacement: int


class _OldLink(Struct, array_like=True):
    epoch: int
    own: LinkEnd
    peer: LinkEnd


class _OldCandidate(Struct, array_like=True):
    attempt: Any
    order: Any
    revision: Revision
    values: dict[str, int]
    links: dict[str, _OldLink | None]


class _ConvertedStore:
    """Shows the converted rows before they are written."""

    def __init__(self, store: StoreReader, rows: Mapping[str, bytes]) -> None:
        self._store = store
        self._rows = rows

    def get(self, key: str) -> bytes | None:
        return self._rows.get(key) or self._store.get(key)

    def scan(self, prefix: str) -> Iterable[tuple[str, bytes]]:
        rows = () if prefix.startswith(_DROPPED_PREFIXES) else self._store.scan(prefix)
        return [(key, self._rows.get(key, data)) for key, data in rows]


def migrate_store(transaction: Transaction) -> StoreReader:
    """Add any conversion to `transaction`, and return a reader of the store as it will then be.

    The rows of an open attempt or a refutation are dropped: the search starts again. Votes are kept, because
    an epoch that this agent has yet to apply may have committed one.
    """
    store = transaction.store
    if (data := store.get(HEADER_KEY)) is None:
        return store
    if isinstance(fields := decode(data), dict):
        if (version := fields["format_version"]) > FORMAT_VERSION:
            raise ChanmeshError(f"the store has format {version}; this release reads up to {FORMAT_VERSION}")
        return store
    header = _convert_header(decode(data, type=_OldHeader))
    state = LinkState.VERIFIED if header.state_epoch else LinkState.REMEMBERED
    links = {peer: Link(old.own, old.peer, state) for peer, old in transaction.load_all("link/", _OldLink)}
    rows = {HEADER_KEY: encode(header)} | {f"link/{peer}": encode(link) for peer, link in links.items()}
    for name, candidate in transaction.load_all("vote/", _OldCandidate):
        rows[f"vote/{name}"] = encode(_convert_candidate(candidate))
    for name, document in transaction.load_all("document/", Document):
        peers = DeclarationIndex(document, header.secret).declarations
        ends = {peer: links[peer].peer.declaration if peer in links else None for peer in peers}
        rows[f"document/{name}"] = encode(add_implied_consent(document, ends))
    for prefix in _DROPPED_PREFIXES:
        transaction.delete_prefix(prefix)
    for key, row in rows.items():
        transaction.put_bytes(key, row)
    return _ConvertedStore(store, rows)


def _convert_header(old: _OldHeader) -> Header:
    return Header(
        FORMAT_VERSION,
        old.secret,
        old.cluster_id,
        old.applied_epoch,
        state_epoch=old.vote_epoch if old.solved.number else 0,
        in_force=old.solved,
        values=old.values,
        refuted=NO_REVISION if old.covered == old.solved else old.covered,
        recorded=old.solved,
        is_rejoining=old.is_rejoining,
        lost_revision=old.lost_revision,
        replacement=old.replacement,
        has_implied_consent=True,
    )


def _convert_candidate(old: _OldCandidate) -> Candidate:
    links = {
        peer: LinkChange(link.own, link.peer, True) if link else None for peer, link in old.links.items()
    }
    return (
        Candidate(old.revision, old.values, links)
        if old.revision.number
        else Candidate(old.revision, None, {})
    )
