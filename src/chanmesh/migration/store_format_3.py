"""Converts a store of format 3, which inferred a lost state from the neighbours' copies, to format 4.

The stored revisions and votes count as issued, and the applied epoch as the last adoption. An unfinished
recovery that relied on the copies cannot be continued, so its member is frozen.
"""

from typing import Any

from msgspec import Raw, Struct
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.editing import EFFECTS_PREFIX
from chanmesh.core.agent.held.units import WHOLE_REVISION_KEY
from chanmesh.core.agent.link.sealing import Exclusion
from chanmesh.core.agent.link.state import Link, LinkEnd, LinkState
from chanmesh.core.agent.storage.revisions import IDENTIFIER_PREFIX, RevisionLog
from chanmesh.core.agent.storage.rows import (
    FORMAT_VERSION,
    HEADER_KEY,
    LINK_PREFIX,
    LISTING_KEY,
    VOTE_PREFIX,
    Candidate,
    Gap,
    Header,
    LinkChange,
    Listing,
)
from chanmesh.core.agent.storage.superseded_log import SupersededLog
from chanmesh.core.consent.superseded import Entries, list_end_entries
from chanmesh.core.consent.withdrawal_log import WITHDRAWAL_PREFIX
from chanmesh.core.recovery.stamps import StampLog
from chanmesh.core.recovery.states import STATE_KEY, Suspect
from chanmesh.core.transaction import Transaction
from chanmesh.migration.converting_agent import CONVERSION_KEY, Conversion
from chanmesh.migration.declarations import (
    convert_declaration,
    convert_end,
    has_outdated_mark,
    read_entries,
    remove_marks,
)
from chanmesh.migration.formats import convert_attempt_id
from chanmesh.migration.history import convert_history
from chanmesh.migration.returned_consent import await_consent
from chanmesh.wire.control import NO_REVISION, Revision

_CURRENT, UNREPORTED, _LOST = range(3)
"""The values of the header's field `standing`."""
_PENDING_COPY_CHECKS = (1, 2)
"""The values of its field `copy_check` for a backup, and for a replacement without a confirmation."""
_DROPPED_PREFIXES = (
    *("consent/rejoin-epoch", "consent/restored/"),
    *("decision/", "earlier_end/", "held_end/", "lacks_ancestry", "last_replacement"),
    *("lost_state_neighbours", "metadata/", "outdated_copy/", "removed_channel/", "restored_state"),
    *("skipped_after/", "unbound_peer/", "unconfirmed_key/", "uncopied/", "unlinked/", "unlisted/"),
    *("unshared_peer/", "unverified_removal/", "upgrade_key_delivery"),
)


class _Format3Header(Struct):
    secret: bytes
    cluster_id: int = 0
    applied_epoch: int = 0
    state_epoch: int = 0
    in_force: Revision = NO_REVISION
    values: dict[str, int] = {}
    refuted: Revision = NO_REVISION
    standing: int = _CURRENT
    held_epoch: int = 0
    unconfirmed: tuple[str, ...] = ()
    lost_revision: int = 0
    has_implied_consent: bool = False
    may_hold_consent: bool = False
    awaits_consent: bool = False
    restored_consent: tuple[str, ...] | None = None
    copy_check: int = 0
    is_removed: bool = False


class _Format3Link(Struct, array_like=True):
    own: LinkEnd
    peer: LinkEnd
    state: int = 0
    recovery_key: bytes = b""
    peer_epoch: int = 0


class _Format3Candidate(Struct, array_like=True):
    revision: Revision
    values: dict[str, int] | None
    links: dict[str, LinkChange | None]


def list_outdated_proofs(transaction: Transaction) -> list[str]:
    """Return the proofs that use earlier terms on a link with an end from before 0.6.0.

    Those terms may not bind once both ends list their earlier terms.
    """

    def is_outdated(core: UnsatCore, peer: str) -> bool:
        if all(each.bound == each.declared for each in core.constraints[peer]):
            return False
        link = transaction.load(LINK_PREFIX + peer, _Format3Link)
        own = () if link is None or not link.own.values else read_entries(link.own.declaration)
        return own is None or read_entries(core.declarations[peer]) is None

    proofs = transaction.load_all("proof/", tuple[Any, UnsatCore, Any])
    return [
        name for name, (_, core, _) in proofs if any(is_outdated(core, peer) for peer in core.constraints)
    ]


def convert_format_3(transaction: Transaction) -> dict[str, bytes | None]:
    old = transaction.load(HEADER_KEY, _Format3Header)
    assert old is not None
    old_links = dict(transaction.load_all(LINK_PREFIX, _Format3Link))
    links = {peer: _convert_link(link) for peer, link in old_links.items()}
    for peer, link in links.items():
        transaction.put(LINK_PREFIX + peer, link)
    _convert_earlier_terms(transaction, old, old_links, links)
    _convert_votes(transaction, old_links)
    _convert_proofs(transaction, links)
    _convert_write_records(transaction)
    convert_history(transaction)
    stamps = [stamp for _, stamp in transaction.load_all(IDENTIFIER_PREFIX, bytes)]
    stamps += [bytes.fromhex(key.removeprefix(VOTE_PREFIX)) for key, _ in transaction.store.scan(VOTE_PREFIX)]
    StampLog(transaction, bytes).adopt_stamps(old.applied_epoch, *stamps)
    _convert_header(transaction, old, old_links)
    for prefix in _DROPPED_PREFIXES:
        for key, _ in transaction.store.scan(prefix):
            transaction.delete(key)
    return transaction.take_writes()


