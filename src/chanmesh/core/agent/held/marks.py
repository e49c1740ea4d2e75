"""A held cell follows the cooperative's mode, although its entry has the version of an earlier revision.

At the cut-over, such a cell stays observed only while a proof shows that its conflict has no solution.
"""

from collections.abc import Callable, Collection, Iterable

from msgspec.structs import replace

from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.guard import iterate_conflicts
from chanmesh.core.agent.storage.variants import Variant
from chanmesh.model.entries import EntryKey, split_entry_key

CoreLister = Callable[[], Iterable[UnsatCore]]


def find_new_marks(
    context: AgentContext, keys: Collection[EntryKey], list_cores: CoreLister
) -> dict[str, int | None]:
    """Return the `observed` that each held cell among `keys` needs, where the one in force differs."""
    committed, saved = context.committed, context.revisions.saved_document.cells
    cells, values = committed.index.document.cells, committed.header.values
    names = [name for section, name in map(split_entry_key, keys) if section == "cells" and name in cells]
    if not committed.is_in_force:
        return {}
    if context.observation.is_observing:
        positions = context.observation.collect_positions()
        new = {name for name, position in positions.items() if position.is_new}
        return {
            name: values[name]
            for name in names
            if cells[name].observed is None
            and (saved[name].observed is not None if name in saved else name not in new)
        }
    if not (observed := [name for name in names if cells[name].observed is not None]):
        return {}
    links = (committed.links[peer] for peer in committed.conflicts)
    linked = {each.own_cell for link in links for each in iterate_conflicts(link.own, link.peer)}
    own = {name for each in committed.find_own_conflicts().values() for name in each.channels}
    kept = {
        name
        for core in list_cores()
        for name in core.cells
        if name in own or (name in linked and core.constraints)
    }
    return dict.fromkeys(name for name in observed if name not in kept)


def apply_marks(context: AgentContext, variant: Variant, list_cores: CoreLister) -> Variant:
    """`variant` must have its held entries from the revision in force."""
    if not (marks := find_new_marks(context, variant.held, list_cores)):
        return variant
    cells = variant.versions.cells
    marked = {name: replace(cells[name], observed=channel) for name, channel in marks.items()}
    versions = replace(variant.versions, cells={**cells, **marked})
    return replace(variant, versions=versions, marks=variant.marks | marks)
