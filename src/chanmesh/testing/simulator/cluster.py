"""A simulated cooperative: agents, the registry, the current leader and the directory."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from random import Random

from chanmesh.core.agent.storage.marks import build_join_rows, create_recovery_key
from chanmesh.core.leader.term_start import DatedRevision, Removal, StartKind
from chanmesh.core.options import AgentOptions, LeaderOptions
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.plan_schedule import NO_SCHEDULE, PlanSchedule
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.leader_driver import LeaderDriver
from chanmesh.testing.simulator.network import Network
from chanmesh.testing.simulator.observer import Observer
from chanmesh.testing.simulator.scheduler import Scheduler
from chanmesh.testing.simulator.store import SimulatedStore


@dataclass(frozen=True, slots=True)
class Timing:
    """Simulated durations. Each is rounded up to the next millisecond."""

    step_s: float = 0.0009
    """The least time between two steps of one process. Events that arrive meanwhile form one batch."""
    sync_s: float = 0.0019
    registry_s: float = 0.0039
    """One registry transaction or linearizable read."""
    lookup_s: float = 0.05
    """The time from a directory lookup or a presence change until the agent has the answer."""
    max_step_message_count: int | None = None
    """An overloaded driver passes the further messages to later steps, and reports a backlog."""
    vote_grant_s: float = 0.0
    """How long an overloaded driver postpones each vote that its agent requests."""
    charges_cpu: bool = False
    """Add each agent step's measured CPU time to simulated time, which makes a run irreproducible."""


@dataclass(slots=True)
class ReplicaFiles:
    """What a coordinator keeps beside the registry. A registry fault can take it back too."""

    seen_epoch: int = 0
    saved_revisions: dict[str, DatedRevision] = field(default_factory=dict)


class Cluster:
    def __init__(
        self,
        scheduler: Scheduler,
        random: Random,
        network: Network,
        timing: Timing,
        agent_options: AgentOptions,
        leader_options: LeaderOptions,
        observer: Observer,
    ) -> None:
        self.scheduler = scheduler
        self.random = random
        self.network = network
        self.timing = timing
        self.agent_options = agent_options
        self.leader_options = leader_options
        self.observer = observer
        self.agents: dict[str, AgentDriver] = {}
        self.removed_operators: list[str] = []
        self.removals: dict[str, Removal] = {}
        """The committed removals. No fault loses them."""
        self.registry: dict[str, bytes] = {}
        self.replica_files = ReplicaFiles()
        self.start_kind = StartKind.FIRST
        """How the next leader starts. Only a leader that has committed gives its successor continuity."""
        self.band_plan: BandPlan | None = None
        self.band_plan_version = 0
        self.band_plan_schedule = NO_SCHEDULE
        self.counters: Counter[str] = Counter()
        self._watchers: defaultdict[str, dict[AgentDriver, None]] = defaultdict(dict)
        self.leaders = [LeaderDriver(self)]
        self.leader = self.leaders[0]
        """The holder of the lease, which may have crashed."""

    def add_agent(self, operator: str) -> AgentDriver:
        """Start the agent of a member that has just joined for the first time."""
        rows = build_join_rows(create_recovery_key(self.random.randbytes), is_first=True)
        driver = self.agents[operator] = AgentDriver(self, operator, SimulatedStore(rows))
        driver.start()
        return driver

    def remove_agent(self, operator: str) -> None:
        driver = self.agents.pop(operator)
        if driver.is_running:
            driver.crash(self.random)
        self.revoke_member(operator)

    def revoke_member(self, operator: str) -> None:
        """Remove a member whose agent is stopped."""
        self.removed_operators.append(operator)
        self.observer.on_revocation(operator)
        if self.leader.is_running:
            self.leader.remove_member(operator)

    def enrol_member(self, operator: str) -> None:
        """Admit a revoked member again."""
        self.removed_operators.remove(operator)
        if operator in self.removals:
            self.removals[operator] = self.removals[operator]._replace(is_current=False)
        if self.leader.is_running:
            self.leader.enrol_member(operator)

    def publish_band_plan(self, plan: BandPlan | None, schedule: PlanSchedule = NO_SCHEDULE) -> None:
        """No fault loses the plan."""
        self.band_plan, self.band_plan_version = plan, self.band_plan_version + 1
        self.band_plan_schedule = schedule
        for driver in self.agents.values():
            self.scheduler.call_later(self.random.random(), driver.fetch_band_plan)

    def elect_leader(self, has_continuity: bool = True) -> None:
        """Give the lease to a new leader. The previous one is not told."""
        if not has_continuity:
            self.start_kind = StartKind.COLD
        if self.start_kind is StartKind.COLD:
            self.observer.on_cold_start()
        self.leader = LeaderDriver(self)
        self.leaders.append(self.leader)

    def write_registry(self, writes: Mapping[str, bytes | None]) -> None:
        for key, value in writes.items():
            if value is None:
                self.registry.pop(key, None)
            else:
                self.registry[key] = value
        self.start_kind = StartKind.CONTINUED
        self.observer.on_registry_write(self.registry)

    def watch_presence(self, driver: AgentDriver, peers: list[str]) -> None:
        for peer in peers:
            self._watchers[peer][driver] = None
        self.scheduler.call_later(self.timing.lookup_s, driver.refresh_presence, peers)

    def publish_presence(self, operators: Iterable[str]) -> None:
        changed: defaultdict[AgentDriver, list[str]] = defaultdict(list)
        for operator in operators:
            for driver in self._watchers.get(operator, ()):
                changed[driver].append(operator)
        for driver, peers in changed.items():
            self.scheduler.call_later(self.timing.lookup_s, driver.refresh_presence, peers)
