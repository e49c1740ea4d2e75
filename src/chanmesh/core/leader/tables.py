"""The state that the leader's parts share."""

from collections import Counter
from typing import NamedTuple

from chanmesh.core.leader.attempts import AttemptTable
from chanmesh.core.leader.changes import ChangeTable
from chanmesh.core.leader.proofs import ProofTable
from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.leader.sessions import SessionTable
from chanmesh.core.options import LeaderOptions


class LeaderTables(NamedTuple):
    registry: RegistryState
    sessions: SessionTable
    attempts: AttemptTable
    proofs: ProofTable
    changes: ChangeTable
    options: LeaderOptions
    counters: Counter[str]
