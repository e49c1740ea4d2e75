"""Converts a store of format 1 (releases 0.1.0 and 0.2.0) or 2 (release 0.3.0) to the present one."""

from collections.abc import Iterable
from typing import Any

from msgspec import Struct, ValidationError
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.link.state import Link, LinkEnd, LinkState
from chanmesh.core.agent.storage.rows import FORMAT_VERSION, HEADER_KEY, Candidate, Header, LinkChange
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.io import StoreReader
from chanmesh.core.timeline import UNSATISFIABLE, VerdictTimeline
from chanmesh.core.transaction import Transaction
from chanmesh.migration.consent import add_implied_consent
from chanmesh.migration.formats import REMOVED_ATTEMPT_KINDS, read_format_version
from chanmesh.model.document import Document
from chanmesh.search.derivation import LOG_PREFIX, decode_derivation
from chanmesh.wire.control import NO_REVISION, Revision, Standing


class _RecoveryFields(Struct):
    is_rejoining: bool = False
    recorded: Revision = NO_REVISION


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


class _OwnEnd(Struct, array_like=True):
    own: LinkEnd


class _OldCandidate(Struct, array_like=True):
    attempt: Any
    order: Any
    revision: Revision
    values: dict[str, int]
    links: dict[str, _OldLink | None]


class ConvertedStore:
    """Reads `store` as it would be after its conversion, without writing to it."""

    def __init__(self, store: StoreReader) -> None:
        self._store = store
        self._rows = convert_store(store)

    def get(self, key: str) -> bytes | None:
        return self._rows[key] if key in self._rows else self._store.get(key)

    def scan(self, prefix: str) -> Iterable[tuple[str, bytes]]:
        return [(key, row) for key, data in self._store.scan(prefix) if (row := self._rows.get(key, data))]


def convert_store(store: StoreReader) -> dict[str, bytes | None]:
    """Return the writes that convert `store`, which must be committed together. None deletes a row.

    The rows of an open attempt are dropped, so its search starts again. Votes are kept, because an epoch that
    this agent has yet to apply may have committed one.

    A proof whose log this release cannot read is dropped too. The leader then finds it void, so its revision
    is tried and refuted again.
    """
    if (data := store.get(HEADER_KEY)) is None:
        return {}
    version = read_format_version(data, FORMAT_VERSION, "store")
    transaction = Transaction(store)
    outdated = _list_outdated_proofs(transaction) if version > 1 else []
    if version == FORMAT_VERSION:
        prefixes = [f"{table}/{name}" for table in ("attempt", "joined", "proof") for name in outdated]
        return {key: None for prefix in prefixes for key, _ in store.scan(prefix)}
    rows = _convert_format_1(transaction, data) if version == 1 else _convert_format_2(transaction, data)
    names = [key.removeprefix("proof/") for key, _ in store.scan("proof/")]
    proved = {name for name in names if name not in outdated and _is_log_readable(store, name)}
    for prefix in ("attempt/", "joined/", "proof/"):
        rows |= {key: None for key, _ in store.scan(prefix) if key.split("/")[1] not in proved}
    if store.get("timeline") is None and list(store.scan("history/")):
        applied_epoch = decode(data).get("applied_epoch", 0) if version > 1 else decode(data)[2]
        rows |= {"timeline": encode(_convert_verdicts(transaction, applied_epoch)), "verdicts": None}
    return rows


def _list_outdated_proofs(transaction: Transaction) -> list[str]:
    """Return the proofs that use earlier terms on a link with an end from before 0.6.0.

    Those terms may not bind once both ends are upgraded (`core/agent/link/binding.py`).
    """

    def is_outdated(core: UnsatCore, peer: str) -> bool:
        if all(each.bound == each.declared for each in core.constraints[peer]):
            return False
        link = transaction.load(f"link/{peer}", _OwnEnd)
        own = () if link is None or not link.own.values else link.own.declaration.superseded
        return own is None or core.declarations[peer].superseded is None

    proofs = transaction.load_all("proof/", tuple[Any, UnsatCore, Any])
    return [
        name for name, (_, core, _) in proofs if any(is_outdated(core, peer) for peer in core.constraints)
    ]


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


