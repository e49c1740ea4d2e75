"""Converts a store of format 1 (releases 0.1.0 and 0.2.0), 2 (0.3.0) or 3 (0.4.0 to 0.6.0) to format 4.

Each step converts to the next format, and reads the writes of the previous steps.
"""

from collections.abc import Iterable
from typing import Any

from msgspec import Struct, ValidationError
from msgspec.msgpack import decode, encode

from chanmesh.core.agent.link.state import Link, LinkEnd, LinkState
from chanmesh.core.agent.storage.rows import FORMAT_VERSION, HEADER_KEY
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.io import StoreReader
from chanmesh.core.timeline import UNSATISFIABLE, VerdictTimeline
from chanmesh.core.transaction import Transaction
from chanmesh.migration.consent import add_implied_consent
from chanmesh.migration.formats import REMOVED_ATTEMPT_KINDS, read_format_version
from chanmesh.migration.store_format_3 import UNREPORTED, convert_format_3, list_outdated_proofs
from chanmesh.model.document import Document
from chanmesh.search.derivation import LOG_PREFIX, decode_derivation
from chanmesh.wire.control import NO_REVISION, Revision

_Writes = dict[str, bytes | None]


class _Format1Header(Struct, array_like=True):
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


class _Format1Link(Struct, array_like=True):
    epoch: int
    own: LinkEnd
    peer: LinkEnd


class _Format1Candidate(Struct, array_like=True):
    attempt: Any
    order: Any
    revision: Revision
    values: dict[str, int]
    links: dict[str, _Format1Link | None]


class _OverlaidStore:
    """Reads `store` as it would be after `writes`."""

    def __init__(self, store: StoreReader, writes: _Writes) -> None:
        self._store = store
        self._writes = writes

    def get(self, key: str) -> bytes | None:
        return self._writes[key] if key in self._writes else self._store.get(key)

    def scan(self, prefix: str) -> Iterable[tuple[str, bytes]]:
        written = {key: row for key, row in self._writes.items() if key.startswith(prefix)}
        rows = dict(self._store.scan(prefix)) | written
        return sorted((key, row) for key, row in rows.items() if row is not None)


class ConvertedStore(_OverlaidStore):
    """Reads `store` as it would be after its conversion, without writing to it."""

    def __init__(self, store: StoreReader) -> None:
        super().__init__(store, convert_store(store))


def convert_store(store: StoreReader) -> _Writes:
    """Return the writes that convert `store`, which must be committed together. None deletes a row.

    The rows of an open attempt are dropped, so its search starts again. Votes are kept, because an epoch that
    this agent has yet to apply may have committed one.

    A proof whose log this release cannot read is dropped too. The leader then finds it void, so its revision
    is tried and refuted again.
    """
    if (data := store.get(HEADER_KEY)) is None:
        return {}
    if (version := read_format_version(data, FORMAT_VERSION, "store")) == FORMAT_VERSION:
        return {}
    writes: _Writes = {}
    converted = _OverlaidStore(store, writes)
    if version < 3:
        writes |= (_convert_format_1 if version == 1 else _convert_format_2)(Transaction(store), data)
        if store.get("timeline") is None and list(store.scan("history/")):
            applied_epoch = decode(data).get("applied_epoch", 0) if version > 1 else decode(data)[2]
            writes |= {
                "timeline": encode(_convert_verdicts(Transaction(store), applied_epoch)),
                "verdicts": None,
            }
    names = {key.removeprefix("proof/") for key, _ in converted.scan("proof/")} if version > 1 else set()
    names.difference_update(list_outdated_proofs(Transaction(converted)) if names else ())
    proved = {name for name in names if _is_log_readable(store, name)}
    for prefix in ("attempt/", "joined/", "proof/"):
        writes |= {key: None for key, _ in store.scan(prefix) if _get_attempt_name(key) not in proved}
    return writes | convert_format_3(Transaction(converted))


def _get_attempt_name(key: str) -> str:
    """The prefix of a rejoined attempt's rows ends with a dot and its generation."""
    return key.split("/")[1].partition(".")[0]


