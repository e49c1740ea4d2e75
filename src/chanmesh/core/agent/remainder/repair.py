"""Selects the attempt at the revision in force that repairs links, checks the plan or regains a state."""

from enum import IntEnum

from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.band_plan_moves import is_plan_check_due
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.remainder.groups import Conflicts
from chanmesh.wire.control import Revision


class Repair(IntEnum):
    ABSENT_PEERS = 0
    """Includes the deferred names without a state. They bind nothing, so they wait for no other part."""
    STATE = 1


class RepairSelector:
    def __init__(self, context: AgentContext, auditor: Auditor) -> None:
        self._context = context
        self._auditor = auditor
        self._last_repair: tuple[int, object] = (-1, None)
        """The number of the last repair, and the restricted document in force at its start."""

    def on_repair_started(self, number: int) -> None:
        self._last_repair = (number, self._context.committed.index.document)

    def find_repair(self, is_searching: bool) -> Repair | None:
        """With `is_searching`, the saved revision has an attempt or is about to get one."""
        committed, peers = self._context.committed, self._context.peers
        if committed.is_newcomer:
            return None
        if not committed.is_in_force:
            held, (number, document) = committed.select_repair_revision(), self._last_repair
            # While the proof that refuted the last repair holds, another would only add a copy of it.
            is_refuted = any(each.attempt == number for each in self._auditor.list_owned_notices())
            is_refuted = is_refuted and document is committed.index.document
            is_due = held.number and self._context.revisions.saved.is_newer_than(held) and not is_refuted
            return Repair.STATE if is_due else None
        if not is_searching and any(map(peers.is_absent, committed.header.in_force.deferred)):
            return Repair.ABSENT_PEERS
        # A commit of the saved revision checks the band plan too, and retunes no cell twice.
        is_due = (is_plan_check_due(committed) and not is_searching) or any(
            peer in peers.presence and peer not in peers.unreachable for peer in committed.unverified
        )
        return Repair.STATE if is_due else None

    def build_goal(self, parts: frozenset[Repair]) -> Revision:
        committed, in_force = self._context.committed, self._context.committed.header.in_force
        if Repair.ABSENT_PEERS in parts:
            return in_force.include_peers(filter(self._context.peers.is_absent, in_force.deferred))
        return committed.select_repair_revision()

    def find_suspects(self, parts: frozenset[Repair], conflicts: Conflicts) -> frozenset[Repair]:
        return parts
