"""Records the epochs before which an agent's past results no longer describe usable frequencies."""

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.core.transaction import Transaction
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.result import ReplayBounds

BOUNDS_KEY = "replay-bounds"


class BoundsRow(Struct, frozen=True, gc=False):
    bounds: ReplayBounds
    numbering: tuple[int, int] | None = None
    """(`unit_hz`, `origin_hz`) of the last plan. Removing the plan does not change it."""
    is_plan_recorded: bool = False
    """False until the first update, so that the plan of any earlier result is unknown."""


class BoundsTracker:
    def __init__(self, transaction: Transaction) -> None:
        self._transaction = transaction
        self._row = transaction.load(BOUNDS_KEY, BoundsRow) or BoundsRow(ReplayBounds())

    def get_bounds(self, plan: BandPlan | None, applied_epoch: int) -> ReplayBounds:
        """`plan` may have arrived after the last update."""
        return self._build_row(plan, applied_epoch).bounds

    def record_plan(self, plan: BandPlan | None, epoch: int) -> None:
        """Call it in each step that applies the results up to `epoch`, so that both are stored together."""
        self._set_row(self._build_row(plan, epoch))

    def record_removal(self, epoch: int) -> None:
        self._set_row(replace(self._row, bounds=replace(self._row.bounds, removal_epoch=epoch)))

    def _build_row(self, plan: BandPlan | None, epoch: int) -> BoundsRow:
        row, bounds = self._row, self._row.bounds
        numbering = row.numbering if plan is None else (plan.unit_hz, plan.origin_hz)
        if numbering != row.numbering:
            if row.numbering is not None:
                bounds = replace(bounds, renumbering_epoch=epoch, replaced_plan_epoch=epoch)
            elif row.is_plan_recorded:
                bounds = replace(bounds, first_plan_epoch=epoch)
            else:
                bounds = replace(bounds, renumbering_epoch=epoch)
        return BoundsRow(bounds, numbering, is_plan_recorded=True)

    def _set_row(self, row: BoundsRow) -> None:
        if row != self._row:
            self._row = row
            self._transaction.put(BOUNDS_KEY, row)
