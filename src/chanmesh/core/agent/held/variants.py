"""Builds and stores variants (`storage.variants`).

A variant's number is a counter, which orders it after the variant in force, followed by a keyed checksum of
its held entries. Two copies of a store therefore give no number to different variants, and a copy that lacks
the variant in force can find it again.
"""

from collections.abc import Collection, Iterable, Mapping
from hashlib import blake2b
from itertools import chain, combinations, islice

from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.deferral import remove_peers
from chanmesh.core.agent.storage.superseded_log import apply_variant
from chanmesh.core.agent.storage.variants import Variant
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.superseded import Entries, get_entry_name, get_peer
from chanmesh.model.document import Document
from chanmesh.model.entries import EntryKey, iterate_changed_entries, replace_entries, split_entry_key
from chanmesh.wire.control import NO_REVISION, VARIANT_CHECKSUM_BIT_COUNT, Revision

MAX_UNUSED_COUNT = 8
"""The variants that stay stored although nothing uses them, so that a retry reuses their numbers."""
MAX_TRIED_SUBSET_COUNT = 1 << 14
"""For each stored revision. A wrong one of them matches the checksum with a probability of 2 ** -26."""
TRIAL_REVISION = Revision(variant=1)
"""The key under which `Restrictions` caches a variant that is not stored."""


def build_variant(
    context: AgentContext,
    revision: Revision,
    keys: Collection[EntryKey],
    source: Revision,
    kept_cells: Iterable[str] = (),
) -> Variant:
    """Return `revision` with the entries `keys` as `source` has them. Either may be a variant itself."""
    revisions, empty = context.revisions, Document(context.operator, {})
    base, source_variant = revisions.find_variant(revision), revisions.find_variant(source)
    document, source_document = revisions.find_document(revision), revisions.find_document(source)
    assert document is not None and source_document is not None
    numbers = source_variant.held if source_variant else {}
    held = (base.held if base else {}) | {key: numbers.get(key, source.number) for key in keys}
    marks = {name: each for name, each in (base.marks if base else {}).items() if f"cells.{name}" not in keys}
    marks |= {
        name: each
        for name, each in (source_variant.marks if source_variant else {}).items()
        if f"cells.{name}" in keys
    }
    own_terms, source_terms = map(context.committed.superseded.get_revision_entries, (revision, source))
    superseded = combine_superseded(keys, (document, source_document), own_terms, source_terms)
    return Variant(
        revision.number,
        dict(sorted(held.items())),
        replace_entries(base.versions if base else empty, keys, source_document),
        (base.superseded if base else {}) | superseded,
        tuple(sorted(kept_cells)),
        marks=marks,
    )


def combine_superseded(
    keys: Collection[EntryKey],
    documents: Iterable[Document],
    own_terms: Mapping[str, Entries],
    source_terms: Mapping[str, Entries],
) -> dict[str, Entries]:
    """Return `Variant.superseded` for the held `keys`. `documents` are the whole one and the source."""
    names = {name for section, name in map(split_entry_key, keys) if section == "constraints"}
    peers = {get_peer(each, name) for each in documents for name in names & each.constraints.keys()}
    return {
        peer: _combine_terms(own_terms.get(peer, ()), source_terms.get(peer, ()), names)
        for peer in sorted(peers)
    }


def _combine_terms(own: Entries, source: Entries, names: Collection[str]) -> Entries:
    """Return the earlier terms of one link: from `source` for the constraints `names`, else from `own`."""
    combined = [each for each in own if get_entry_name(each) not in names]
    combined += [each for each in source if get_entry_name(each) in names]
    return source if set(combined) == set(source) else tuple(combined)


def build_trial_index(context: AgentContext, revision: Revision, variant: Variant) -> DeclarationIndex:
    """Return the index that `variant` would have with the deferred members of `revision`. Store nothing."""
    committed, whole = context.committed, context.revisions.find_document(revision.whole)
    assert whole is not None
    document = variant.build_document(whole)
    document = remove_peers(document, revision.deferred) if revision.deferred else document
    document = committed.restrict_document(TRIAL_REVISION, document, variant)
    superseded = apply_variant(committed.superseded.get_entries(revision.number), variant)
    base = committed.get_index(revision.whole)
    return DeclarationIndex(document, committed.header.secret, base, revision.suspended, superseded)


def _hash_entries(held: Iterable[tuple[EntryKey, int]]) -> int:
    """The hash of a union of disjoint sets is the sum of their hashes."""
    return sum(int.from_bytes(blake2b(encode(each), digest_size=16).digest()) for each in held)


def _hash_marks(variant: Variant | None, keys: Collection[EntryKey]) -> int:
    """Return the hash of the marks that `variant` has on `keys`. A later variant inherits those."""
    marks = variant.marks.items() if variant else ()
    return _hash_entries(
        (name, -1 if each is None else each) for name, each in marks if f"cells.{name}" in keys
    )