def _convert_verdicts(transaction: Transaction, applied_epoch: int) -> list[tuple[int, int]]:
    """Format 1 stored the first known epoch and the unsatisfiable ranges, if there were any."""
    first_epoch, ranges = transaction.load("verdicts", tuple[int, list[tuple[int, int]]]) or (0, [])
    timeline = VerdictTimeline([(first_epoch, 0)])
    for first, last in ranges:
        if last >= first_epoch:
            timeline.set_verdict(max(first, first_epoch), UNSATISFIABLE)
            if last < applied_epoch:  # Otherwise only the registry knows where the range ends.
                timeline.set_verdict(last + 1, 0)
    return timeline.changes


def _is_log_readable(store: StoreReader, attempt_name: str) -> bool:
    try:
        for _, row in store.scan(f"attempt/{attempt_name}/{LOG_PREFIX}"):
            decode_derivation(row)
    except ValidationError:
        return False
    return True


def _encode_header(header: dict[str, Any], is_rejoining: bool, recorded: Any) -> bytes:
    """A recovery that was running starts again. `recorded` is the revision that the registry had in force."""
    has_revision = bool(decode(encode(header.get("in_force", ())), type=Revision).number)
    if is_rejoining or has_revision != bool(header.get("state_epoch")):
        state_epoch = (header.get("state_epoch") or header.get("applied_epoch", 0)) if has_revision else 0
        header = header | {"standing": UNREPORTED, "state_epoch": state_epoch}
        header["in_force"] = header["in_force"] if state_epoch else recorded
    return encode(header)


def _convert_format_2(transaction: Transaction, data: bytes) -> _Writes:
    header = decode(data)
    header["awaits_consent"] = bool(transaction.load("consent/rejoin-epoch", int))
    header["may_hold_consent"] = True
    is_rejoining, recorded = header.get("is_rejoining", False), header.get("recorded", NO_REVISION)
    rows: _Writes = {HEADER_KEY: _encode_header(header, is_rejoining, recorded)}
    for peer, (own, other, state, _) in transaction.load_all("link/", tuple[LinkEnd, LinkEnd, int, bytes]):
        if state:
            rows[f"link/{peer}"] = encode(Link(own, other, LinkState.UNVERIFIED))
    for name, (attempt, *_) in transaction.load_all("proof/", list[Any]):
        if attempt[2] in REMOVED_ATTEMPT_KINDS:
            rows[f"proof/{name}"] = rows[f"joined/{name}"] = None
    return rows


def _convert_format_1(transaction: Transaction, data: bytes) -> _Writes:
    old = decode(data, type=_Format1Header)
    header = {
        "secret": old.secret,
        "cluster_id": old.cluster_id,
        "applied_epoch": old.applied_epoch,
        "state_epoch": old.vote_epoch if old.solved.number else 0,
        "in_force": old.solved,
        "values": old.values,
        "refuted": NO_REVISION if old.covered == old.solved else old.covered,
        "lost_revision": old.lost_revision,
        "has_implied_consent": True,
    }
    rows: _Writes = {HEADER_KEY: _encode_header(header, old.is_rejoining, old.solved)}
    links = {peer: Link(each.own, each.peer) for peer, each in transaction.load_all("link/", _Format1Link)}
    rows |= {f"link/{peer}": encode(link) for peer, link in links.items()}
    for name, vote in transaction.load_all("vote/", _Format1Candidate):
        changes = {peer: link and (link.own, link.peer, True) for peer, link in vote.links.items()}
        content = (vote.values, changes) if vote.revision.number else (None, {})
        rows[f"vote/{name}"] = encode((vote.revision, *content))
    for name, document in transaction.load_all("document/", Document):
        peers = DeclarationIndex(document, old.secret).declarations
        ends = {peer: links[peer].peer.declaration if peer in links else None for peer in peers}
        rows[f"document/{name}"] = encode(add_implied_consent(document, ends))
    return rows
