"""The parts of an agent that outlive attempts."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from chanmesh.core.agent.attempt.pacing import LoadMeter
from chanmesh.core.agent.attempt.search_pool import SearchPool
from chanmesh.core.agent.peers import PeerDirectory
from chanmesh.core.agent.storage.attempt_rows import AttemptRows
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.disclosure import DisclosureLog
from chanmesh.core.agent.storage.history import History
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.options import AgentOptions
from chanmesh.core.transaction import Transaction


@dataclass(frozen=True, slots=True)
class AgentContext:
    operator: str
    options: AgentOptions
    transaction: Transaction
    revisions: RevisionLog
    committed: CommittedState
    history: History
    rows: AttemptRows
    disclosure: DisclosureLog
    peers: PeerDirectory
    searches: SearchPool
    load: LoadMeter
    counters: Counter[str]
    random_bytes: Callable[[int], bytes]
    request_vote: Callable[[], bool]
    wall_clock: Callable[[], float | None]
