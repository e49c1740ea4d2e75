"""Forms the runs of instructions. Each is cleared when a client takes it, and none is ever repeated."""

from collections.abc import Collection, Iterable, Mapping

from chanmesh.clearance.gate import Gate
from chanmesh.clearance.kept_channels import KeptChannels
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.rows import Instruction, Stage
from chanmesh.core.agent.committed_view import CommittedView
from chanmesh.hooks.run_selection import Dispatch, Group, RunSelector, collect_busy_channels
from chanmesh.model.clearance import Run, RunOutcome
from chanmesh.model.instructions import HookQueue, HookStatus

_RETRY_STAGES = (Stage.FAILED, Stage.LOST)
_STAGES = {"delivered": Stage.DELIVERED, "failed": Stage.FAILED, "split": Stage.LOST}


class RunScheduler:
    def __init__(self, view: CommittedView, cells: OwnCells, gate: Gate, kept_channels: KeptChannels) -> None:
        self._view = view
        self._cells = cells
        self._gate = gate
        self._kept_channels = kept_channels
        self._selector = RunSelector()

    def get_retry_time(self, now: float) -> float:
        self._selector.retain_cells(self._cells.rows)
        return self._selector.get_retry_time(now)

    def abandon_runs(self, running: Collection[int], is_confirming: bool) -> None:
        """End the runs in progress that `running` lacks, and with `is_confirming` the delivered ones."""
        stages = (Stage.RUNNING, Stage.DELIVERED) if is_confirming else (Stage.RUNNING,)
        for cell, row in list(self._cells.rows.items()):
            if (last := row.last_instruction) and last.stage in stages and last.sequence not in running:
                self._cells.end_instruction(cell, last.sequence, Stage.LOST)

    def finish_run(self, sequence: int, outcome: RunOutcome, names: Collection[str], now: float) -> list[str]:
        """Return the cells that this has confirmed."""
        confirmed = []
        for cell in names:
            if outcome == "done":
                if self._cells.confirm_instruction(cell, sequence):
                    confirmed.append(cell)
                    self._selector.record_outcome(cell, None, outcome, now)
            elif self._cells.end_instruction(cell, sequence, _STAGES[outcome]):
                self._selector.record_outcome(cell, self._cells.rows[cell].last_channel, outcome, now)
        return confirmed

    # What the hooks have done without the store

    def record_hooks(self, hooks: HookStatus) -> tuple[str, ...]:
        """Return `HookQueue.recorded_cells`. Nothing that `hooks` says confirms a channel."""
        cells, busy = self._cells, collect_busy_channels(hooks)
        cells.advance_sequence(hooks.last_unstored_sequence)
        for hook in hooks.running:  # A confirmation by hand may have ended the run, but not its hook.
            for cell, channel in hook.channels.items():
                row = cells.get_row(cell)
                is_unclaimed = channel not in (None, cells.get_target(cell)) and not row.is_unknown
                if is_unclaimed and row.stage is not Stage.RUNNING:
                    cells.add_instruction(cell, Instruction(channel, hook.sequence, hook.sequence))
        stopped = hooks.unstored_stops.keys() - busy.keys()
        for cell in sorted(stopped):
            if cell not in cells.rows and cell in cells.state.targets:
                cells.add_instruction(cell, Instruction(cells.get_target(cell), 0, 0, Stage.LOST))
            elif (row := cells.get_row(cell)).is_unknown and not row.instructions:
                # A person may have started the radio since, so only another stop shows that it is off.
                cells.add_instruction(cell, Instruction(None, 0, 0, Stage.LOST))
        ended = stopped | (hooks.told_channels.keys() - cells.state.targets.keys() - cells.rows.keys())
        return tuple(sorted(ended.difference(self.list_forgotten_cells(hooks))))

    def list_forgotten_cells(self, hooks: HookStatus) -> list[str]:
        absent = hooks.told_channels.keys() - self._cells.state.targets.keys()
        saved = self._view.saved_document.cells
        return sorted(cell for cell in absent if cell not in saved and not self._cells.has_record(cell))

    # New runs

    def _is_due(self, cell: str, channel: int | None, now: float) -> bool:
        """Return whether `cell` needs to be told `channel`, even if no other cell needs it to move."""
        row = self._cells.get_row(cell)
        if row.last_channel != channel or (row.is_unknown and row.stage is None):
            return row.stage is not Stage.RUNNING
        if row.stage is Stage.FAILED:
            return not self._selector.is_delayed(cell, now)
        return row.stage not in (Stage.RUNNING, Stage.DELIVERED)

    def _list_cleared_cells(self, now: float) -> list[str]:
        cells, gate = self._cells, self._gate
        cleared: set[str] = set()
        for cell in cells.rows:
            if (
                cell not in cleared
                and self._is_due(cell, cells.get_target(cell), now)
                # After a failure, the cells that it needs move first, so that a broken radio delays none.
                and not (cells.rows[cell].stage in _RETRY_STAGES and gate.needs_independent_cell(cell))
                and gate.may_start(cell, now)
            ):
                cleared |= gate.get_group(cell)
        return sorted(cleared)

    def _list_failed_repetitions(self, now: float) -> list[str]:
        """Return the due cells whose only unconfirmed run has told them the target that they were on."""
        cells = self._cells
        return [
            cell
            for cell, row in cells.rows.items()
            if len(row.instructions) == 1 and row.instructions[0].first_sequence and row.confirmed is not None
            if row.collect_claims() == {row.last_channel} == {cells.get_target(cell)}
            if self._is_due(cell, row.confirmed, now)
        ]

    def _select_repeated_targets(self, names: Iterable[str], stops: Collection[str]) -> dict[str, int]:
        """Return the targets that `names` are confirmed on, and may be told again without any report."""
        cells = self._cells
        if self._view.is_observing:
            return {}
        targets = {
            cell: cells.state.targets[cell]
            for cell in names
            if cell in cells.state.targets and cells.state.document.cells[cell].observed is None
        }
        excluded = self._kept_channels.find_conflicting_cells(targets, needs_reports=False).union(stops)
        return {cell: target for cell, target in targets.items() if cell not in excluded}

    def _split_groups(self, channels: Mapping[str, int | None]) -> list[Group]:
        """A cell that goes off needs no other, so it is alone unless a cell that starts needs it."""
        starts = [cell for cell, channel in channels.items() if channel is not None]
        moving = {each for cell in starts for each in self._gate.get_group(cell) if each in channels}
        return sorted([*self._gate.groups.split_run(moving), *((cell,) for cell in channels.keys() - moving)])

    def issue_run(
        self, stops: Collection[str], now: float, may_start: bool, hooks: HookStatus | None
    ) -> Dispatch:
        """The gate must be up to date with the applied epoch. `stops` are the cells that must go off."""
        cells, busy = self._cells, collect_busy_channels(hooks)
        untold = hooks.untold_cells if hooks else ()
        channels: dict[str, int | None] = {}
        if may_start:
            # Each other untold cell gets a run when it is clear.
            settled = [
                each for each in (cells.state.targets if untold is None else untold) if each not in cells.rows
            ]
            channels |= self._select_repeated_targets((*settled, *self._list_failed_repetitions(now)), stops)
            untold = tuple(cell for cell in settled if cell in channels)
            channels |= {cell: cells.get_target(cell) for cell in self._list_cleared_cells(now)}
        repeated = (cell for cell, row in cells.rows.items() if row.is_unknown and row.instructions)
        channels |= {cell: None for cell in (*stops, *repeated) if self._is_due(cell, None, now)}
        due = [group for group in self._split_groups(channels) if busy.keys().isdisjoint(group)]
        groups, waiting = self._selector.select_groups(due, channels, hooks)
        selected = {cell: channels[cell] for cell in sorted(cell for group in groups for cell in group)}
        queue = HookQueue(
            untold and tuple(cell for cell in untold if cell not in selected),
            bool(waiting),
            (
                *(cell for cell in waiting if channels[cell] is None),
                *(cell for cell in stops if busy.get(cell) is not None),
            ),
        )
        if not selected:
            return Dispatch(None, queue)
        changes = {cell: (cells.get_row(cell).confirmed, channel) for cell, channel in selected.items()}
        unchanged = tuple(
            cell
            for cell, (old, new) in changes.items()
            if old == new and cells.get_row(cell).collect_claims() == {new}
        )
        sequence = cells.issue_instructions(selected)
        return Dispatch(Run(sequence, changes, groups, self._view.applied_epoch, unchanged=unchanged), queue)
