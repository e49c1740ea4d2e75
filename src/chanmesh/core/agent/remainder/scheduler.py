"""Starts the attempts at the variants of the saved revision, at its deferred links, and the repairs.

All three follow the rules of the saved revision's attempts. A later save ends none of them, the oldest is
never dropped for a newer one, and an attempt that another own commit overtakes continues with its parts.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from msgspec import Struct

from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.completion import CompletionSelector
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.held.selector import VariantSelector
from chanmesh.core.agent.held.units import Unit
from chanmesh.core.agent.remainder.groups import Conflicts, Group, GroupTable, Part
from chanmesh.core.agent.remainder.repair import RepairSelector
from chanmesh.core.agent.retry import (
    BLOCKED_BACKOFF,
    PRESENCE_DELAY_S,
    REPAIR_DELAY_S,
    compute_overtake_time,
    select_evicted,
)
from chanmesh.model.observation import collect_observed
from chanmesh.wire.control import MAX_WAITING_FOR_COUNT, Closure, Outcome, Revision, count_yields
from chanmesh.wire.peer import AttemptKind

_MAX_PROMPT_COUNT = 2
"""After this many attempts, a variant is no longer expected to commit soon."""
_MAX_ABORT_COUNT = 2
"""A group is split once this many of its attempts were aborted without a proof or a blocker."""
_MIN_SUSPECT_COUNT = 2
"""After a refutation, the other parts go first if this many may each be refuted in a further attempt."""


class ChangeSummary(Struct, frozen=True, gc=False):
    """What the remainder's attempts depend on in the state of the saved revision."""

    is_searching: bool = True
    has_failed: bool = False
    is_blocked: bool = False
    """It has waited for another member since the last own commit of a whole revision."""
    is_cancelled: bool = False
    is_in_batch: bool = False
    has_session: bool = False
    may_extend: bool = False
    """False while a shared search works in place of the own attempts."""
    yield_count: int | None = None
    """That of a probe or a turn in a shared search, which replaces that of a group."""
    relaxed_revisions: tuple[Revision, ...] = ()


@dataclass(slots=True)
class _OpenGoal:
    table: GroupTable
    group: Group
    parts: frozenset[Part]
    epoch: int
    """The applied epoch at the start of the attempt."""


