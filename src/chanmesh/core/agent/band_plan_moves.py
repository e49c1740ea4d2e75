"""Moves the cells off withdrawn channels, without telling the coordinator anything about a private cell.

Every member in force answers each band plan with a *plan check*: one vote that locks its state, even if no
cell moves. That vote moves the private cells that need no shared cell to move. A private cell that its own
document leaves no channel stays, and only the operator's results name it (`model.restrictions`).
Any other move changes a shared cell. For that, the agent saves its document again, as an ordinary change.
"""

from collections.abc import Callable, Collection, Iterable, Mapping

from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.rows import PlanCheck
from chanmesh.model.restrictions import move_private_cells
from chanmesh.wire.control import Revision


def is_plan_check_due(committed: CommittedState) -> bool:
    return committed.is_in_force and committed.header.plan_check.version < committed.restrictions.plan_version


def build_plan_check(committed: CommittedState, values: Mapping[str, int], is_own_attempt: bool) -> PlanCheck:
    """Return the plan check of a vote for `values`. Only the operator's own attempt moves private cells."""
    restrictions = committed.restrictions
    version = restrictions.plan_version if is_own_attempt else committed.header.plan_check.version
    return PlanCheck(version, tuple(sorted(restrictions.find_withdrawn(values))))


def find_private_moves(committed: CommittedState) -> Mapping[str, int]:
    """Return the channels in force, with those moves of private cells that need no shared cell to move."""
    values, plan = committed.header.values, committed.restrictions.plan
    return values if plan is None else move_private_cells(committed.index.document, plan, values)


def find_holdable_moves(committed: CommittedState, refuted_cells: Iterable[str]) -> set[str]:
    """Return the cells outside the plan whose moves a variant may hold. Proofs name `refuted_cells`.

    Those that a plan check settles are left out, because an attempt for their moves would reveal them.
    """
    values, restrictions = committed.header.values if committed.is_in_force else {}, committed.restrictions
    outside = restrictions.find_withdrawn(values).keys()
    if private := outside - committed.index.peers_by_cell.keys() - set(refuted_cells):
        unmoved = restrictions.find_withdrawn(find_private_moves(committed)).keys()
        private -= unmoved - restrictions.find_immovable(committed.index.document, values).keys()
    return outside - private


def has_shared_cell_outside_plan(committed: CommittedState) -> bool:
    values = committed.header.values if committed.header.state_epoch else {}
    return not committed.index.peers_by_cell.keys().isdisjoint(committed.restrictions.find_withdrawn(values))


def needs_shared_move(committed: CommittedState, kept_cells: Collection[str] = ()) -> bool:
    """Return whether a cell outside `kept_cells` has to move into the plan, and no plan check does that."""
    values, restrictions = committed.header.values, committed.restrictions
    if not (outside := restrictions.find_withdrawn(values).keys() - kept_cells):
        return False
    if not outside.isdisjoint(committed.index.peers_by_cell):
        return True
    immovable = restrictions.find_immovable(committed.index.document, values)
    return not is_plan_check_due(committed) and not outside.issubset(immovable)


def needs_repeated_save(committed: CommittedState, saved: Revision) -> bool:
    """Return whether `saved` is in force, and a shared cell has to move because of the band plan."""
    is_in_force = committed.is_in_force and committed.header.in_force.whole == saved
    return is_in_force and not committed.is_partial and needs_shared_move(committed)


def needs_deferred_move(committed: CommittedState, saved: Revision, is_online: Callable[[str], bool]) -> bool:
    """Return whether a cell that the plan check could not move is on a deferred link to an online member.

    Only a new revision would fail for that cell. The completion of `saved` keeps its channel in force.
    """
    header = committed.header
    if not (header.in_force.deferred and header.plan_check.outside_cells and committed.is_in_force):
        return False
    if (
        header.in_force.whole != saved
        or header.refuted.number
        or committed.is_partial
        or is_plan_check_due(committed)
    ):
        return False
    peers_by_cell = committed.get_index(header.in_force.completed).peers_by_cell
    return any(
        is_online(peer) for cell in header.plan_check.outside_cells for peer in peers_by_cell.get(cell, ())
    )
