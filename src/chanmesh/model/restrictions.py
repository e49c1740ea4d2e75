"""What limits a revision's channels beyond its own document: the band plan, and the saved revision's locks.

A restricted document has the same cells and declarations, so no neighbour can tell it from the original. The
revision in force stays satisfied by its channels: it keeps a withdrawn channel that a cell holds, and gains
only locks on channels in force. The saved document never changes, so a later plan can restore a channel.

Every revision keeps the withdrawn channel of an *immovable* cell: a private cell in force that the revision's
own lists and rules leave no channel of the plan. A refutation would report that channel to the coordinator.

An announced plan restricts a revision first, and lets each cell keep the channel that it is on. So every
state in force stays a solution, and the announcement starts no move.
"""

from collections.abc import Callable, Collection, Container, Hashable, Mapping, Sequence, Set

from msgspec.structs import replace

from chanmesh.errors import ChanmeshError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.derived_dict import derive_dict
from chanmesh.model.document import Document
from chanmesh.model.feasibility import Contradiction, find_start_values, solve_document
from chanmesh.model.observation import apply_observation, collect_observed
from chanmesh.model.plan_schedule import NO_SCHEDULE
from chanmesh.model.rules import Forbidden, Rule

BAND_PLAN_RULE_PREFIX = "band plan for "
ANNOUNCEMENT_RULE_PREFIX = "announced band plan for "
MAX_CACHED_DOCUMENT_COUNT = 8
"""More than the revisions that an agent uses at one time."""
_NO_VALUES: Mapping[str, int] = {}