def _convert_header(header: Header, is_rejoining: bool, recorded: Revision) -> bytes:
    """A recovery that was running starts again. `recorded` is the revision that the registry had in force."""
    if is_rejoining or bool(header.in_force.number) != bool(header.state_epoch):
        header.standing = Standing.UNREPORTED
        header.state_epoch = (header.state_epoch or header.applied_epoch) if header.in_force.number else 0
        header.in_force = header.in_force if header.state_epoch else recorded
    return encode(replace(header, format_version=FORMAT_VERSION))


def _convert_format_2(transaction: Transaction, data: bytes) -> dict[str, bytes | None]:
    old = decode(data, type=_RecoveryFields)
    header = decode(data, type=Header)
    restored = [peer for peer, _ in transaction.load_all("consent/restored/", bool)]
    if (rejoin_epoch := transaction.load("consent/rejoin-epoch", int)) is not None:
        header.restored_consent, header.awaits_consent = tuple(restored), rejoin_epoch > 0
    rows: dict[str, bytes | None] = {HEADER_KEY: _convert_header(header, old.is_rejoining, old.recorded)}
    rows |= dict.fromkeys(["consent/rejoin-epoch", *(f"consent/restored/{peer}" for peer in restored)])
    for peer, (own, other, state, key) in transaction.load_all("link/", tuple[LinkEnd, LinkEnd, int, bytes]):
        if state:
            rows[f"link/{peer}"] = encode(Link(own, other, LinkState.UNVERIFIED, key))
    for name, (revision, values, links, _) in transaction.load_all("vote/", tuple[Any, Any, Any, Any]):
        changes = {peer: change and [*change[:3], change[4]] for peer, change in links.items()}
        rows[f"vote/{name}"] = encode((revision, values, changes))
    for name, (attempt, *_) in transaction.load_all("proof/", list[Any]):
        if attempt[2] in REMOVED_ATTEMPT_KINDS:
            rows[f"proof/{name}"] = rows[f"joined/{name}"] = None
    return rows


def _convert_format_1(transaction: Transaction, data: bytes) -> dict[str, bytes | None]:
    old = decode(data, type=_OldHeader)
    header = Header(
        FORMAT_VERSION,
        old.secret,
        old.cluster_id,
        old.applied_epoch,
        state_epoch=old.vote_epoch if old.solved.number else 0,
        in_force=old.solved,
        values=old.values,
        refuted=NO_REVISION if old.covered == old.solved else old.covered,
        lost_revision=old.lost_revision,
        replacement=old.replacement,
        has_implied_consent=True,
    )
    rows: dict[str, bytes | None] = {HEADER_KEY: _convert_header(header, old.is_rejoining, old.solved)}
    links = {peer: Link(each.own, each.peer) for peer, each in transaction.load_all("link/", _OldLink)}
    rows |= {f"link/{peer}": encode(link) for peer, link in links.items()}
    for name, candidate in transaction.load_all("vote/", _OldCandidate):
        rows[f"vote/{name}"] = encode(_convert_candidate(candidate))
    for name, document in transaction.load_all("document/", Document):
        peers = DeclarationIndex(document, header.secret).declarations
        ends = {peer: links[peer].peer.declaration if peer in links else None for peer in peers}
        rows[f"document/{name}"] = encode(add_implied_consent(document, ends))
    return rows


def _convert_candidate(old: _OldCandidate) -> Candidate:
    links = {
        peer: LinkChange(link.own, link.peer, True) if link else None for peer, link in old.links.items()
    }
    return (
        Candidate(old.revision, old.values, links)
        if old.revision.number
        else Candidate(old.revision, None, {})
    )
