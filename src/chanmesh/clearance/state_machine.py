"""One operator's clearance. A driver builds it with each `Agent`, and steps it after that agent's steps.

Two linked cells never start into a conflict. Of their two instructions, take the one of the later epoch. Its
agent has applied the other's epoch, so its bound on the other cell has that instruction's channel, unless a
report shows that the cell has left the channel or will never take it. Instructions of one epoch fit by P1.

The rows share the agent's transactions, so they always describe the stored epoch. A driver replies to a
client only once the writes of the next step are durable.
"""

import os
from collections.abc import Callable, Collection, Mapping
from functools import partial
from math import inf

from msgspec.structs import replace

from chanmesh import limits
from chanmesh.clearance.blockers import BlockerTable
from chanmesh.clearance.cycles import CycleBreaker
from chanmesh.clearance.exchange import ClaimExchange
from chanmesh.clearance.freshness import Freshness
from chanmesh.clearance.gate import Gate
from chanmesh.clearance.kept_channels import KeptChannels
from chanmesh.clearance.neighbour_claims import NeighbourClaims
from chanmesh.clearance.overdue import Overdue, find_overdue
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.positions import Positions
from chanmesh.clearance.rows import PREFIX, Stage
from chanmesh.clearance.runs import RunScheduler
from chanmesh.clearance.withdrawals import WithdrawalTracker
from chanmesh.core.agent.committed_view import CommittedView, LinkView
from chanmesh.core.io import AgentOutput, StoreReader
from chanmesh.core.transaction import MemoryRows, Transaction
from chanmesh.errors import ConflictError, InputError
from chanmesh.hooks.run_selection import Dispatch
from chanmesh.model.clearance import (
    CellStatus,
    ClearanceStatus,
    RetuningCounts,
    Run,
    RunOutcome,
)
from chanmesh.model.instructions import HookQueue, HookStatus
from chanmesh.wire.clearance import (
    ClaimAck,
    ClaimReport,
    ClaimRequest,
    ClearanceMessage,
    CycleAnswer,
    CycleProbe,
    LinkAnswer,
    LinkQuery,
)

CLIENT_TIMEOUT_S = 60.0
"""For this long after a client has asked for a run, the cells count as ready to follow an instruction."""
HOOK_TIMEOUT_S = 10.0
"""The same for a confirming watcher, whose poll asks every second."""
MAX_WINDOW_SLEEP_S = 60.0
"""The wall clock can jump, so a window or a deadline is checked at least this often."""
MAX_WAITING_MESSAGE_COUNT = 50_000
MAX_HELD_MESSAGE_COUNT = 4_096
"""For each sender. Beyond it, its oldest request or probe is dropped, which the sender repeats."""
MAX_UPGRADE_LAG_S = 86_400.0
"""In a store without rows of clearance, the radios count as having followed the retunings older than this."""
_MAX_PROMPT_ROW_COUNT = 32
_OVERDUE_INTERVAL_S = 1.0
"""With more unconfirmed cells, the overdue ones are counted at most this often, and not in each epoch."""


