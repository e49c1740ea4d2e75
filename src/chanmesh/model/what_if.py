"""The answer to a what-if, which says what saving a document would do, and the limit on answering others'."""

from collections.abc import Iterable
from math import ceil
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.model.consent import ConsentChange
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation

WhatIfStatus = Literal["fits", "fits_alone", "retunes_neighbours", "unchecked", "unsatisfiable", "undecided"]
"""`fits_alone`: the rules have a solution, and the neighbours' channels are unknown before the first save.

`unchecked`: the solution that was found leaves out the constraints in `WhatIfResult.unbound`.
"""

BUDGET_WINDOW_S = 7 * 86_400.0
BUDGET_FRACTION = 0.25
MIN_ANSWER_COUNT = 8


class NeighbourRequest(Struct, frozen=True):
    """What a document asks of one neighbour, beyond the revision in force."""

    constraints: tuple[str, ...]
    """The new or edited own constraints."""
    cells: tuple[str, ...]
    """The own cells whose channels the neighbour would newly see."""


class WhatIfResult(Struct, frozen=True, omit_defaults=True):
    status: WhatIfStatus
    assignment: dict[str, int] | None = None
    """Unless `unsatisfiable` or `undecided`: the own channels in the solution that was found."""
    retuned: dict[str, tuple[int, int]] = {}
    """Cell to (channel in force, new channel), for the own cells that would move."""
    retuned_neighbour_count: int = 0
    """With `retunes_neighbours` or `unchecked`: how many other operators would retune."""
    explanation: Explanation | None = None
    """With `unsatisfiable`, or a `reason` of `describe_swap`: this operator's part in the contradiction."""
    unbound: tuple[str, ...] = ()
    """The own constraints that the answer leaves out, because consent to them is missing or unknown."""
    reason: str = ""
    """With `undecided`: the cause, as a sentence without a full stop."""
    is_local: bool = False
    """The agent answered alone and sent nothing."""
    consent_changes: tuple[ConsentChange, ...] = ()
    """The effects on consent that a save would have to confirm."""
    disclosures: tuple[str, ...] = ()
    """With a local `undecided`: what asking would show beyond the saved document, so needs confirmation.

    Each is a clause that continues "asking shows ...".
    """
    declarers: dict[str, tuple[str, ...]] = {}
    """In a local answer: own cell to the neighbours whose constraints its channel violates.

    They move first if they can, and the cell then stays.
    """
    requests: dict[str, NeighbourRequest] = {}
    released_neighbours: tuple[str, ...] = ()
    """The neighbours in a refuted or blocked change that a save can release, and that may retune cells."""
    held: tuple[str, ...] = ()
    """The entries of earlier saves that would stay held. The answer has them as they are in force."""
    conflicts: tuple[str, ...] = ()
    """In a local answer in the observation mode: the constraints that would be in `Result.conflicts`."""


def mark_unchecked(result: WhatIfResult) -> WhatIfResult:
    """Return the answer for the operator. A solution without some constraints may not fit once they bind."""
    return replace(result, status="unchecked") if result.assignment is not None and result.unbound else result


def describe_swap(operators: Iterable[str]) -> str:
    return (
        f"it conflicts with what is in force, but the saved change of {', '.join(operators)} "
        "may end that conflict, as in a swap. If you save it, both changes are searched together"
    )


class NeighbourWhatIf(Struct, frozen=True):
    """A what-if of another operator that reached this agent."""

    operator: str
    time: float | None
    """Seconds since 1970."""


class WhatIfBudget(Struct, array_like=True):
    """What one other operator's what-ifs have drawn from this agent since `started_at`.

    They may see `BUDGET_FRACTION` of each cell's channels. An answer, such as a nogood, tests about one
    channel, so answers are limited alike. A refusal is an answer too, so the first one lasts for the window.
    """

    started_at: float = 0.0
    channels: dict[str, set[int]] = {}
    answer_count: int = 0
    is_exhausted: bool = False

    def try_charge(
        self,
        document: Document,
        shared_cells: Iterable[str],
        shown: Iterable[tuple[str, int]],
        answer_count: int,
        now: float,
    ) -> bool:
        """Return whether the (cell, channel) pairs in `shown` and `answer_count` answers may be sent."""
        if now >= self.started_at + BUDGET_WINDOW_S:
            self.started_at, self.channels, self.answer_count, self.is_exhausted = now, {}, 0, False
        limits = {name: ceil(BUDGET_FRACTION * len(document.cells[name].channels)) for name in shared_cells}
        self.answer_count += answer_count
        self.is_exhausted |= self.answer_count > max(MIN_ANSWER_COUNT, sum(limits.values()))
        for cell, channel in shown:
            if not self.is_exhausted:
                self.channels.setdefault(cell, set()).add(channel)
                self.is_exhausted = len(self.channels[cell]) > limits.get(cell, 0)
        return not self.is_exhausted
