"""The effects of a write on consent, locks and shared cells. All but a `drop` need confirmation."""

from collections.abc import Collection, Container, Iterator

from chanmesh.core.consent.grants import Grant, GrantDiff, select_grants
from chanmesh.model.band_plan import BandPlan, describe_channel
from chanmesh.model.consent import ChangeKind, ConsentChange
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Document, split_reference
from chanmesh.model.entries import EntryKey
from chanmesh.model.terms import have_same_terms


def _describe_withdrawal(grant: Grant) -> str:
    if grant.name:
        return f"withdraws consent to constraint {grant.name!r} of {grant.peer} on {grant.cell!r}"
    return f"removes {grant.peer} from shared_with of {grant.cell!r}"


def depends_on_links(diff: GrantDiff) -> bool:
    """Return whether `diff` could unbind a neighbour's constraint, also one that the links lack."""
    return any(grant.kind in ("standing", "accepted") for grant in diff.dropped) or bool(
        diff.list_dropped_mirrors()
    )


def find_unbindings(
    diff: GrantDiff, strict_cells: Container[str], stale_peers: Container[str]
) -> Iterator[ConsentChange]:
    """Yield the neighbours' constraints that `diff` unbinds, and the withdrawals that may unbind others.

    Every withdrawal on `strict_cells` counts, even if no known constraint depends on it. `stale_peers` may
    have constraints that the links lack, so whatever could unbind one of those counts.
    """
    unbound = diff.list_unbound()
    superseded = {(grant.peer, grant.name) for grant in diff.added if grant.kind == "superseded"}
    for peer, cell, _, name, _ in unbound:
        suffix = " in favour of other terms" if (peer, name) in superseded else ""
        yield ConsentChange("unbind", f"unbinds constraint {name!r} of {peer} on {cell!r}{suffix}")
    reported = {grant.key for grant in unbound}
    for grant in diff.list_dropped_entries():
        if grant.key not in reported and (grant.cell in strict_cells or grant.peer in stale_peers):
            yield ConsentChange("unbind", _describe_withdrawal(grant))
    for peer, _, _, name, _ in diff.list_dropped_mirrors():
        if peer in stale_peers:
            message = f"may unbind a constraint of {peer} that mirrors {name!r}, which cannot be checked now"
            yield ConsentChange("unbind", message)


def find_dropped_decisions(saved: Document, new: Document, plan: BandPlan | None) -> Iterator[ConsentChange]:
    """Yield the locks and decisions on remaining cells that `saved` has and `new` lacks."""
    for name in sorted(find_changed_names(saved.cells, new.cells).keys() & saved.cells.keys()):
        locked = saved.cells[name].locked
        if locked is not None and name in new.cells and new.cells[name].locked != locked:
            yield ConsentChange(
                "drop", f"drops the lock of {name!r} on channel {describe_channel(locked, plan)}"
            )
    for noun, old_entries, new_entries in (
        ("acceptance", saved.accepted, new.accepted),
        ("refusal", saved.declined, new.declined),
    ):
        for key in sorted(find_changed_names(old_entries, new_entries).keys() & old_entries.keys()):
            entry = old_entries[key]
            is_kept = new.declined.get(key) == entry or have_same_terms(new.accepted.get(key), entry)
            is_kept |= key in new.accepted and key in new_entries
            if not is_kept and entry.cells[0] in new.cells:
                peer, name = split_reference(key)
                yield ConsentChange("drop", f"drops your {noun} of constraint {name!r} of {peer}")


def find_unprotected_starts(
    saved: Document, reverted: Document, first_keys: Container[EntryKey], new_cells: Container[str]
) -> Iterator[ConsentChange]:
    """Yield each of `new_cells` that `reverted` keeps without one of the entries `first_keys`.

    Such an entry was saved with the cell, which is in force without it. Only that entry stops its start.
    """
    for section, noun, entries in (
        ("rules", "rule", saved.rules),
        ("constraints", "constraint", saved.constraints),
        ("accepted", "acceptance of", saved.accepted),
    ):
        for name, entry in entries.items():
            for cell in entry.cells if f"{section}.{name}" in first_keys else ():
                if cell in reverted.cells and cell in new_cells:
                    yield ConsentChange("start", f"lets {cell!r} start without the held {noun} {name!r}")


def find_removed_cells(diff: GrantDiff, cells: Container[str], kind: ChangeKind) -> Iterator[ConsentChange]:
    """Yield a change of `kind` for each cell that the old side of `diff` shows, and that `cells` lacks."""
    peers_by_cell: dict[str, list[str]] = {}
    for grant in select_grants(diff.dropped, "shown"):
        if grant.cell not in cells:
            peers_by_cell.setdefault(grant.cell, []).append(grant.peer)
    for cell, peers in sorted(peers_by_cell.items()):
        others = f" and {len(peers) - 1} more" if len(peers) > 1 else ""
        yield ConsentChange(
            kind, f"removes cell {cell!r}, which is in force and shared with {peers[0]}{others}"
        )


def find_draft_changes(
    diff: GrantDiff, cells: Container[str], unanswered: Collection[str], is_exact: bool
) -> Iterator[ConsentChange]:
    """Yield every difference between a draft and the replacement with `cells`, and every doubt about it.

    The store that recorded the withdrawals is lost, so any added consent may be one that was withdrawn.
    With `is_exact`, the draft is that of the last saved revision. The neighbours in `unanswered` have not
    said what their links hold.
    """
    if not is_exact:
        message = "replaces lost revisions whose consent is not fully known, and may undo a later decision"
        yield ConsentChange("recovery", message)
    for peer in unanswered:
        yield ConsentChange("recovery", f"may change your consent to {peer}, who has not answered")
    yield from find_removed_cells(diff, cells, "unbind")
    yield from find_unbindings(diff, cells, ())
    old, new = (select_grants(each, "declared") for each in (diff.dropped, diff.added))
    edited = {(each.peer, each.name) for each in old} & {(each.peer, each.name) for each in new}
    for peer, cell, _, name, _ in old:
        if (peer, name) in edited:
            yield ConsentChange("unbind", f"changes the terms of your constraint {name!r} on {peer}")
        elif cell in cells:
            yield ConsentChange("unbind", f"removes your constraint {name!r} on {peer}")
    for peer, cell, kind, name, _ in select_grants(diff.added, "standing", "accepted", "declared"):
        if kind == "standing":
            effect = f"adds {peer} to shared_with of {cell!r}"
        elif kind == "accepted":
            effect = f"accepts constraint {name!r} of {peer} on {cell!r}"
        elif (peer, name) not in edited:
            effect = f"adds your constraint {name!r} on {peer}"
        else:
            continue
        yield ConsentChange("reshare", f"{effect}, which a lost revision may have withdrawn")


def find_inherited_acceptances(diff: GrantDiff) -> Iterator[ConsentChange]:
    """Yield the acceptances that a file without that section takes from a draft which may be outdated."""
    for peer, cell, _, name, _ in select_grants(diff.kept, "accepted"):
        message = f"keeps your acceptance of constraint {name!r} of {peer} on {cell!r}, which the file omits"
        yield ConsentChange("recovery", message)
