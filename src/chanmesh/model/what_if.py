"""The answer to a what-if, which says what saving a document would do, and the limit on answering others'."""

from collections.abc import Iterable
from math import ceil, inf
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

OUTDATED_REASON = "another change was saved during the search, or came into force"

BUDGET_WINDOW_S = 7 * 86_400.0
BUDGET_FRACTION = 0.25
MIN_ANSWER_COUNT = 8
_RENEWAL_INTERVAL_S = 3_600.0
"""A repeated channel renews its charge at most this often, because each renewal needs a sync."""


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
    """In the observation mode: the entries and constraints that would be in `Result.conflicts`."""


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
    """What one other operator's what-ifs have drawn from this agent in the last `BUDGET_WINDOW_S`.

    They may learn `BUDGET_FRACTION` of each cell's channels. An answer, such as a nogood, can also show that
    a channel is absent, so answers are limited alike. A refusal is an answer too, so the first one lasts
    until a charge expires.
    """

    started_at: float = 0.0
    """The time of the charges that `shown_at` and `answers` lack."""
    channels: dict[str, set[int]] = {}
    answer_count: int = 0
    is_exhausted: bool = False
    shown_at: dict[str, dict[int, float]] = {}
    """When each of `channels` was last charged, to within `_RENEWAL_INTERVAL_S`."""
    answers: list[tuple[float, int]] = []
    """(time, count) of the charges in `answer_count`."""

    def try_charge(
        self,
        document: Document,
        shared_cells: Iterable[str],
        shown: Iterable[tuple[str, int]],
        answer_count: int,
        now: float,
    ) -> bool:
        """Return whether the (cell, channel) pairs in `shown` and `answer_count` answers may be sent."""
        self._expire_charges(now - BUDGET_WINDOW_S)
        if self.is_exhausted:
            return False
        if answer_count:
            self.answer_count += answer_count
            self.answers.append((now, answer_count))
        limit = sum(_compute_channel_limit(document, cell) for cell in shared_cells)
        self.is_exhausted = self.answer_count > max(MIN_ANSWER_COUNT, limit)
        for cell, channel in shown:
            if not self.is_exhausted:
                self.channels.setdefault(cell, set()).add(channel)
                times = self.shown_at.setdefault(cell, {})
                if now >= times.get(channel, -inf) + _RENEWAL_INTERVAL_S:
                    times[channel] = now
                self.is_exhausted = len(self.channels[cell]) > _compute_channel_limit(document, cell)
        return not self.is_exhausted

    def _expire_charges(self, cutoff: float) -> None:
        """Remove the charges up to the time `cutoff`."""
        previous = (self.channels, self.answer_count)
        undated_count = self.answer_count - sum(count for _, count in self.answers)
        self.answers = [(time, count) for time, count in self.answers if time > cutoff]
        self.answer_count = sum(count for _, count in self.answers)
        self.answer_count += undated_count if self.started_at > cutoff else 0
        self.shown_at = {
            cell: kept
            for cell, channels in self.channels.items()
            if (
                kept := {
                    channel: time
                    for channel in sorted(channels)
                    if (time := self.shown_at.get(cell, {}).get(channel, self.started_at)) > cutoff
                }
            )
        }
        self.channels = {cell: set(times) for cell, times in self.shown_at.items()}
        self.is_exhausted &= (self.channels, self.answer_count) == previous


def _compute_channel_limit(document: Document, cell: str) -> int:
    return ceil(BUDGET_FRACTION * len(document.cells[cell].channels)) if cell in document.cells else 0
