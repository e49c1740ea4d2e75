"""Opens the attempts that have several initiators.

Changes that wait for each other may be satisfiable only together, so each such cycle gets an attempt. Lasting
attempts that search the same area are replaced by one (`merges`).
"""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping

from chanmesh.core.leader.attempts import OpenAttempt
from chanmesh.core.leader.decisions import AttemptDecider
from chanmesh.core.leader.merges import iterate_merges
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.core.options import MAX_RETRY_COUNT, MERGE_TIMEOUT_S, LeaderOptions
from chanmesh.wire.control import ChangeState, Closure, Outcome
from chanmesh.wire.peer import AttemptKind

FIRST_RETRY_DELAY_S = 4.0
MERGED_RETRY_COUNT = 3
"""A merged attempt starts with long timeouts, because the attempts that it replaces have loaded its hubs."""
MAX_MERGE_RETRY_COUNT = 2


def find_cycles(dependencies: Mapping[str, Collection[str]]) -> list[tuple[str, ...]]:
    """Return the strongly connected components of several operators, each sorted (Kosaraju's algorithm)."""
    dependents: dict[str, list[str]] = {operator: [] for operator in dependencies}
    for operator, needed in dependencies.items():
        for other in dependents.keys() & set(needed):
            dependents[other].append(operator)
    unvisited, unassigned = set(dependencies), set(dependencies)
    order = [each for start in dependencies for each in _iterate_postorder(dependencies, start, unvisited)]
    components = (sorted(_iterate_postorder(dependents, start, unassigned)) for start in reversed(order))
    return [tuple(component) for component in components if len(component) > 1]


def _iterate_postorder(
    edges: Mapping[str, Collection[str]], start: str, unvisited: set[str]
) -> Iterator[str]:
    """Yield the operators in `unvisited` that `start` reaches, and remove them from it."""
    stack = [(start, iter(edges[start]))] if start in unvisited else []
    unvisited.discard(start)
    while stack:
        if (successor := next(filter(unvisited.__contains__, stack[-1][1]), None)) is None:
            yield stack.pop()[0]
        else:
            unvisited.remove(successor)
            stack.append((successor, iter(edges[successor])))


class JointScheduler:
    def __init__(
        self, tables: LeaderTables, decider: AttemptDecider, options: LeaderOptions, counters: Counter[str]
    ) -> None:
        _, self._sessions, self._attempts, self._proofs, self._changes = tables
        self._decider = decider
        self._options = options
        self._counters = counters
        self._retries: dict[tuple[str, ...], tuple[int, float]] = {}
        """For each cycle whose attempts had no verdict: the next one's retry count and earliest start."""
        self._blockers: dict[tuple[str, ...], tuple[str, ...]] = {}
        self._failed_merge_counts: Counter[str] = Counter()
        self.has_cycles = False

    def on_attempt_closed(self, attempt: OpenAttempt, closure: Closure, now: float) -> None:
        initiators, counts = attempt.id.initiators, self._failed_merge_counts
        if closure.outcome in (Outcome.SOLVED, Outcome.REFUTED):
            self._retries.pop(initiators, None)
        if closure.outcome is Outcome.SOLVED:
            for operator in initiators:
                del counts[operator]
        elif attempt.id.is_merged and closure.outcome is not Outcome.MERGED:
            counts.update(initiators)
            # After a timeout, separate retries would multiply the load on the peer that was too slow.
            may_retry = closure.outcome is Outcome.ABORTED and not closure.waiting_for
            remaining = [
                name
                for name in initiators
                if counts[name] <= MAX_MERGE_RETRY_COUNT and self._may_merge(name, attempt, now)
            ]
            if may_retry and len(remaining) > 1:
                self._start_merged_attempt(remaining, attempt.first_opened_at, now)
        elif closure.waiting_for and len(initiators) > 1:
            self._blockers[initiators] = closure.waiting_for

    def open_joint_attempts(self, now: float) -> None:
        cycles = [
            each for each in find_cycles(self._list_dependencies()) if not self._proofs.is_contradictory(each)
        ]
        self.has_cycles = bool(cycles)
        longest_s = FIRST_RETRY_DELAY_S * (1 << MAX_RETRY_COUNT)
        self._retries = {key: retry for key, retry in self._retries.items() if now < retry[1] + 4 * longest_s}
        for cycle in cycles:
            retry_count, due_at = self._retries.get(cycle, (0, now))
            running = [each.id for operator in cycle for each in self._attempts.list_initiated(operator)]
            if now >= due_at and all(len(each.initiators) == 1 or each.is_merged for each in running):
                self._counters["joint_attempt_count"] += 1
                due_at = now + FIRST_RETRY_DELAY_S * (1 << retry_count)
                self._retries[cycle] = (min(retry_count + 1, MAX_RETRY_COUNT), due_at)
                self._decider.start_attempt(AttemptKind.CHANGE, cycle, retry_count, now)

    def _list_dependencies(self) -> dict[str, list[str]]:
        dependencies = self._proofs.list_dependencies()
        for operator in self._changes.list_owners() + self._sessions.list_unavailable():
            sync = self._sessions.find_sync(operator)
            if sync is None or not sync.is_available:
                dependencies.pop(operator, None)
            elif sync.state is ChangeState.BLOCKED:
                dependencies.setdefault(operator, []).extend(sync.waiting_for)
        for initiators, blockers in list(self._blockers.items()):
            if dependencies.keys().isdisjoint(initiators):
                del self._blockers[initiators]
            for operator in dependencies.keys() & initiators:
                dependencies[operator] += blockers
        return dependencies

    def merge_attempts(self, now: float) -> None:
        owners = set(self._changes.list_owners())
        for attempt in list(self._attempts.open.values()):
            if attempt.id.is_merged and owners.isdisjoint(attempt.id.initiators):
                self._decider.close_attempt(attempt, Outcome.ABORTED)
        candidates = [each for each in self._attempts.open.values() if self._is_mergeable(each, now)]
        for group in iterate_merges(candidates, self._proofs.is_contradictory, self._options, now):
            self._counters["merge_count"] += 1
            for attempt in group:
                self._decider.close_attempt(attempt, Outcome.MERGED)
            initiators = {operator for attempt in group for operator in attempt.id.initiators}
            self._start_merged_attempt(initiators, min(attempt.first_opened_at for attempt in group), now)

    def _start_merged_attempt(self, initiators: Collection[str], first_opened_at: float, now: float) -> None:
        attempt = self._decider.start_attempt(
            AttemptKind.CHANGE, sorted(initiators), MERGED_RETRY_COUNT, now, is_merged=True
        )
        attempt.first_opened_at = first_opened_at

    def _is_mergeable(self, attempt: OpenAttempt, now: float) -> bool:
        """Each failed merge doubles the time for which its initiators search alone."""
        min_age_s = self._options.merge_delay_s / 4
        return attempt.id.kind is AttemptKind.CHANGE and all(
            now - attempt.opened_at >= min_age_s * 2 ** self._failed_merge_counts[operator]
            and self._may_merge(operator, attempt, now)
            for operator in attempt.id.initiators
        )

    def _may_merge(self, operator: str, attempt: OpenAttempt, now: float) -> bool:
        sync, attempts = (
            self._sessions.find_sync(operator),
            [attempt, *self._attempts.list_initiated(operator)],
        )
        is_searching = (
            sync is not None and sync.state is ChangeState.SEARCHING and operator in attempt.confirmed
        )
        return is_searching and all(now - each.first_opened_at < MERGE_TIMEOUT_S / 2 for each in attempts)
