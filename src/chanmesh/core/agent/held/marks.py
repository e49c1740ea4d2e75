"""A held cell follows the cooperative's mode, although its entry has the version of an earlier revision.

At the cut-over, such a cell stays observed only while a proof shows that its conflict has no solution.
"""

from collections.abc import Callable, Collection, Iterable

from msgspec.structs import replace

from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.guard import iterate_conflicts
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.variants import Variant
from chanmesh.model.entries import EntryKey, split_entry_key

Marks = dict[str, int | None]
CoreLister = Callable[[Marks], Iterable[UnsatCore]]
"""Returns the cores that hold on the variant with these marks."""


def find_new_marks(context: AgentContext, keys: Collection[EntryKey], list_cores: CoreLister) -> Marks:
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
    marks: Marks = dict.fromkeys(observed)
    # A cell that stays observed cannot move, so further proofs may hold.
    while marks and (kept := marks.keys() & _collect_conflicting_cells(committed, list_cores(marks))):
        marks = {name: None for name in marks if name not in kept}
    return marks


def _collect_conflicting_cells(committed: CommittedState, cores: Iterable[UnsatCore]) -> set[str]:
    """Return the cells of the conflicts in force that one of `cores` uses."""
    cells: set[str] = set()
    for core in cores:
        for key, conflict in committed.find_own_conflicts().items():
            section, name = split_entry_key(key)
            if name in getattr(core, section):
                cells |= conflict.channels.keys() & core.cells
        for peer in core.constraints.keys() & committed.conflicts:
            link, used = committed.links[peer], {(each.name, each.is_own) for each in core.constraints[peer]}
            conflicts = iterate_conflicts(link.own, link.peer)
            cells.update(each.own_cell for each in conflicts if (each.name, each.is_own) in used)
    return cells


def apply_marks(variant: Variant, marks: Marks) -> Variant:
    """`variant` must have its held entries from the revision in force."""
    if not marks:
        return variant
    cells = variant.versions.cells
    marked = {name: replace(cells[name], observed=channel) for name, channel in marks.items()}
    versions = replace(variant.versions, cells={**cells, **marked})
    return replace(variant, versions=versions, marks=variant.marks | marks)
