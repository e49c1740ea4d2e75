"""Describes the protections that are saved but not in force, and what is outside the band plan."""

from collections.abc import Iterable, Iterator

from chanmesh.core.agent import Agent
from chanmesh.core.consent.grants import GrantKey
from chanmesh.model.band_plan import BandPlan, describe_channel, find_violations
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import split_reference

MAX_LISTED_COUNT = 20
MAX_NAMED_ENTRY_COUNT = 5


def get_committed_values(core: Agent) -> dict[str, int]:
    return {} if core.in_force is None else core.in_force.assignment


def describe_withdrawals(withdrawals: Iterable[GrantKey]) -> Iterator[str]:
    for peer, cell, name in withdrawals:
        consent = f"consent to constraint {name!r} of {peer}" if name else f"standing consent to {peer}"
        yield f"Your {consent} on {cell!r} still holds, because its withdrawal is not in force."


def describe_pending_acceptances(core: Agent) -> Iterator[str]:
    """Yield a sentence for each acceptance that the saved document has, and the one in force lacks."""
    accepted = core.document.accepted
    for key in sorted(find_changed_names(core.document_in_force.accepted, accepted)) if core.in_force else ():
        if key in accepted:
            peer, name = split_reference(key)
            yield f"Your acceptance of constraint {name!r} of {peer} is not in force."


def describe_pending_locks(core: Agent, plan: BandPlan | None) -> Iterator[str]:
    """Yield a sentence for each saved lock on another channel than that in force."""
    values = get_committed_values(core)
    for name, cell in core.document.cells.items():
        if cell.locked is not None and values.get(name, cell.locked) != cell.locked:
            locked, actual = (describe_channel(channel, plan) for channel in (cell.locked, values[name]))
            yield f"The lock of {name!r} on channel {locked} is not in force: it is on {actual}."


def describe_violations(plan: BandPlan, core: Agent) -> Iterator[str]:
    """Yield a message for each channel in force that is outside `plan`, then one for all such entries."""
    for name, channel in get_committed_values(core).items():
        if not plan.has_channel(channel):
            is_locked = (cell := core.document.cells.get(name)) is not None and cell.locked == channel
            remedy = "Unlock it, so that it can move." if is_locked else "It moves once another channel fits."
            yield (
                f"{name!r} still has the target {channel} ({plan.format_channel(channel)}), which the band "
                f"plan has withdrawn. {remedy}"
            )
    if keys := [message.partition(": channel ")[0] for message in find_violations(plan, core.document)]:
        others = f" and {len(keys) - MAX_NAMED_ENTRY_COUNT} more" * (len(keys) > MAX_NAMED_ENTRY_COUNT)
        yield (
            "These saved entries list channels outside the band plan, which no cell moves onto: "
            f"{', '.join(keys[:MAX_NAMED_ENTRY_COUNT])}{others}."
        )