class RemainderScheduler:
    def __init__(
        self,
        context: AgentContext,
        attempts: AttemptTable,
        auditor: Auditor,
        completions: CompletionSelector,
        variants: VariantSelector,
    ) -> None:
        self._context, self._attempts, self._auditor = context, attempts, auditor
        self._completions, self._variants = completions, variants
        self._repairs = RepairSelector(context, auditor)
        self._tables = (GroupTable(variants), GroupTable(completions), GroupTable(self._repairs))
        self._variant_table, self._link_table, self._repair_table = self._tables
        self._start_at = dict.fromkeys(self._tables, -inf)
        self._open: dict[int, _OpenGoal] = {}
        self._resumed_numbers = [
            number for number, (each, _) in attempts.dormant.items() if each.initiators == (context.operator,)
        ]
        self._summary = ChangeSummary()
        self._refuted: dict[GroupTable, tuple[Group, Conflicts]] = {}
        """The last refuted group of each table, until its source has left out what the proof names."""
        self._is_converging = False
        """The last attempt was refuted, so the next one leaves out more, and nothing is released."""
        self._next_table_index = 0
        self.variant: Revision | None = None
        """The most of a refuted revision that no proof holds on."""
        self.searched_number = inf
        """The oldest save that a search is about to put into force without the rest of its revision."""
        self._blocked_change: tuple[AttemptState, Closure, float] | None = None
        """The last blocked attempt at the saved revision, until `_variant_table` has its parts."""

    def has_attempt(self, number: int) -> bool:
        return number in self._open

    def is_variant_attempt(self, number: int) -> bool:
        return number in self._open and self._open[number].table is self._variant_table

    def is_extension(self, number: int) -> bool:
        """Return `Vote.is_remainder` for the attempt with `number`."""
        return number in self._open and self._open[number].table is not self._repair_table

    @property
    def waiting_for(self) -> tuple[str, ...]:
        """The operators that block a part of the refuted revision."""
        groups = (*self._variant_table.iterate_groups(), *self._link_table.iterate_groups())
        names = {name for group in groups if group.is_blocked for name in group.retry.waiting_for}
        return tuple(sorted(names))[:MAX_WAITING_FOR_COUNT]

    @property
    def _has_parts(self) -> bool:
        """False for almost every member, in almost every step."""
        variants, links, repairs = self._tables
        return bool(variants.union.parts or variants.singles or links.union.parts or repairs.union.parts)

    def list_blocked_units(self) -> list[Unit]:
        """Return the blocked units that a later save would leave out."""
        units = self.list_all_blocked_units()
        return units if units and self._variants.can_hold_units(units) else []

    def list_all_blocked_units(self) -> list[Unit]:
        return [unit for group in self._variant_table.separated if group.is_blocked for unit in group.parts]

    def select_completion(self) -> Revision | None:
        """Return the revision in force with the deferred links that no proof holds on."""
        return self._build_goal(self._link_table, self._link_table.union)

    # Events

    def on_saved(self) -> None:
        """Leave the attempts whose commit would make the exclusions of the saved revision incomplete.

        Those are sealed only for the links on which that revision differs from the one in force.
        """
        committed = self._context.committed
        for attempt, goal in self._list_open():
            if goal.table is self._repair_table:
                continue
            old, new, saved = (
                committed.index,
                attempt.index,
                committed.get_index(self._context.revisions.saved),
            )
            old_observed, new_observed, saved_observed = (
                collect_observed(each.document) for each in (old, new, saved)
            )
            # A correction of `observed` is sealed only for a cell that is in force.
            if any(
                old_observed.get(cell) == channel != new_observed.get(cell)
                or (cell not in committed.header.values and new_observed.get(cell, channel) != channel)
                for cell, channel in saved_observed.items()
            ) or any(
                saved.declarations.get(peer) == old.get_declaration(peer)
                for peer in new.find_changed_peers(old)
            ):
                self._attempts.leave_attempt(attempt.id.number)
                goal.group.tried_parts = None

    def on_change_closed(self, attempt: AttemptState, closure: Closure, now: float) -> None:
        """An attempt at the saved revision has failed. It has tried all parts together."""
        in_force, table = self._context.committed.header.in_force, self._link_table
        if closure.outcome is Outcome.REFUTED:
            conflicts = attempt.list_conflicts()
            for each in (self._variant_table, table):
                self._refuted[each] = (each.fresh, conflicts)
                each.fresh.retry.retry_count = attempt.id.retry_count  # The rest needs equal timeouts.
        elif closure.waiting_for and attempt.revision.completed == in_force.completed:
            parts = table.fresh.parts.difference(attempt.revision.deferred)
            if len(parts) > 1:
                self._record_failure(_OpenGoal(table, table.fresh, parts, 0), attempt, closure, now)
        elif closure.waiting_for and set(in_force.deferred).issubset(attempt.revision.deferred):
            self._blocked_change = (attempt, closure, now)

    def on_attempt_closed(self, attempt: AttemptState, closure: Closure, now: float) -> None:
        goal, outcome = self._open.pop(attempt.id.number), closure.outcome
        group = goal.group
        is_refuted = self._auditor.keep_dropped_proof(attempt, goal.epoch, now) or outcome is Outcome.REFUTED
        self._is_converging = is_refuted
        if attempt.id.kind is AttemptKind.RELAXED and outcome is not Outcome.SOLVED:
            group.retry.record_relaxed_closure(attempt, closure, now)
        elif outcome is Outcome.SOLVED:
            group.reset_retries()
        elif outcome is Outcome.YIELDED:
            group.yield_count = count_yields(attempt.id, closure)
        elif not is_refuted:
            self._record_failure(goal, attempt, closure, now)
        elif group is not goal.table.union:
            self._refuted[goal.table], self._next_table_index = (group, attempt.list_conflicts()), 0

    def _record_failure(self, goal: _OpenGoal, attempt: AttemptState, closure: Closure, now: float) -> None:
        table, group, context = goal.table, goal.group, self._context
        is_divisible = group is table.fresh or group in table.separated
        if is_divisible and len(goal.parts) > 1:
            if closure.waiting_for or group.retry.abort_count + 1 >= _MAX_ABORT_COUNT:
                if not table.separated:
                    table.union.retry.record_failure(context, attempt, closure, now)
                table.split_group(group, goal.parts, attempt.list_conflicts())
                group.reset_retries()
                return
        elif group is table.fresh and closure.waiting_for:
            group = table.separate_parts(group, goal.parts)
            group.tried_parts = group.parts
            table.fresh.reset_retries()
        earliest_at = -inf if closure.waiting_for else group.retry.retry_at
        group.retry.record_failure(context, attempt, closure, now)
        group.retry.retry_at = max(group.retry.retry_at, earliest_at)
        if is_divisible and closure.waiting_for:
            union = table.union.retry
            union.needs_relaxed, union.block_count = True, max(union.block_count, group.retry.block_count)

    def on_peer_returned(self, peer: str, now: float) -> None:
        """`peer` has become reachable, or has no state to wait for."""
        committed = self._context.committed
        for table in self._tables if self._has_parts else ():
            if table.merge_blocked(peer):
                delay_s = PRESENCE_DELAY_S if table is self._variant_table else REPAIR_DELAY_S
                self._start_at[table] = now + delay_s
            for group in table.singles.values():
                if peer in group.retry.waiting_for:
                    group.retry.retry_at, group.retry.is_blocked = now + PRESENCE_DELAY_S, False
        if peer in committed.unverified or not committed.is_in_force:
            self.delay_repair(now)
        elif peer in committed.header.in_force.deferred:
            self._delay_table(self._repair_table, now)
            if self._start_at[self._link_table] <= now:  # The peers that return meanwhile share the attempt.
                self._start_at[self._link_table] = now + REPAIR_DELAY_S

    def delay_repair(self, now: float) -> None:
        self._delay_table(self._link_table, now)
        self._delay_table(self._repair_table, now)

    def _delay_table(self, table: GroupTable, now: float) -> None:
        self._start_at[table] = now + REPAIR_DELAY_S
        for group in (table.fresh, *table.separated):
            group.retry.retry_at = min(group.retry.retry_at, now)

    def on_links_changed(self) -> None:
        for table in (self._variant_table, self._link_table):
            for group in table.iterate_groups():
                if group.is_blocked:
                    group.retry.retry_early()

    def request_retry(self, retry_at: float) -> None:
        self._auditor.expire_dropped_proofs(inf)
        for table in (self._variant_table, self._link_table):
            for group in table.iterate_groups():
                group.retry.retry_at = min(group.retry.retry_at, retry_at)

    def carry_attempts(self) -> None:
        """Another revision is in force. Call it before the attempts rebase."""
        extensions = [each for each in self._list_open() if each[1].table is not self._repair_table]
        if extensions:
            self.update_parts(self._summary)
        for attempt, goal in extensions:
            table = goal.table
            if table is self._variant_table:
                goal.parts = self._variants.find_successors(goal.parts)
            else:
                goal.parts &= table.union.parts
            if goal.parts and (revision := table.source.build_goal(goal.parts)) is not None:
                attempt.revision = revision
            else:
                self._attempts.leave_attempt(attempt.id.number)
                goal.group.tried_parts = None

    # Scheduling

    def _list_open(self) -> list[tuple[AttemptState, _OpenGoal]]:
        """Return the open attempts, oldest first."""
        states = self._attempts.open
        self._open = {number: goal for number, goal in self._open.items() if number in states}
        return [(states[number], goal) for number, goal in self._open.items()]

    def update_parts(self, summary: ChangeSummary) -> None:
        self._summary, committed = summary, self._context.committed
        variant = None if summary.is_cancelled else self._variants.select_variant(summary.is_blocked)
        self.variant, table = variant if committed.header.refuted.number else None, self._variant_table
        table.update_parts(*self._variants.list_parts() if variant else (frozenset(), ()))
        if self._blocked_change is not None and table.union.parts and not table.is_divided:
            # A group with all parts has no attempt of its own, so that of the saved revision counts for it.
            group = next(table.iterate_groups())
            if group is table.fresh or len(group.parts) > 1:
                self._record_failure(_OpenGoal(table, group, group.parts, 0), *self._blocked_change)
        self._blocked_change = None
        if len(table.fresh.parts) > 1 and (blocked := self.list_all_blocked_units()):
            dependent = self._variants.find_dependent_units(table.fresh.parts, blocked)
            table.separate_parts(table.fresh, dependent)
        is_stopped = summary.is_cancelled and self._context.revisions.saved == committed.header.in_force.whole
        peers = frozenset[str]() if is_stopped else self._completions.list_parts(summary.has_failed)
        self._link_table.update_parts(peers)
        repair = self._repairs.find_repair(summary.is_searching)
        self._repair_table.update_parts(frozenset() if repair is None else frozenset([repair]))
        for table in [each for each in self._refuted if each.union.parts]:
            group, conflicts = self._refuted.pop(table)
            suspects = table.source.find_suspects(group.parts, conflicts)
            if _MIN_SUSPECT_COUNT <= len(suspects) < len(group.parts) and committed.is_in_force:
                table.separate_parts(group, suspects)

    def schedule_attempts(self, summary: ChangeSummary, now: float) -> tuple[float, list[int]]:
        """Return when to call again, and the numbers of the started attempts."""
        previous = {attempt.id.number for attempt, _ in self._list_open()} if self._open else set()
        if not self._is_converging:
            self._auditor.expire_dropped_proofs(now)
        self.update_parts(summary)
        if self._resumed_numbers:
            self._adopt_resumed_attempts()
        if not (self._open or self._has_parts):
            self._next_table_index, self._is_converging, self.searched_number = 0, False, inf
            return inf, []
        for number in filter(self.is_variant_attempt, previous if summary.is_cancelled else ()):
            self._attempts.leave_attempt(number)
        tables = self._tables[self._next_table_index :] + self._tables[: self._next_table_index]
        wake_at = min((self._schedule_table(each, now) for each in tables if each.union.parts), default=inf)
        if not self._open:
            self._next_table_index, self._is_converging = 0, False
        self.searched_number = min(self._iterate_searched_numbers(), default=inf)
        return wake_at, [number for number in self._open if number not in previous]

    def _iterate_searched_numbers(self) -> Iterator[int]:
        table, first_number = self._variant_table, self._context.committed.header.in_force.number + 1
        for group in table.iterate_groups():
            is_prompt = group.attempt_count <= _MAX_PROMPT_COUNT or group.tried_parts != group.parts
            if is_prompt and not group.is_blocked and self._build_goal(table, group) is not None:
                yield min(first_number, *(unit.number for unit in group.parts))

    def _adopt_resumed_attempts(self) -> None:
        """Continue each attempt from before a restart whose revision is still the goal of a group."""
        numbers, self._resumed_numbers = self._resumed_numbers, []
        epoch = self._context.committed.header.applied_epoch
        for attempt in filter(None, map(self._attempts.open.get, numbers)):
            for table in self._tables:
                for group in table.iterate_groups():
                    if self._build_goal(table, group) == attempt.revision:
                        self._open[attempt.id.number] = _OpenGoal(table, group, group.parts, epoch)
                        if attempt.id.kind is AttemptKind.CHANGE:
                            group.tried_parts, group.attempt_count = group.parts, 1

    def _schedule_table(self, table: GroupTable, now: float) -> float:
        summary = self._summary
        if table is not self._repair_table and not summary.may_extend:
            return inf
        if table is self._link_table and summary.is_in_batch:
            return inf
        # Without a session, a vote could rest on peers that only seem offline, or commit after it is undone.
        if table is self._variant_table and not summary.has_session:
            return inf
        start_at = self._start_at[table]
        if table is self._variant_table:
            start_at = max(start_at, self._attempts.batches.get_cut_over_start_time(now))
        if now < start_at:
            return start_at
        wake_at = inf
        for group in list(self._iterate_due_order(table)):
            group.waiting_since = min(group.waiting_since, now) if now >= group.due_at else inf
            due_at = max(group.due_at, self._get_start_time(table, group))
            if now < due_at:
                wake_at = min(wake_at, due_at)
            elif (revision := self._build_goal(table, group)) is not None:
                self._start_attempt(table, group, revision, now)
        return min(
            [
                wake_at,
                *(self._relax_group(table, each, now) for each in (table.union, *table.singles.values())),
            ]
        )

    def _iterate_due_order(self, table: GroupTable) -> Iterator[Group]:
        if table.fresh.parts:
            yield table.fresh
        yield from table.separated
        if table.is_divided:
            yield table.union
        if not (
            self._is_converging
            and any(self._build_goal(table, each) for each in (table.fresh, *table.separated))
        ):
            yield from table.singles.values()

    def _get_start_time(self, table: GroupTable, group: Group) -> float:
        """Return when the open attempts allow one at `group`. Only new saves wait for no other group."""
        options, saved_number = self._context.options, self._context.revisions.saved.number
        running = [each for each in self._list_open() if each[0].id.kind is AttemptKind.CHANGE]
        own = [(attempt, goal) for attempt, goal in running if goal.group is group]
        if group is self._variant_table.fresh:
            if any(goal.parts == group.parts for _, goal in own):
                return inf
            return compute_overtake_time(options, own[-1][0], saved_number) if own else -inf
        others = [attempt for attempt, goal in running if goal.group is not self._variant_table.fresh]
        if own or len(others) >= options.max_own_attempt_count:
            return inf
        # Continual saves always have a young attempt, so they delay a group only once.
        starts = [
            each.started_at if each in others else min(each.started_at, group.waiting_since)
            for each, _ in running
        ]
        return max(starts, default=-inf) + options.peer_timeout_s

    def _build_goal(self, table: GroupTable, group: Group) -> Revision | None:
        """The saved revision has attempts of its own."""
        revision = table.source.build_goal(group.parts) if group.parts else None
        if revision is None or table is self._repair_table:
            return revision
        revisions = self._context.revisions
        variant = revisions.find_variant(revision)
        is_whole = revision.whole == revisions.saved and not (variant and variant.is_partial)
        if not is_whole or self._context.committed.header.refuted == revisions.saved:
            return revision
        return None if revision.deferred == self._attempts.select_saved().deferred else revision

    def _start_attempt(self, table: GroupTable, group: Group, revision: Revision, now: float) -> None:
        own = [
            each
            for each, goal in self._list_open()
            if goal.group is group and each.id.kind is AttemptKind.CHANGE
        ]
        if len(own) >= self._context.options.max_own_attempt_count:
            self._attempts.leave_attempt(select_evicted(own, now).id.number)
        group.attempt_count = 1 + (group.attempt_count if group.tried_parts == group.parts else 0)
        group.retry.is_blocked &= group.tried_parts == group.parts
        group.tried_parts, group.retry.retry_at = (
            group.parts,
            now + BLOCKED_BACKOFF.get_delay_s(group.attempt_count),
        )
        group.waiting_since = inf
        table.end_turn(group)
        self._next_table_index = (self._tables.index(table) + 1) % len(self._tables)
        self._open_goal(
            table, group, AttemptKind.CHANGE, revision, group.retry.retry_count, group.yield_count, now
        )

    def _relax_group(self, table: GroupTable, group: Group, now: float) -> float:
        """A blocked group may have no solution wherever its blockers move. Return when to call again."""
        retry = group.retry
        if not retry.needs_relaxed or any(
            goal.table is table and attempt.id.kind is AttemptKind.RELAXED
            for attempt, goal in self._list_open()
        ):
            return inf
        if now < retry.relax_at:
            return retry.relax_at
        revision, retry_count = self._build_goal(table, group), retry.record_relaxed_start(now)
        if revision is not None and revision not in self._summary.relaxed_revisions:
            self._open_goal(
                table, group, AttemptKind.RELAXED, revision, retry_count, retry.relaxed_yield_count, now
            )
        return inf

    def _open_goal(
        self,
        table: GroupTable,
        group: Group,
        kind: AttemptKind,
        revision: Revision,
        retry_count: int,
        yield_count: int,
        now: float,
    ) -> None:
        context = self._context
        yield_count = yield_count if self._summary.yield_count is None else self._summary.yield_count
        number = self._attempts.start_attempt(kind, revision, retry_count, now, None, yield_count).id.number
        self._open[number] = _OpenGoal(table, group, group.parts, context.committed.header.applied_epoch)
        context.counters["variant_attempt_count"] += table is self._variant_table
        if table is self._repair_table:
            self._repairs.on_repair_started(number)