def _convert_link(old: _Format3Link) -> Link:
    is_outdated = any(has_outdated_mark(read_entries(end.declaration)) for end in (old.own, old.peer))
    state = LinkState.UNVERIFIED if old.state or is_outdated else LinkState.VERIFIED
    return Link(convert_end(old.own, old.peer), convert_end(old.peer, old.own), state, b"", old.peer_epoch)


def _convert_header(transaction: Transaction, old: _Format3Header, links: dict[str, _Format3Link]) -> None:
    has_unverified_links = old.standing != _CURRENT or any(link.state for link in links.values())
    has_pending_check = has_unverified_links and (
        old.awaits_consent or old.copy_check in _PENDING_COPY_CHECKS
    )
    has_outdated_end = any(has_outdated_mark(read_entries(link.own.declaration)) for link in links.values())
    lacks_revision = bool(old.lost_revision) or has_outdated_end
    lacks_revision |= has_pending_check and bool(old.state_epoch or old.in_force.number or links)
    lacks_state = old.standing == _LOST or (
        old.standing == UNREPORTED and old.in_force.number and not old.state_epoch
    )
    gap = None
    if lacks_revision or old.standing != _CURRENT:
        held_epoch = old.applied_epoch if old.standing == _CURRENT else old.held_epoch
        gap = Gap(b"converted", held_epoch, has_missed_entries=True)
    if lacks_revision or lacks_state:
        transaction.put(STATE_KEY, (Suspect(lacks_revision=lacks_revision),))
    elif old.awaits_consent:
        restored = (peer for peer, _ in transaction.load_all("consent/restored/", bool))
        reset_epoch = transaction.load("consent/rejoin-epoch", int) or 0
        await_consent(transaction, reset_epoch, (*links, *restored, *(old.restored_consent or ())))
    if old.refuted.number:  # Its other entries must not come into force and retune cells at the upgrade.
        transaction.put(WHOLE_REVISION_KEY, old.refuted.number)
    if old.unconfirmed:
        transaction.put(LISTING_KEY, Listing(deferrers=old.unconfirmed))
    state = (old.cluster_id, old.applied_epoch, old.state_epoch, old.in_force, old.values)
    header = Header(
        FORMAT_VERSION, old.secret, *state, refuted=old.refuted, gap=gap, is_removed=old.is_removed
    )
    transaction.put(HEADER_KEY, header)
    transaction.put(CONVERSION_KEY, Conversion(old.has_implied_consent, old.may_hold_consent))


def _convert_earlier_terms(
    transaction: Transaction,
    header: _Format3Header,
    old_links: dict[str, _Format3Link],
    links: dict[str, Link],
) -> None:
    """The revisions from the one in force on continue the terms of the ends that had no list."""
    superseded = SupersededLog(transaction, RevisionLog("", transaction), links)
    for peer, link in old_links.items():
        if link.own.declaration.constraints and read_entries(link.own.declaration) is None:
            superseded.adopt_entries(
                peer, list_end_entries(links[peer].own.declaration), header.in_force.number
            )
    for peer, _ in transaction.load_all("superseded/", Raw):
        row = transaction.load(f"superseded/{peer}", dict[int, Entries]) or {}
        transaction.put(
            f"superseded/{peer}", {number: remove_marks(entries) for number, entries in row.items()}
        )


def _convert_votes(transaction: Transaction, links: dict[str, _Format3Link]) -> None:
    for name, vote in transaction.load_all(VOTE_PREFIX, _Format3Candidate):
        changes = dict(vote.links)
        for peer, change in vote.links.items():
            if change is not None:
                other = change.peer or (links[peer].peer if peer in links else None)
                peer_end = None if change.peer is None else convert_end(change.peer, change.own)
                changes[peer] = LinkChange(convert_end(change.own, other), peer_end, change.needs_peer)
        transaction.put(VOTE_PREFIX + name, Candidate(vote.revision, vote.values, changes))


def _convert_proofs(transaction: Transaction, links: dict[str, Link]) -> None:
    for name, (attempt, core, nogood_id) in transaction.load_all("proof/", tuple[list[Any], UnsatCore, Any]):
        core.declarations = {peer: convert_declaration(end, None) for peer, end in core.declarations.items()}
        transaction.put(f"proof/{name}", (convert_attempt_id(attempt), core, nogood_id))
    for name, (attempt, revision) in transaction.load_all("joined/", tuple[list[Any], Revision]):
        transaction.put(f"joined/{name}", (convert_attempt_id(attempt), revision))
    for peer, old in transaction.load_all("exclusion/", Exclusion):
        own = links[peer].own.declaration if peer in links else None
        refuted, in_force = (each and convert_declaration(each, own) for each in (old.refuted, old.in_force))
        transaction.put(f"exclusion/{peer}", replace(old, refuted=refuted, in_force=in_force))


def _convert_write_records(transaction: Transaction) -> None:
    withdrawals: dict[str, list[tuple[str, str]]] = {}
    data = transaction.load("metadata/withdrawals", bytes) or encode([])
    for peer, cell, name in sorted(decode(data, type=list[tuple[str, str, str]])):
        withdrawals.setdefault(peer, []).append((cell, name))
    for peer, row in withdrawals.items():
        transaction.put(WITHDRAWAL_PREFIX + peer, row)
    for number, effects in transaction.load_all("metadata/changes/", bytes):
        transaction.put(EFFECTS_PREFIX + number, Raw(effects))
