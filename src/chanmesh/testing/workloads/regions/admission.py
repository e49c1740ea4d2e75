"""Grows a metro or a port. A transmitter is admitted if a bounded retuning makes room for it."""

from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Hashable, Iterable, Sequence
from random import Random
from typing import Generic, NamedTuple, Protocol, TypeVar

from pysat.solvers import Solver

from chanmesh.testing.workloads.regions.region import Hub, Region

CONFLICT_LIMIT = 200
WINDOW, REJECTION_COUNT = 60, 36
"""An area is dense once `REJECTION_COUNT` of the last `WINDOW` candidates were rejected."""
UNPLANNED_COUNT = 5
"""The on-air plan precedes this many admissions that needed a retuning."""
HUB_SHARES = (0.06, 0.04, 0.02)
"""The fraction of each region's cells, sites or links that each of the largest hubs owns."""

Rows = Sequence[tuple[int, int]]


class Candidate(Protocol):
    @property
    def domain(self) -> Sequence[int]: ...

    @property
    def mast(self) -> Hashable: ...


CandidateT = TypeVar("CandidateT", bound=Candidate)


class Plans(NamedTuple):
    """The channel of each admitted transmitter, by its index."""

    earlier: list[int]
    """A solution before the last admissions, which it omits."""
    final: list[int]


class AreaModel(ABC, Generic[CandidateT]):
    regions_per_full_town: int
    """A country has this many times as many of these areas as it would have full towns."""

    def __init__(self, random: Random) -> None:
        self.random = random

    @abstractmethod
    def draw_candidate(self) -> CandidateT: ...

    @abstractmethod
    def list_forbidden_rows(self, first: CandidateT, second: CandidateT) -> Rows:
        """Return the pairs of channels of `first` and `second` that interfere."""

    def list_forbidden_sets(self) -> Iterable[Sequence[int]]:
        """Return the sets of channels that no mast may use together."""
        return ()

    @abstractmethod
    def build_region(self, admitted: Sequence[CandidateT], plans: Plans) -> Region: ...

    def draw_hub(self) -> Hub | None:
        ranks = [*range(len(HUB_SHARES)), None]
        (rank,) = self.random.choices(ranks, [*HUB_SHARES, 1 - sum(HUB_SHARES)])
        return None if rank is None else Hub(rank)


class _Admission(Generic[CandidateT]):
    """The admitted transmitters, their clauses and one solution."""

    def __init__(self, model: AreaModel[CandidateT]) -> None:
        self._model = model
        self._solver = Solver(name="cadical195")
        self._variable_count = 0
        self._variables: list[dict[int, int]] = []
        self._forbidden_sets = [frozenset(each) for each in model.list_forbidden_sets()]
        self._usage: dict[Hashable, dict[int, int]] = {}
        self.admitted: list[CandidateT] = []
        self.channels: list[int] = []
        self.earlier_plans: deque[list[int]] = deque(maxlen=UNPLANNED_COUNT)
        """The solutions before the last retunings."""

    def try_candidate(self) -> bool:
        model, solver = self._model, self._solver
        candidate = model.draw_candidate()
        tables = [model.list_forbidden_rows(candidate, other) for other in self.admitted]
        # The order is random so that solutions do not favour low channels.
        domain = model.random.sample(candidate.domain, len(candidate.domain))
        variables, selector = {channel: self._add_variable() for channel in domain}, self._add_variable()
        solver.add_clause([-selector, *variables.values()])
        for others, rows in zip(self._variables, tables, strict=True):
            for own, other in rows:
                solver.add_clause([-variables[own], -others[other]])
        for channel, variable in self._get_usage(candidate.mast).items():
            if channel in variables:
                solver.add_clause([-variables[channel], variable])
        blocked = self._find_blocked_channels(candidate, tables)
        if free_channels := [channel for channel in domain if channel not in blocked]:
            self.channels.append(free_channels[0])
        elif channels := self._find_retuning(variables, selector):
            self.earlier_plans.append(self.channels)
            self.channels = channels
        else:
            solver.append_formula([[-variable] for variable in (selector, *variables.values())])
            return False
        solver.add_clause([selector])
        self._variables.append(variables)
        self.admitted.append(candidate)
        return True

    def _find_blocked_channels(self, candidate: CandidateT, tables: Sequence[Rows]) -> set[int]:
        pairs = zip(self.admitted, self.channels, strict=True)
        used = {channel for other, channel in pairs if other.mast == candidate.mast}
        missing_sets = (each - used for each in self._forbidden_sets)
        return {min(missing) for missing in missing_sets if len(missing) == 1} | {
            own
            for rows, channel in zip(tables, self.channels, strict=True)
            for own, other in rows
            if other == channel
        }

    def _find_retuning(self, variables: dict[int, int], selector: int) -> list[int] | None:
        """Return a solution that includes the candidate with `variables`, or None."""
        self._solver.set_phases(
            [
                variable if channel == current else -variable
                for columns, current in zip(self._variables, self.channels, strict=True)
                for channel, variable in columns.items()
            ]
        )
        self._solver.conf_budget(CONFLICT_LIMIT)
        if not self._solver.solve_limited(assumptions=[selector]):
            return None
        literals = self._solver.get_model()
        return [
            next(channel for channel, variable in columns.items() if literals[variable - 1] > 0)
            for columns in (*self._variables, variables)
        ]

    def _get_usage(self, mast: Hashable) -> dict[int, int]:
        """Return, for each channel of a forbidden set, a variable that is true if `mast` uses it."""
        if mast not in self._usage:
            channels = sorted(frozenset().union(*self._forbidden_sets))
            usage = self._usage[mast] = {channel: self._add_variable() for channel in channels}
            self._solver.append_formula([[-usage[each] for each in row] for row in self._forbidden_sets])
        return self._usage[mast]

    def _add_variable(self) -> int:
        self._variable_count += 1
        return self._variable_count


def grow_region(model_type: type[AreaModel[CandidateT]], random: Random) -> Region:
    """Admit transmitters until the area is dense. The region's `channels` omit the last of them."""
    model = model_type(random)
    admission = _Admission(model)
    outcomes: deque[bool] = deque(maxlen=WINDOW)
    while outcomes.count(False) < REJECTION_COUNT:
        outcomes.append(admission.try_candidate())
    earlier = admission.earlier_plans[0] if admission.earlier_plans else admission.channels
    return model.build_region(admission.admitted, Plans(earlier, admission.channels))
