"""The answer to a what-if: what saving a document would do."""

from typing import Literal

from msgspec import Struct

from chanmesh.model.consent import ConsentChange
from chanmesh.model.explanation import Explanation

WhatIfStatus = Literal["fits", "retunes_neighbours", "unsatisfiable", "undecided"]


class WhatIfResult(Struct, frozen=True, omit_defaults=True):
    status: WhatIfStatus
    assignment: dict[str, int] | None = None
    """With `fits` or `retunes_neighbours`: the own channels in the solution that was found."""
    retuned: dict[str, tuple[int, int]] = {}
    """Cell to (channel in force, new channel), for the own cells that would move."""
    retuned_neighbour_count: int = 0
    """With `retunes_neighbours`: how many other operators would retune."""
    explanation: Explanation | None = None
    """With `unsatisfiable`: this operator's part in the refutation."""
    unbound: tuple[str, ...] = ()
    """The own constraints that the answer leaves out, because the neighbour has not consented."""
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
    declarers: tuple[str, ...] = ()
    """With a local `fits`: the neighbours that move first, in place of `retuned`, if they can."""


class NeighbourWhatIf(Struct, frozen=True):
    """A what-if of another operator that reached this agent."""

    operator: str
    time: float | None
    """Seconds since 1970."""
