"""A member's shared record: its state in force as the neighbours see it, sealed under the recovery key.

The *head* has the revision and the channels of the shared cells. The *pages* have the declarations of the
whole revision, also those to deferred members. Nothing in either is private to the member.

Peers are assigned to pages by linear hashing, so a vote rewrites only the pages of the declarations that it
changes, and two more when the number of pages changes.
"""

import zlib
from collections.abc import Iterable, Mapping
from hashlib import blake2b

from msgspec import Struct
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from chanmesh.core.consent.declarations import DeclarationIndex, derive_nonce
from chanmesh.core.sealing import open_content, seal_content
from chanmesh.errors import PeerProtocolError
from chanmesh.model.document import Document
from chanmesh.wire.control import MAX_RECORD_PAGE_BYTES, MAX_RECORD_PAGE_COUNT, Revision, SealedRecord
from chanmesh.wire.declaration import SUSPENDED, Declaration

PAGE_PEER_COUNT = 64
"""The average number of declarations in a page."""
_HEAD_CONTEXT = "head"
_NO_NONCE = bytes(16)
"""Pages omit the nonces, which the recovery key determines and which do not compress."""


def _derive_record_key(recovery_key: bytes) -> bytes:
    return blake2b(key=recovery_key, digest_size=32, person=b"record").digest()


def _count_pages(index: DeclarationIndex) -> int:
    return min(index.peer_count // PAGE_PEER_COUNT + 1, MAX_RECORD_PAGE_COUNT)


def find_page(peer: str, page_count: int) -> int:
    """Return the index of the page that has the declaration to `peer`."""
    modulus = 1 << (page_count - 1).bit_length()
    page = zlib.crc32(peer.encode()) % modulus
    return page if page < page_count else page - modulus // 2


class RecordedState(Struct, frozen=True):
    """The content of a shared record."""

    revision: Revision
    channels: dict[str, int]
    """The channels of the cells that the whole revision shares."""
    declarations: dict[str, Declaration]
    """The declarations of the whole revision by peer, including those that only decline."""
    page_count: int
    omitted_pages: frozenset[int]

    def has_peer(self, peer: str) -> bool:
        """Return whether the record shows the declaration to `peer`, or that there is none."""
        return find_page(peer, self.page_count) not in self.omitted_pages

    def get_declaration(self, peer: str, recovery_key: bytes) -> Declaration:
        """Return the declaration in force, which has no cell if the revision defers `peer`."""
        whole = self.declarations.get(peer)
        if whole is not None and peer not in self.revision.deferred:
            return whole
        nonce = derive_nonce(recovery_key, peer)
        if peer in self.revision.suspended:
            return Declaration(nonce, (), (), SUSPENDED)
        return Declaration(nonce, (), (), declined=whole.declined if whole else ())


class RecordedIndex(DeclarationIndex):
    """The declarations in force that a record shows. Its document is empty."""

    def __init__(self, operator: str, recorded: RecordedState, recovery_key: bytes) -> None:
        super().__init__(Document(operator, {}), recovery_key)
        self.recorded = recorded

    def get_declaration(self, peer: str) -> Declaration:
        return self.recorded.get_declaration(peer, self._secret)


def open_record(sealed: SealedRecord, recovery_key: bytes) -> RecordedState | None:
    """Return None unless `sealed` was sealed under `recovery_key`."""
    key, declarations, omitted_pages = _derive_record_key(recovery_key), {}, set()
    try:
        head = open_content(key, _HEAD_CONTEXT, sealed.head, tuple[bytes, Revision, dict[str, int], int])
    except PeerProtocolError:
        return None
    _, revision, channels, page_count = head
    for page in range(page_count):
        try:
            _, data = open_content(key, page, sealed.pages.get(page, b""), tuple[bytes, bytes])
        except PeerProtocolError:
            omitted_pages.add(page)
            continue
        for peer, declaration in decode(zlib.decompress(data), type=dict[str, Declaration]).items():
            declarations[peer] = replace(declaration, nonce=derive_nonce(recovery_key, peer))
    return RecordedState(revision, channels, declarations, page_count, frozenset(omitted_pages))


class RecordSealer:
    """Seals the rows of successive states. Each row has the state's stamp, so equal rows look different."""

    __slots__ = ("_compressed", "_indexed", "_key", "_page_peers")

    def __init__(self, recovery_key: bytes) -> None:
        self._key = _derive_record_key(recovery_key)
        self._indexed: DeclarationIndex | None = None
        self._page_peers: list[set[str]] = []
        """For each page: a superset of its peers in `_indexed`."""
        self._compressed: dict[int, bytes] = {}
        """The changed pages of `_indexed` in the last vote. Its attempt may vote again."""

    def seal_record(
        self,
        stamp: bytes,
        revision: Revision,
        index: DeclarationIndex,
        values: Mapping[str, int],
        base: tuple[Revision, DeclarationIndex] | None = None,
    ) -> SealedRecord:
        """Return the rows for `revision`, whose whole declarations `index` has.

        With `base`, which is the registry's state in the same form, return only the pages that differ.
        """
        channels = {cell: values[cell] for cell in sorted(index.peers_by_cell)}
        page_count = _count_pages(index)
        head = seal_content(self._key, _HEAD_CONTEXT, (stamp, revision, channels, page_count))
        changed = range(page_count) if base is None else _find_changed_pages(revision, index, *base)
        if changed and index is not self._indexed:
            self._index_peers(index, page_count)
        pages = {page: self._seal_page(stamp, page, index) for page in sorted(changed)}
        if base is None or page_count == 1:
            self._compressed = {}
        return SealedRecord(head, page_count, pages)

    def _index_peers(self, index: DeclarationIndex, page_count: int) -> None:
        peers: Iterable[str]
        if self._indexed is None or len(self._page_peers) != page_count:
            self._page_peers, peers = [set() for _ in range(page_count)], index.iterate_peers()
        else:
            peers = index.find_changed_peers(self._indexed)
        for peer in peers:
            self._page_peers[find_page(peer, page_count)].add(peer)
        self._indexed, self._compressed = index, {}

    def _seal_page(self, stamp: bytes, page: int, index: DeclarationIndex) -> bytes:
        if page not in self._compressed:
            peers = self._page_peers[page] = set(filter(index.has_peer, self._page_peers[page]))
            ends = {peer: replace(index.get_declaration(peer), nonce=_NO_NONCE) for peer in sorted(peers)}
            self._compressed[page] = zlib.compress(encode(ends), 1)
        sealed = seal_content(self._key, page, (stamp, self._compressed[page]))
        return sealed if len(sealed) <= MAX_RECORD_PAGE_BYTES else b""


def _find_changed_pages(
    revision: Revision, index: DeclarationIndex, base_revision: Revision, base: DeclarationIndex
) -> set[int]:
    old_count, page_count = _count_pages(base), _count_pages(index)
    # The declaration to a deferred member may have regained its earlier terms since it was recorded.
    peers = {*index.find_changed_peers(base), *set(base_revision.deferred).difference(revision.deferred)}
    pages = set(range(old_count, page_count))
    if old_count != page_count:
        peers.update(
            peer for peer in base.iterate_peers() if find_page(peer, old_count) != find_page(peer, page_count)
        )
    pages.update(find_page(peer, count) for peer in peers for count in (old_count, page_count))
    return {page for page in pages if page < page_count}