class Clearance:
    def __init__(
        self,
        view: CommittedView,
        store: StoreReader,
        request_step: Callable[[], None],
        clock: Callable[[], float],
        wall_clock: Callable[[], float],
        random_bytes: Callable[[int], bytes] = os.urandom,
    ) -> None:
        """`clock` is the clock of the steps. Call it before the agent's first step."""
        self.version = 0
        """Grows whenever `get_status` or `issue_run` may give another result."""
        self._view = view
        self._request_step = request_step
        self._clock = clock
        self._wall_clock = wall_clock
        self._transaction = transaction = Transaction(MemoryRows(store.scan(PREFIX)))
        self._cells = cells = OwnCells(transaction, view, wall_clock)
        self._neighbours = neighbours = NeighbourClaims(transaction, view)
        self._blockers = BlockerTable(view, cells, neighbours)
        self._withdrawals = WithdrawalTracker(view, cells, wall_clock)
        self._positions = Positions(view, cells, self._withdrawals, self._apply_commits, self._schedule_step)
        self._freshness = Freshness(view, random_bytes, self._queue_message)
        self._gate = Gate(view, cells, self._blockers, self._withdrawals, self._freshness, wall_clock)
        self._kept_channels = KeptChannels(view, cells, neighbours)
        self._runs = RunScheduler(view, cells, self._gate, self._kept_channels)
        self._exchange = ClaimExchange(transaction, view, cells, neighbours, self._queue_message)
        self._cycles = CycleBreaker(view, cells, neighbours, self._gate, random_bytes, self._queue_message)
        self._inbox: list[tuple[str, ClearanceMessage]] = []
        self._held_messages: dict[str, dict[object, tuple[int, ClaimRequest | CycleProbe]]] = {}
        """By sender: (epoch, message) until that epoch is applied. A repeat replaces the last one."""
        self._outbox: list[tuple[str, ClearanceMessage]] = []
        self._synced_outbox: list[tuple[str, ClearanceMessage]] = []
        self._changed_peers: dict[str, bool] = {}
        """The peers whose blockers must be found again, each with whether more than a report has changed."""
        self._certainty_epoch = -1
        """The one with which all blockers were found."""
        self._overdue_check_at = -inf
        self._overdue, self._overdue_key = Overdue(), (-1, view.settings_version)
        self._has_event = True
        self._seen: object = None
        self._evaluated: object = None
        self._client_deadline = self._evaluate_at = -inf
        self._has_hook = False
        """The last client that asked for a run confirms by itself."""
        self._wake_at = inf
        view.attach_radios(self._positions)
        if not cells.is_stored:  # Only the rows that are written with a state can say otherwise.
            cells.claim_earlier_targets(view.collect_earlier_targets(wall_clock() - MAX_UPGRADE_LAG_S))
            if not cells.rows:  # Otherwise a neighbour may have moved with them, and has to report.
                neighbours.assume_targets()
        if not cells.header.has_statements:
            self._positions.record_stored_statements()
        if not view.is_store_intact:  # The first update can end the mark of a restored store.
            cells.header.has_had_state |= bool(view.saved_document.cells)  # That may have committed since.
            cells.record_loss()

    def keep_timers(self, previous: "Clearance") -> None:
        """Call it when a core restarts within its process, as it does after each write to a full disk."""
        self._withdrawals.keep_timer(previous._withdrawals)

    # Events

    def receive_peer(self, sender: str, message: ClearanceMessage) -> None:
        if len(self._inbox) < MAX_WAITING_MESSAGE_COUNT:
            self._inbox.append((sender, message))
            self._has_event = True

    def on_peer_reconnected(self, peer: str) -> None:
        """Call it also when `peer` comes online."""
        if self._cells.header.has_client:
            self._exchange.on_peer_reconnected(peer, self._clock())
            self._has_event = True

    def on_hook_stopped(self) -> None:
        """No radio follows an instruction until the next client asks, so no neighbour may go off for one."""
        if self._has_hook:
            self._client_deadline = -inf
            self._schedule_step()

    # The operator's requests

    def is_settling(self) -> bool:
        """Return whether the first request or probe of a waiting cell is unanswered."""
        self._evaluate_for_client()
        return self._is_current and self._has_open_query

    def is_checking_links(self) -> bool:
        """Return whether a person may read that a cell is clear only after an answer on its links."""
        self._evaluate_for_client()
        if not self._is_current:
            return False
        now, version = self._clock(), self._freshness.version
        statuses = {cell: self._gate.describe_cell(cell, False) for cell in self._cells.rows}
        due = [cell for cell, each in statuses.items() if each.state == "retune_due" and not each.must_stop]
        is_current = self._freshness.check_cells(due, now)
        if version != self._freshness.version:
            self._schedule_step()
        return not is_current and self._freshness.is_waiting

    @property
    def _has_open_query(self) -> bool:
        blocked = self._blockers.waits_for_report
        return self._cycles.has_first_wave or any(map(blocked, self._exchange.unanswered))

    def get_status(self) -> ClearanceStatus:
        self._evaluate_for_client()
        cells, header, stops = self._cells, self._cells.header, self._list_stops()
        if header.is_lost:
            names = {**self._view.saved_document.cells, **self._withdrawals.stops}
            statuses = {name: CellStatus("unknown", None, None, False, name in stops) for name in names}
        else:
            statuses = {
                name: self._gate.describe_cell(name, name in stops)
                for name in {**cells.state.targets, **cells.rows}
            }
        withdrawals = self._withdrawals.list_withdrawals()
        return ClearanceStatus(header.mode, self._view.applied_epoch, header.sequence, statuses, withdrawals)

    def issue_run(
        self,
        running: Collection[int],
        last_sequence: int = 0,
        is_confirming: bool = False,
        is_paused: bool = False,
    ) -> Run | None:
        """Return the cells that are clear and due, if there are any.

        `running` has the runs that the client still executes, and `last_sequence` is the last that it saw.
        With `is_confirming`, the cells of runs that were only delivered are cleared again.
        With `is_paused`, the run only has the cells that a deadline switches off.
        """
        return self.dispatch_run(running, last_sequence, is_confirming, is_paused, None).run

    def dispatch_run(
        self,
        running: Collection[int],
        last_sequence: int,
        is_confirming: bool,
        is_paused: bool,
        hooks: HookStatus | None,
    ) -> Dispatch:
        """Like `issue_run`, but the run fits the free slots of `hooks`."""
        dispatch = Dispatch(None, HookQueue(hooks.untold_cells if hooks else ()))
        if is_paused:
            self._evaluate_for_client()
            if not self._withdrawals.stops:
                return dispatch
        now, cells = self._clock(), self._cells
        if not is_paused:
            self._client_deadline = now + (HOOK_TIMEOUT_S if is_confirming else CLIENT_TIMEOUT_S)
            self._has_hook = is_confirming
        cells.set_mode("per_cell")
        # A deadline needs no leader. Until one has answered, the gate clears no cell.
        if may_instruct := self._is_current or (bool(self._withdrawals.stops) and not cells.header.is_lost):
            cells.witness_sequence(last_sequence)
            self._runs.abandon_runs(running, is_confirming)
        recorded = self._runs.record_hooks(hooks) if hooks and self._is_current else ()
        self._evaluate_for_client()
        version = self._freshness.version
        if may_instruct:
            stops = list(self._withdrawals.stops) if is_paused else self._list_stops()
            run, queue = self._runs.issue_run(stops, now, self._is_current and not is_paused, hooks)
            dispatch = Dispatch(run, replace(queue, recorded_cells=recorded))
        if self._transaction.needs_sync or version != self._freshness.version:
            self._schedule_step()
        return dispatch

    @property
    def is_manual(self) -> bool:
        return self._cells.header.mode == "manual"

    def list_running_sequences(self) -> set[int]:
        last = (row.last_instruction for row in self._cells.rows.values())
        return {each.sequence for each in last if each and each.stage is Stage.RUNNING}

    def witness_sequence(self, last_sequence: int) -> None:
        """Make every cell unknown if the store lacks the run `last_sequence`, which a client has seen."""
        if self._is_current and last_sequence > self._cells.header.sequence:
            self._cells.witness_sequence(last_sequence)
            self._schedule_step()

    def select_kept_channels(
        self, status: ClearanceStatus, told_channels: Mapping[str, int]
    ) -> dict[str, int]:
        """`status` is the result of `get_status`. See `Instructions.kept_channels`."""
        return self._kept_channels.select_channels(status.cells, told_channels)

    def split_cells(self, cells: Collection[str]) -> tuple[tuple[str, ...], ...]:
        """Partition `cells` into the sets that can retune independently. Call `get_status` first."""
        return self._gate.groups.split_run(cells)

    def list_unstored_stops(self, hooks: HookStatus, is_writable: bool) -> list[str]:
        """Return the cells that must go off although the store cannot record that."""
        self._evaluate_for_client()
        if self._cells.header.is_lost:  # Nobody can have confirmed a cell since its stop failed.
            return [*self._withdrawals.stops, *hooks.unstored_stops]
        forgotten = self._runs.list_forgotten_cells(hooks) if self._is_current else []
        return forgotten if is_writable else [*self._withdrawals.stops, *forgotten]

    def finish_run(self, sequence: int, outcome: RunOutcome, cells: Collection[str] | None = None) -> None:
        """Record the outcome for `cells`, by default all of the run. A repeated call changes nothing."""
        names = self._cells.list_run_cells(sequence) if cells is None else cells
        self._runs.finish_run(sequence, outcome, names, self._clock())
        self._schedule_step()

    def confirm_channels(self, channels: Mapping[str, int | None]) -> None:
        """Record what is really on the air. None is off."""
        for cell, channel in channels.items():
            self._check_cell(cell)
            if channel is not None and not 0 <= channel <= limits.MAX_CHANNEL:
                raise InputError(f"cell {cell!r}: channel is {channel}; expected 0 to {limits.MAX_CHANNEL}")
        self._positions.confirm_channels(channels)
        self._schedule_step()

    def confirm_assignment(self, assignment: Mapping[str, int]) -> None:
        """Record that every cell is on its channel of `assignment`, and off if that has none."""
        self._check_state()
        names = {**self._cells.state.targets, **self._cells.rows}
        self.confirm_channels({cell: assignment.get(cell) for cell in names})

    def force_cell(self, cell: str, target: int | None = None, idempotency_key: str | None = None) -> None:
        """Clear `cell` for its present target, whatever its window and its neighbours' claims and consent.

        That must be `target`, if one is given. A request with the cell's last key changes nothing.
        """
        self._check_cell(cell)
        cells = self._cells
        if idempotency_key is not None and cells.force_keys.get(cell) == idempotency_key:
            return
        self._evaluate_for_client()
        if (row := cells.rows.get(cell)) is not None and row.is_unknown:
            raise ConflictError(f"the channel of cell {cell!r} is unknown; confirm it first")
        if (present := cells.get_target(cell)) is None:
            raise ConflictError(f"cell {cell!r} is removed, so it has no target; switch it off")
        if target not in (None, present):
            raise ConflictError(
                f"the target of cell {cell!r} is now {present}, not {target}; nothing was cleared"
            )
        if self._gate.has_withdrawn_target(cell):
            raise ConflictError(f"the band plan has withdrawn {present}, the target of cell {cell!r}")
        if cell in self._withdrawals.stops:
            raise ConflictError(
                f"cell {cell!r} may be on a channel whose deadline has passed; confirm it first"
            )
        if idempotency_key is not None:
            cells.force_keys.put(cell, idempotency_key)
            self._transaction.require_sync()
        if row is not None:
            cells.force_cell(cell)
        self._schedule_step()

    def count_retunings(self) -> RetuningCounts:
        """Unlike `get_status`, it makes the agent ask no neighbour."""
        wall_time, rows = self._wall_clock(), self._cells.rows.values()
        overdue = find_overdue(self._view, self._cells, wall_time)
        unknown_count = sum(row.is_unknown for row in rows)
        return RetuningCounts(
            overdue.cell_count,
            max(wall_time - overdue.since, 0.0),
            sum(row.stage is Stage.FAILED for row in rows),
            len(self._view.saved_document.cells) if self._cells.header.is_lost else unknown_count,
        )

    def set_manual_mode(self) -> None:
        if self._cells.header.mode != "manual":
            self._cells.set_mode("manual")
            self._schedule_step()

    def _list_stops(self) -> list[str]:
        """Return the cells that must go off although they have a target."""
        stops = [*self._cycles.stops, *self._gate.list_held_cells()] if self._is_current else []
        return [*stops, *self._withdrawals.stops]

    def _check_state(self) -> None:
        if self._cells.header.is_lost:
            raise ConflictError("the agent has no channels in force; repeat the request once it has")

    def _check_cell(self, cell: str) -> None:
        self._check_state()
        if cell not in self._cells.rows and self._cells.get_target(cell) is None:
            raise InputError(f"cell {cell!r} is not in the document in force")

    def _evaluate_for_client(self) -> None:
        version = self.version
        self._cells.header.has_client = True
        self._evaluate(self._clock())
        if self.version != version:
            self._schedule_step()

    def _schedule_step(self) -> None:
        self._has_event = True
        self._request_step()

    # Stepping

    @property
    def _is_current(self) -> bool:
        return self._view.is_current and not self._cells.header.is_lost

    def _queue_message(self, peer: str, message: ClearanceMessage) -> None:
        self._outbox.append((peer, message))

    def step(self, now: float, output: AgentOutput) -> list[tuple[str, ClearanceMessage]]:
        """Add to the `output` of the agent's step, and return the messages that may be sent at once."""
        view, messages = self._view, self._synced_outbox
        self._apply_commits()
        self._freshness.follow_session(now)
        seen = (
            self._freshness.version,
            view.applied_epoch,
            view.is_current,
            view.settings_version,
            view.certainty_epoch,
            view.has_leader,
        )
        if self._has_event or now >= self._wake_at or seen != self._seen:
            self._seen, self._synced_outbox = seen, []
            self._handle_events(now)
            self._wake_at = min(self._wake_at, now + self._report_overdue(now))
            self._cells.save_header()
            disclosure_writes, self._exchange.disclosure_writes = self._exchange.disclosure_writes, {}
            output.disclosure_writes |= disclosure_writes
            output.writes |= self._transaction.take_writes()
            output.needs_sync |= self._transaction.needs_sync
            self._transaction.needs_sync = False
            if output.needs_sync or output.disclosure_writes:  # The next step begins after the sync.
                self._synced_outbox = self._outbox
            else:
                messages += self._outbox
            self._outbox, self._has_event = [], False
            if self._synced_outbox or view.has_request_for_leader:
                self._wake_at = now
        if self._wake_at < (inf if output.wake_at is None else output.wake_at):
            output.wake_at = self._wake_at
        return messages

    def _had_link(self, replaced: Mapping[str, LinkView | None], peer: str) -> bool:
        """Return whether `peer` was shown a cell before the commit that has `replaced` these links."""
        link = replaced[peer] if peer in replaced else self._view.get_link(peer)
        return link is not None and (bool(link.own_cells) or not link.is_verified)

    def _apply_commits(self) -> None:
        view, cells = self._view, self._cells
        if not (view.is_store_intact or cells.header.is_lost):
            self._has_event = True
            cells.record_loss()
        for epoch, state, links in view.take_commits():
            had_link = partial(self._had_link, {peer: old for peer, old, _ in links})
            cells.apply_state(state, epoch, had_link)
            for peer, old, new in links:
                self._neighbours.apply_link(peer, old, new, epoch)
                self._exchange.removed_constraints.apply_link(peer, old, new)
                if cells.header.has_client:
                    self._changed_peers[peer] = True
            self._has_event = True
        if view.is_current or view.is_absent:
            cells.end_catch_up()
        if view.take_lost_statement() and not cells.header.is_lost:
            cells.mark_unknown(int(self._wall_clock() * 1000))
            self._has_event = True
        if (lost_cells := view.take_lost_cells()) and cells.header.is_lost:
            cells.add_lost_cells(lost_cells)
        if cells.header.is_lost and view.is_current and (state := view.get_state()) is not None:
            cells.regain_state(state, view.applied_epoch)
            self._neighbours.forget_reports(view.applied_epoch)
            self._certainty_epoch, self._has_event = -1, True
        elif cells.header.is_lost and view.is_absent and not cells.header.has_had_state:
            cells.header.is_lost, self._has_event = (
                False,
                True,
            )  # An empty store of a new member lacks nothing.

    def _handle_events(self, now: float) -> None:
        inbox, self._inbox = self._inbox, []
        for sender, message in inbox:
            if isinstance(message, ClaimReport):
                self._exchange.receive_report(sender, message)
                if self._cells.header.has_client:
                    self._changed_peers.setdefault(sender, False)
            elif isinstance(message, ClaimAck):
                self._exchange.receive_ack(sender, message)
            elif isinstance(message, LinkQuery):
                self._freshness.receive_query(sender, message)
            elif isinstance(message, LinkAnswer):
                self._freshness.receive_answer(sender, message, now)
            elif not isinstance(message, CycleAnswer):
                self._hold_message(sender, message)
        query_at = self._freshness.send_queries(self._collect_waiting_peers, now)
        self._evaluate(now)
        self._exchange.record_owed_reports(now)
        self._wake_at = min(self._evaluate_at, query_at)
        if not self._is_current:
            return
        self._answer_messages(now)
        for sender, message in inbox:
            if isinstance(message, CycleAnswer):
                self._cycles.receive_answer(sender, message, now)
                self._evaluate(now)
        self._cycles.start_waves(now)
        self._exchange.send_messages(now)
        query_at = self._freshness.send_queries(self._collect_waiting_peers, now)
        self._evaluate(now)
        self._wake_at = min(
            self._evaluate_at, query_at, self._exchange.get_wake_time(), self._cycles.timers.get_next_time()
        )

    def _collect_waiting_peers(self) -> set[str]:
        return {peer for cell in self._cells.rows for peer in self._view.list_declared_peers(cell)}

    def _report_overdue(self, now: float) -> float:
        """Return the delay after which the report changes without an event."""
        wall_time, key = self._wall_clock(), (self._cells.change_count, self._view.settings_version)
        if key != self._overdue_key or wall_time >= self._overdue.changes_at:
            if len(self._cells.rows) > _MAX_PROMPT_ROW_COUNT and now < self._overdue_check_at:
                return self._overdue_check_at - now
            self._overdue_check_at = now + _OVERDUE_INTERVAL_S
            self._overdue, self._overdue_key = find_overdue(self._view, self._cells, wall_time), key
            count = self._overdue.cell_count
            self._view.report_overdue(count, max(int(self._overdue.since), 0) if count else 0)
        return self._overdue.changes_at - wall_time

    def _hold_message(self, sender: str, message: ClaimRequest | CycleProbe) -> None:
        held = self._held_messages.setdefault(sender, {})
        if isinstance(message, ClaimRequest):
            epoch, key = message.epoch, None
        else:
            epoch, key = message.wave.epoch, (message.cell, message.visit_id)
        held[key] = (epoch, message)
        if len(held) > MAX_HELD_MESSAGE_COUNT:
            del held[next(iter(held))]
        if epoch > self._view.applied_epoch:
            self._view.request_catch_up()

    def _answer_messages(self, now: float) -> None:
        for sender, held in list(self._held_messages.items()):
            for key in [key for key, (epoch, _) in held.items() if epoch <= self._view.applied_epoch]:
                if isinstance(message := held.pop(key)[1], ClaimRequest):
                    self._exchange.receive_request(sender)
                else:
                    self._cycles.receive_probe(sender, message, now)
            if not held:
                del self._held_messages[sender]

    def _evaluate(self, now: float) -> None:
        """Bring the blockers, the gate and the cycles up to date. Without a client, nothing reads them."""
        view, cells = self._view, self._cells
        retargeted, cells.retargeted_cells = cells.retargeted_cells, {}
        is_changed = self._withdrawals.follow_session(now) or now >= self._evaluate_at
        if not cells.header.has_client:
            self._positions.lift_bars()
            self._evaluate_at = inf
            return
        peers, self._changed_peers = self._changed_peers, {}
        peers |= dict.fromkeys(view.take_redeclared_peers(), True)
        if self._certainty_epoch != view.certainty_epoch:
            self._certainty_epoch = view.certainty_epoch
            peers |= dict.fromkeys(view.list_linked_peers(), True)
        for cell in retargeted:
            named = view.list_declared_peers(cell) if cell in cells.rows else ()
            peers |= dict.fromkeys((*named, *self._blockers.by_cell.get(cell, ())), True)
        for peer, is_new_need in peers.items():
            link = view.get_link(peer)
            is_changed |= self._blockers.update_peer(peer, link) or is_new_need
            is_needed = (
                link is not None
                and link.is_verified
                and (self._blockers.waits_for_report(peer) or self._neighbours.lacks_report(peer, link))
            )
            self._exchange.set_report_needed(peer, is_needed, is_new_need, now)
        is_ready = self._is_current and (cells.header.mode == "manual" or now < self._client_deadline)
        has_hook = cells.header.mode != "manual" and self._has_hook
        inputs = (
            has_hook,
            cells.change_count,
            view.settings_version,
            self._is_current,
            is_ready,
            self._freshness.version,
        )
        if not is_changed and (inputs, len(self._cycles.stops), self._has_open_query) == self._evaluated:
            return
        delay_s = self._withdrawals.update_stops(now)
        if self._positions.lift_bars():
            delay_s = self._withdrawals.update_stops(now)
        delay_s = min(delay_s, self._gate.update_cells() - self._wall_clock())
        if cells.header.mode == "manual":
            cells.record_cleared_targets(self._gate.is_clear)
        self._cycles.update_cells(is_ready, has_hook, now)
        self._evaluated = (inputs, len(self._cycles.stops), self._has_open_query)
        self._evaluate_at = min(
            now + min(max(delay_s, 0.001), MAX_WINDOW_SLEEP_S) if delay_s < inf else inf,
            self._runs.get_retry_time(now),
            self._client_deadline if cells.rows and now < self._client_deadline else inf,
        )
        self.version += 1
