"""The state that the leader's parts share."""

from typing import NamedTuple

from chanmesh.core.leader.attempts import AttemptTable
from chanmesh.core.leader.changes import ChangeTable
from chanmesh.core.leader.proofs import ProofTable
from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.leader.sessions import SessionTable


class LeaderTables(NamedTuple):
    registry: RegistryState
    sessions: SessionTable
    attempts: AttemptTable
    proofs: ProofTable
    changes: ChangeTable