def find_held_locks(document: Document, values: Mapping[str, int]) -> dict[str, int]:
    """Return the locks of `document` that name their cell's channel in `values`. `observed` is one too."""
    cells = document.cells
    return {
        name: channel
        for name, channel in values.items()
        if name in cells
        and channel == (cell.locked if (cell := cells[name]).observed is None else cell.observed)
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
    return (
        document
        if plan is None
        else _forbid_channels(document, plan.has_channel, held, BAND_PLAN_RULE_PREFIX)
    )


def _forbid_channels(
    document: Document,
    is_allowed: Callable[[int], bool],
    held: Mapping[str, int],
    prefix: str,
    cells: Container[str] | None = None,
) -> Document:
    listed = set().union(*(cell.channels for cell in document.cells.values()))
    withdrawn = {channel for channel in listed if not is_allowed(channel)}
    rules: dict[str, Rule] = {}
    for name, cell in document.cells.items() if withdrawn else ():
        channels = withdrawn.intersection(cell.channels) - {held.get(name)}
        if channels and (cells is None or name in cells):
            rule_name = prefix + name
            while rule_name in document.rules or rule_name in rules:
                rule_name += "'"
            rules[rule_name] = Forbidden((name,), tuple((channel,) for channel in sorted(channels)))
    return replace(document, rules=derive_dict(document.rules, rules)) if rules else document


def find_shared_cells(document: Document) -> set[str]:
    shared = {entry.cells[0] for each in (document.constraints, document.accepted) for entry in each.values()}
    return shared.union(name for name, cell in document.cells.items() if cell.shared_with)


def _find_outside_cells(document: Document, plan: BandPlan, values: Mapping[str, int]) -> dict[str, int]:
    """Return the items of `values` that `document` allows and `plan` lacks."""
    cells = document.cells
    return {
        name: channel
        for name, channel in values.items()
        if not plan.has_channel(channel) and name in cells and channel in cells[name].domain
    }


def _move_cells(
    document: Document,
    values: Mapping[str, int],
    domains: Mapping[str, Sequence[int]],
    moving: Collection[str],
) -> tuple[dict[str, int], dict[str, int] | None]:
    """Give the cells channels of `domains`, except for a minimal subset of `moving` that keeps its `values`.

    Return that subset with its channels, and the assignment if one is found. The subset is all of `moving`
    if `document` contradicts itself even then.
    """

    def solve_with(staying: Collection[str]) -> dict[str, int] | Contradiction | None:
        extended = {name: (*domains[name], values[name]) for name in staying}
        return solve_document(document, values, {**domains, **extended})

    staying = {name: values[name] for name in moving if not domains[name]}
    added: list[str] = []
    while isinstance(outcome := solve_with(staying), Contradiction):
        name = next((each for each in outcome.cells if each in moving and each not in staying), None)
        if name is None:
            return {each: values[each] for each in moving}, None
        staying[name] = values[name]
        added.append(name)
    for name in added[:-1]:  # The last one has ended a contradiction, so it is needed.
        if isinstance(smaller := solve_with(staying.keys() - {name}), dict):
            outcome = smaller
            del staying[name]
    return staying, outcome


def _restrict_domains(document: Document, plan: BandPlan) -> dict[str, Sequence[int]]:
    return {name: list(filter(plan.has_channel, cell.domain)) for name, cell in document.cells.items()}


def find_immovable_cells(document: Document, plan: BandPlan, values: Mapping[str, int]) -> dict[str, int]:
    """Return the private cells that `document` leaves no channel of `plan`, with their channels in `values`.

    The shared cells choose first, so that no private cell makes their moves unsatisfiable. An announcement
    adds only the cells whose private moves it prevents, so it starts and ends no move of a shared cell.
    """
    rules = {
        name: each for name, each in document.rules.items() if not name.startswith(ANNOUNCEMENT_RULE_PREFIX)
    }
    if len(rules) < len(document.rules):
        unannounced = replace(document, rules=rules)
        staying, remaining = (
            _find_outside_cells(document, plan, move_private_cells(each, plan, values))
            for each in (unannounced, document)
        )
        prevented = {name: channel for name, channel in remaining.items() if name not in staying}
        return find_immovable_cells(unannounced, plan, values) | prevented
    outside = _find_outside_cells(document, plan, values)
    if not (outside and (private := sorted(outside.keys() - find_shared_cells(document)))):
        return {}
    domains = _restrict_domains(document, plan)
    widened = {**domains, **{name: (*domains[name], outside[name]) for name in private}}
    staying, _ = _move_cells(document, values, widened, sorted(outside.keys() - private))
    domains |= {name: (*domains[name], channel) for name, channel in staying.items()}
    return _move_cells(document, values, domains, private)[0]


def move_private_cells(document: Document, plan: BandPlan, values: Mapping[str, int]) -> Mapping[str, int]:
    """Return the solution `values` with the moves into `plan` that change only private cells."""
    outside, shared = _find_outside_cells(document, plan, values), find_shared_cells(document)
    if not (private := sorted(outside.keys() - shared)):
        return values
    domains = _restrict_domains(document, plan) | {name: (values[name],) for name in shared if name in values}
    return _move_cells(document, values, domains, private)[1] or values


class Restrictions:
    """Restricts an operator's revisions. A result is the same object for as long as it stays equal."""

    __slots__ = ("_announced", "_immovable", "_observed", "_results", "plan", "plan_version", "schedule")

    def __init__(self) -> None:
        self.plan: BandPlan | None = None
        self.plan_version = 0
        self.schedule = NO_SCHEDULE
        self._observed: dict[Hashable, tuple[Document, Document]] = {}
        """By revision: the document, and the result of `apply_observation`."""
        self._announced: dict[Hashable, tuple[Document, object, Document]] = {}
        """Like `_results`, for `apply_announcement`."""
        self._results: dict[Hashable, tuple[Document, object, Document]] = {}
        """By revision: the document, what restricts it, and the result."""
        self._immovable: list[tuple[Document, object, dict[str, int]]] = []
        """The latest results of `find_immovable`, each after its document and what else it depends on."""

    def find_withdrawn(self, values: Mapping[str, int]) -> dict[str, int]:
        """Return the items of `values` that are outside the plan."""
        plan = self.plan
        return (
            {}
            if plan is None
            else {name: each for name, each in values.items() if not plan.has_channel(each)}
        )

    def apply_observation(self, revision: Hashable, document: Document) -> Document:
        """Return the cached result of `model.observation.apply_observation`."""
        if (known := self._observed.get(revision)) is None or known[0] is not document:
            known = self._observed[revision] = (document, apply_observation(document))
        return known[1]

    def apply_announcement(
        self, revision: Hashable, document: Document, values: Mapping[str, int], cells: Set[str] | None = None
    ) -> Document:
        """Return `document` with a rule against each cell's announced channels, other than the one it is on.

        That is its `observed`, its channel in `values`, or else its `current`. With `cells`, the channels
        of all others are unknown, so they may be on any. A `revision` of None is not cached.
        """
        if (announcement := self.schedule.announcement) is None:
            return document
        plan, announced = self.plan, announcement.plan

        def is_allowed(channel: int) -> bool:  # The rule of `apply_band_plan` covers those outside `plan`.
            return announced.has_channel(channel) or not (plan is None or plan.has_channel(channel))

        channels = {**find_start_values(document, values), **collect_observed(document)}.items()
        key = (
            self.plan_version,
            cells,
            held := {name: each for name, each in channels if not is_allowed(each)},
        )
        known = self._announced.get(revision)
        if known is None or known[0] is not document or known[1] != key:
            known = (
                document,
                key,
                _forbid_channels(document, is_allowed, held, ANNOUNCEMENT_RULE_PREFIX, cells),
            )
            if revision is not None:
                self._announced[revision] = known
        return known[2]

    def find_announced_contradiction(
        self, document: Document, values: Mapping[str, int]
    ) -> Contradiction | None:
        """Return the contradiction within `document` that exists only because of the announcement, if any."""
        if (restricted := self.apply_announcement(None, document, values)) is document:
            return None
        outcome = solve_document(apply_band_plan(restricted, self.plan, values), values)
        if not isinstance(outcome, Contradiction):
            return None
        has_other_cause = isinstance(
            solve_document(apply_band_plan(document, self.plan, values), values), Contradiction
        )
        return None if has_other_cause else outcome

    def find_immovable(self, document: Document, values: Mapping[str, int]) -> dict[str, int]:
        """Return the cached result of `find_immovable_cells` for the present plan."""
        if self.plan is None or not (outside := self.find_withdrawn(values)):
            return {}
        key = (self.plan, outside)
        for known_document, known_key, cells in self._immovable:
            if known_document is document and known_key == key:
                return cells
        cells = find_immovable_cells(document, self.plan, values)
        self._immovable = [(document, key, cells), *self._immovable][:MAX_CACHED_DOCUMENT_COUNT]
        return cells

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
        self._observed = {revision: row for revision, row in self._observed.items() if revision in revisions}
        self._announced = {
            revision: row for revision, row in self._announced.items() if revision in revisions
        }
