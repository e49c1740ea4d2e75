"""Names the protections that a write drops, and those that are saved but not in force."""

import asyncio
import contextlib
from collections.abc import Iterator, Mapping

from chanmesh.agent.consent import find_withdrawn, find_withdrawn_from_copies
from chanmesh.core.agent import Agent
from chanmesh.core.agent.lost_entries import find_omissions
from chanmesh.model.band_plan import BandPlan, find_violations
from chanmesh.model.consent import ConsentChange
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Document, split_reference
from chanmesh.model.terms import have_same_terms

COPY_TIMEOUT_S = 5.0
COPY_POLL_INTERVAL_S = 0.1


def _format_peers(peers: list[str]) -> str:
    return min(peers) + (f" and {len(peers) - 1} more" if len(peers) > 1 else "")


def _awaits_copy(core: Agent) -> bool:
    presence = core.get_status().neighbours
    return any(presence.get(peer) in ("online", "unknown") for peer in core.list_uncopied_peers())


async def wait_for_copies(core: Agent) -> None:
    """Wait until the online neighbours have told an agent that lost its state which cells it shares."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(COPY_TIMEOUT_S):
            while not core.is_ready or _awaits_copy(core):
                await asyncio.sleep(COPY_POLL_INTERVAL_S)


def find_dropped(saved: Document, new: Document) -> Iterator[ConsentChange]:
    """Yield the locks and decisions on remaining cells that `saved` has and `new` lacks."""
    for name in sorted(find_changed_names(saved.cells, new.cells).keys() & saved.cells.keys()):
        locked = saved.cells[name].locked
        if locked is not None and name in new.cells and new.cells[name].locked != locked:
            yield ConsentChange("drop", f"drops the lock of {name!r} on channel {locked}")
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


def find_removed_cells(new: Document, core: Agent, unknown_to: Document | None) -> Iterator[ConsentChange]:
    """Yield each cell that has a channel on a link, and that `new` lacks.

    `unknown_to` is the saved document of a store that lost later revisions. Its operator may not know of a
    cell that it lacks too, so that removal needs confirmation.
    """
    peers_by_cell: dict[str, list[str]] = {}
    for peer, end in (
        {peer: link.own.declaration for peer, link in core.links.items()} | core.copied_ends
    ).items():
        for cell in end.cells:
            if cell not in new.cells:
                peers_by_cell.setdefault(cell, []).append(peer)
    for cell, peers in sorted(peers_by_cell.items()):
        yield ConsentChange(
            "drop" if unknown_to is None or cell in unknown_to.cells else "unbind",
            f"removes cell {cell!r}, which is in force and shared with {_format_peers(peers)}",
        )
    if unknown_to is not None and (peers := core.list_uncopied_peers()):
        message = f"may remove a cell that is shared with {_format_peers(peers)}, who cannot be asked now"
        yield ConsentChange("drop", message)


def find_lost_entries(new: Document, core: Agent, keeps_consent: bool) -> Iterator[ConsentChange]:
    """Yield the consent and constraints on remaining cells that the copies have and `new` lacks."""
    index = core.declarations.derive_index(new)
    for peer, end in sorted(core.copied_ends.items()):
        own = index.get_declaration(peer)
        yield from find_omissions(core.get_copy(peer), peer, own, new.cells, end.cells, keeps_consent)


def find_pending_withdrawals(core: Agent) -> list[tuple[str, str, str]]:
    """Return (peer, cell, name) of each consent in force that the saved document withdraws.

    A vote that the leader may have committed counts as in force. Consent on a removed cell counts too,
    because the cell stays on the air until its removal is in force.
    """
    saved, documents = core.document, (core.document_in_force, *core.list_voted_documents())
    grants = {
        grant for each in documents for grant in find_withdrawn(core.declarations, each, saved, core.links)
    }
    if core.in_force is None and core.state_epoch and core.get_status().lost_revisions is None:
        grants.update(find_withdrawn_from_copies(core.declarations, core.copied_links))
    return sorted(grants.union(core.lost_state_withdrawals))


def describe_withdrawals(core: Agent) -> Iterator[str]:
    for peer, cell, name in find_pending_withdrawals(core):
        consent = f"consent to constraint {name!r} of {peer}" if name else f"standing consent to {peer}"
        yield f"Your {consent} on {cell!r} still holds, because its withdrawal is not in force."


def describe_pending_acceptances(core: Agent) -> Iterator[str]:
    """Yield a sentence for each acceptance that the saved document has, and the one in force lacks."""
    accepted = core.document.accepted
    for key in sorted(find_changed_names(core.document_in_force.accepted, accepted)) if core.in_force else ():
        if key in accepted:
            peer, name = split_reference(key)
            yield f"Your acceptance of constraint {name!r} of {peer} is not in force."


def describe_pending_locks(saved: Document, values: Mapping[str, int]) -> Iterator[str]:
    """Yield a sentence for each lock of `saved` on another channel than that in force, in `values`."""
    for name, cell in saved.cells.items():
        if cell.locked is not None and values.get(name, cell.locked) != cell.locked:
            yield f"The lock of {name!r} on channel {cell.locked} is not in force: it is on {values[name]}."


def describe_violations(plan: BandPlan, saved: Document, values: Mapping[str, int]) -> Iterator[str]:
    """Yield a message for each channel in force, then each saved entry, that is outside `plan`."""
    for name, channel in values.items():
        if not plan.has_channel(channel):
            yield (
                f"{name!r} still transmits on channel {channel} ({plan.format_channel(channel)}), which the "
                "band plan has withdrawn. It moves once the saved revision is solved."
            )
    yield from find_violations(plan, saved)
