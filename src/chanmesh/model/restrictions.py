"""What limits a revision's channels beyond its own document: the band plan, and the saved revision's locks.

A restricted document has the same cells and declarations, so no neighbour can tell it from the original. The
revision in force stays satisfied by its channels: it keeps a withdrawn channel that a cell holds, and gains
only locks on channels in force. The saved document never changes, so a later plan can restore a channel.
"""

from collections.abc import Callable, Container, Hashable, Mapping

from msgspec.structs import replace

from chanmesh.errors import ChanmeshError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.derived_dict import derive_dict
from chanmesh.model.document import Document
from chanmesh.model.rules import Forbidden, Rule

BAND_PLAN_RULE_PREFIX = "band plan for "
_NO_VALUES: Mapping[str, int] = {}


def find_held_locks(document: Document, values: Mapping[str, int]) -> dict[str, int]:
    """Return the locks of `document` that name their cell's channel in `values`."""
    cells = document.cells
    return {
        name: channel for name, channel in values.items() if name in cells and cells[name].locked == channel
    }


def may_state_lock(edit: Callable[[Document], Document], saved: Document) -> bool:
    """Return whether `edit` may state a lock, also one that `saved` already has."""
    unlocked = replace(saved, cells={name: replace(cell, locked=None) for name, cell in saved.cells.items()})
    try:
        return any(cell.locked is not None for cell in edit(unlocked).cells.values())
    except ChanmeshError:
        return True


def apply_band_plan(
    document: Document, plan: BandPlan | None, held: Mapping[str, int] = _NO_VALUES
) -> Document:
    """Return `document` with a rule against each cell's channels outside `plan`, other than that in `held`.

    An explanation names the rule, and a cell with no channel left is refuted like any other.
    """
    if plan is None:
        return document
    listed = set().union(*(cell.channels for cell in document.cells.values()))
    withdrawn = {channel for channel in listed if not plan.has_channel(channel)}
    rules: dict[str, Rule] = {}
    for name, cell in document.cells.items() if withdrawn else ():
        if channels := withdrawn.intersection(cell.channels) - {held.get(name)}:
            rule_name = BAND_PLAN_RULE_PREFIX + name
            while rule_name in document.rules or rule_name in rules:
                rule_name += "'"
            rules[rule_name] = Forbidden((name,), tuple((channel,) for channel in sorted(channels)))
    return replace(document, rules=derive_dict(document.rules, rules)) if rules else document


class Restrictions:
    """Restricts an operator's revisions. A result is the same object for as long as it stays equal."""

    __slots__ = ("_results", "plan", "plan_version")

    def __init__(self) -> None:
        self.plan: BandPlan | None = None
        self.plan_version = 0
        self._results: dict[Hashable, tuple[Document, object, Document]] = {}
        """By revision: the document, what restricts it, and the result."""

    def find_withdrawn(self, values: Mapping[str, int]) -> dict[str, int]:
        """Return the items of `values` that are outside the plan."""
        plan = self.plan
        return (
            {}
            if plan is None
            else {name: each for name, each in values.items() if not plan.has_channel(each)}
        )

    def restrict_document(
        self,
        revision: Hashable,
        document: Document,
        saved: Document,
        values: Mapping[str, int],
        kept_values: Mapping[str, int],
    ) -> Document:
        """Restrict `document`. `values` is empty unless `revision` is in force, or regains a lost state.

        A cell may stay on its channel in `kept_values` although the plan lacks it.
        """
        locks = {} if saved is document else find_held_locks(saved, values)
        cells = {
            name: replace(cell, locked=channel)
            for name, channel in locks.items()
            if (cell := document.cells.get(name)) is not None and cell.locked != channel
        }
        if self.plan is None and not cells:
            return document
        key = (self.plan, cells, held := self.find_withdrawn(kept_values))
        known = self._results.get(revision)
        if known is None or known[0] is not document or known[1] != key:
            locked = replace(document, cells=derive_dict(document.cells, cells)) if cells else document
            known = self._results[revision] = (document, key, apply_band_plan(locked, self.plan, held))
        return known[2]

    def retain_revisions(self, revisions: Container[Hashable]) -> None:
        self._results = {revision: row for revision, row in self._results.items() if revision in revisions}