def _compute_number(context: AgentContext, counter: int, entry_hash: int) -> int:
    key, data = context.committed.header.secret, f"{counter}/{entry_hash}".encode()
    checksum = blake2b(data, key=key, digest_size=VARIANT_CHECKSUM_BIT_COUNT // 8, person=b"variant").digest()
    return counter << VARIANT_CHECKSUM_BIT_COUNT | int.from_bytes(checksum)


def restore_variant(context: AgentContext, revision: Revision, recorded_channels: Mapping[str, int]) -> None:
    """Store the variant that `revision` names, if this store lacks it and it holds few pending saves.

    Call it while the store still has its earlier revision in force. The held entries have the versions of
    that revision, or of a later one that was pending when the store was copied.
    """
    revisions, first = context.revisions, context.committed.header.in_force.number
    if not revision.variant or revisions.find_variant(revision):
        return
    # Another copy of the store may have given the numbers after `revision` to other documents.
    stored = {
        each.number: each for each in revisions.list_stored() if first <= each.number <= revision.number
    }
    if stored.get(revision.number) != revision.whole:
        return
    if not revision.holds_entries:
        revisions.variants.put(revision.variant, build_variant(context, revision.whole, (), revision.whole))
        context.counters["restored_variant_count"] += 1
        return
    rows = revisions.variants.items()
    variants = [replace(stored[row.number], variant=key) for key, row in rows if row.number in stored]
    sources = [*variants, *(each for each in stored.values() if each != revision.whole)]
    for source in sources if first else [*sources, NO_REVISION]:
        if (keys := _find_held_keys(context, revision, source)) is not None:
            kept_cells = context.committed.restrictions.find_withdrawn(recorded_channels)
            variant = build_variant(context, revision.whole, keys, source, kept_cells)
            revisions.variants.put(revision.variant, variant)
            context.counters["restored_variant_count"] += 1
            return
    in_force = context.committed.header.in_force
    if in_force.whole == revision.whole and (keys := _find_deferred_keys(context, revision)):
        kept_cells = context.committed.restrictions.find_withdrawn(recorded_channels)
        variant = build_variant(context, in_force.completed, keys, NO_REVISION, kept_cells)
        revisions.variants.put(revision.variant, variant)
        context.counters["restored_variant_count"] += 1


def _find_deferred_keys(context: AgentContext, revision: Revision) -> list[EntryKey] | None:
    """Return the entries on this store's deferred links without which it has the checksum of `revision`."""
    revisions, in_force = context.revisions, context.committed.header.in_force
    linked, completed = map(revisions.find_document, (in_force, in_force.completed))
    if linked is None or completed is None:
        return None
    keys = (key for key in iterate_changed_entries(linked, completed) if not key.startswith("cells."))
    base = revisions.find_variant(in_force)
    hashes: dict[tuple[EntryKey, ...], int] = {(key,): _hash_entries([(key, 0)]) for key in keys}
    held = base.held if base else {}
    return _find_subset(
        context, revision.variant, hashes, _hash_entries(held.items()) + _hash_marks(base, held)
    )


def _find_subset(
    context: AgentContext, number: int, hashes: Mapping[tuple[EntryKey, ...], int], base_hash: int = 0
) -> list[EntryKey] | None:
    """Return the keys whose `hashes`, added to `base_hash`, give the checksum in the variant's `number`."""
    subsets = chain.from_iterable(combinations(hashes, size) for size in range(len(hashes) + 1))
    for units in islice(subsets, MAX_TRIED_SUBSET_COUNT):
        entry_hash = sum(map(hashes.__getitem__, units), base_hash)
        if _compute_number(context, number >> VARIANT_CHECKSUM_BIT_COUNT, entry_hash) == number:
            return [key for keys in units for key in keys]
    return None


def _find_held_keys(context: AgentContext, revision: Revision, source: Revision) -> list[EntryKey] | None:
    """Return the pending entries whose versions in `source` give the checksum of `revision.variant`."""
    base, earlier = context.revisions.find_document(source), context.revisions.find_variant(source)
    assert base is not None
    number, numbers = revision.variant, earlier.held if earlier else {}
    hashes = {
        unit.keys: _hash_entries((key, numbers.get(key, source.number)) for key in unit.keys)
        + _hash_marks(earlier, unit.keys)
        for unit in context.pending_saves.list_revision_units(base, revision.whole)
    }
    return _find_subset(context, number, hashes)


def store_variant(
    context: AgentContext, revision: Revision, variant: Variant, is_move: bool = False
) -> Revision:
    """Return the name of `variant`, with the deferred members of `revision`. Equal variants share one.

    With `is_move`, it is not the name in force, under which every cell may stay on a withdrawn channel.
    """
    rows, in_force = context.revisions.variants, context.committed.header.in_force
    first = in_force.variant if in_force.number == revision.number else 0
    if not (variant.is_partial or first):
        return replace(revision, variant=0)
    number = next((each for each, row in rows.items() if each >= first + is_move and row == variant), 0)
    if not number:
        counter = (max([first, *rows]) >> VARIANT_CHECKSUM_BIT_COUNT) + 1
        entry_hash = _hash_entries(variant.held.items()) + _hash_marks(variant, variant.held)
        number = counter << VARIANT_CHECKSUM_BIT_COUNT
        if variant.is_partial:
            number = _compute_number(context, counter, entry_hash)
        rows.put(number, variant)
    return replace(revision, variant=number)


def remove_unused_variants(context: AgentContext, used: Iterable[Revision]) -> None:
    committed, revisions = context.committed, context.revisions
    voted = (each.revision for each in committed.candidates.values())
    numbers = {each.variant for each in (committed.header.in_force, *voted, *used)}
    if removed := sorted(revisions.variants.keys() - numbers)[:-MAX_UNUSED_COUNT]:
        revisions.variants.remove(*removed)
        committed.prune_revisions(set(revisions.rows.documents))
