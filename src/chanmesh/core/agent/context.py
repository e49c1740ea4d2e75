"""The parts of an agent that outlive attempts."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from chanmesh.core.agent.attempt.pacing import LoadMeter
from chanmesh.core.agent.attempt.search_pool import SearchPool
from chanmesh.core.agent.held.units import PendingSaves
from chanmesh.core.agent.observation import ObservationFollower
from chanmesh.core.agent.peers import PeerDirectory
from chanmesh.core.agent.storage.attempt_rows import AttemptRows
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.disclosure import BudgetStamp, DisclosureLog
from chanmesh.core.agent.storage.history import History
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.consent.grants import GrantKey
from chanmesh.core.io import AgentOutput, StoreReader
from chanmesh.core.options import AgentOptions
from chanmesh.core.recovery.stamps import StampLog
from chanmesh.core.transaction import Transaction


@dataclass(eq=False)
class AgentContext:
    operator: str
    store: StoreReader
    random_bytes: Callable[[int], bytes]
    options: AgentOptions
    request_vote: Callable[[], bool]
    wall_clock: Callable[[], float | None]

    def __post_init__(self) -> None:
        operator, random_bytes, options = self.operator, self.random_bytes, self.options
        self.counters: Counter[str] = Counter()
        self.vote_count = 0
        self.leader_number = 0
        """The number of the last update. A session that begins after that update has a higher id."""
        self.has_event = True
        """The next step must run all parts, and not only the open attempts."""
        self.output = AgentOutput()
        """That of the running step, or of the next one."""
        self.transaction = transaction = Transaction(self.store)
        self.stamps = StampLog(transaction, random_bytes)
        self.revisions = RevisionLog(operator, transaction)
        self.disclosure = DisclosureLog(transaction)
        self.budget_stamp = BudgetStamp(transaction, self.stamps)
        self.committed = CommittedState(
            transaction, self.revisions, self.disclosure, self.stamps, random_bytes
        )
        self.observation = ObservationFollower(transaction, self.revisions, self.committed)
        self.pending_saves = PendingSaves(transaction, self.revisions, self.committed)
        self.history = History(operator, transaction, options.history_length)
        self.rows = AttemptRows(transaction)
        self.requested_withdrawals: dict[str, tuple[int, list[GrantKey]]] = {}
        """By peer: a saved revision, and the consent that it withdraws from that peer's last attempt."""
        self.peers = PeerDirectory()
        self.load = LoadMeter(options.max_frame_rate)
        self.searches = SearchPool(operator, options, self.counters, random_bytes, self.load)
