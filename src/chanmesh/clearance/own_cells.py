"""The own cells' claims: the channels that each radio may be on.

A channel is claimed before any client can learn that the cell may use it, and only a confirmation releases
it. Each change requires a sync, which precedes the client's reply and the reports to the neighbours.
"""

from collections.abc import Callable, Collection, Mapping
from copy import copy

from msgspec.structs import replace

from chanmesh.clearance.groups import list_couplings
from chanmesh.clearance.rows import (
    CELL_PREFIX,
    FORCE_KEY_PREFIX,
    HEADER_KEY,
    REMOVED_PREFIX,
    VERSION_PREFIX,
    CellRow,
    Header,
    Instruction,
    Stage,
)
from chanmesh.core.agent.committed_view import CommittedView, StateView
from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.clearance import ClearanceMode
from chanmesh.model.document import Document

NO_STATE = StateView({}, Document("", {}), {}, {})


def _add_channels(channels: tuple[int, ...], *added: int | None) -> tuple[int, ...]:
    return tuple(sorted({*channels, *(each for each in added if each is not None)}))


def _is_observed(cell: str, state: StateView) -> bool:
    return cell in state.document.cells and state.document.cells[cell].observed is not None


class OwnCells:
    def __init__(
        self, transaction: Transaction, view: CommittedView, wall_clock: Callable[[], float]
    ) -> None:
        self._transaction = transaction
        self._view = view
        self._wall_clock = wall_clock
        self._stored_header = transaction.load(HEADER_KEY, Header)
        self.is_stored = self._stored_header is not None
        self.header = copy(self._stored_header) or Header()
        self.rows = Table(transaction, CELL_PREFIX, str, CellRow)
        self._removed = Table(transaction, REMOVED_PREFIX, str, bool)
        """The removed and renamed cells, until they are on the air again. An old file has their `current`."""
        self._versions = Table(transaction, VERSION_PREFIX, str, int)
        """By peer, because one version for all would date each change of a cell that the peer cannot see."""
        self.force_keys = Table(transaction, FORCE_KEY_PREFIX, str, str)
        """By cell: the idempotency key of its last forced clearance."""
        self.barred_cells = {cell for cell, row in self.rows.items() if row.is_target_barred}
        self.state = view.get_state() or NO_STATE
        self.state_epoch = view.applied_epoch
        """No later epoch has changed a target or a rule."""
        self._inherited: set[str] | None = None
        """The cells whose targets date from before the start, and are unconfirmed. None stands for all.

        A store that has silently gone back may have issued those targets.
        """
        self.change_count = 0
        self.retargeted_cells: dict[str, None] = {}
        """The cells whose blockers may have changed, until the reader takes them."""
        self.report_peers: dict[str, bool] = {}
        """The neighbours that are owed a report, each with whether it needs an acknowledgement."""

    def get_target(self, cell: str) -> int | None:
        return self.state.targets.get(cell)

    def get_row(self, cell: str) -> CellRow:
        """Return the stored row of `cell`, or that of a cell which is on its target."""
        return self.rows.get(cell) or CellRow(self.get_target(cell), self._wall_clock())

    def get_reported_channels(self, cell: str) -> set[int] | None:
        """Return the claims and the target of `cell`, or None if its channel is unknown."""
        row, target = self.rows.get(cell), self.get_target(cell)
        if row is not None and row.is_unknown:
            return None
        return (row.collect_claims() if row else set()) | (set() if target is None else {target})

    def get_report_version(self, peer: str) -> int:
        return self._versions.get(peer, self.header.version)

    def save_header(self) -> None:
        self.header.has_had_state |= self.state is not NO_STATE
        self.header.has_statements = self.header.has_had_state
        if self.header != (self._stored_header or Header()):
            self._stored_header = copy(self.header)
            self._transaction.put(HEADER_KEY, self._stored_header)

    def _read_clock_ms(self) -> int:
        return int(self._wall_clock() * 1000)

    def _put_row(self, cell: str, row: CellRow, previous: set[int] | None) -> None:
        """Store `row`. `previous` is the result of `get_reported_channels` before the change."""
        target, old_row = self.get_target(cell), self.rows.get(cell)
        is_settled = row.confirmed == target and not (row.is_unknown or row.instructions)
        if is_settled and row.collect_claims() <= {target}:
            self.rows.remove(cell)
        else:
            self.rows.put(cell, row)
        if row.is_target_barred and cell in self.rows:
            self.barred_cells.add(cell)
        if (
            old_row is None
            or cell not in self.rows
            or (old_row.is_new, old_row.confirmed) != (row.is_new, row.confirmed)
        ):
            self.retargeted_cells[cell] = None
        self.change_count += 1
        self._transaction.require_sync()
        if old_row is not None and old_row.removed_claims and not row.removed_claims:
            for peer in old_row.peers:
                self._raise_version(peer)
                self.report_peers.setdefault(peer, False)
        if (channels := self.get_reported_channels(cell)) == previous:
            return
        for peer in self.state.peers_by_cell.get(cell, ()) if target is not None else row.peers:
            self._raise_version(peer)
            if channels is not None:
                needs_ack = previous is None or not channels <= previous
                self.report_peers[peer] = needs_ack or self.report_peers.get(peer, False)

    def _raise_version(self, peer: str) -> None:
        """The clock keeps the versions of a replaced store above those of the lost one."""
        self._versions.put(peer, max(self.get_report_version(peer) + 1, self._read_clock_ms()))

    def _update_row(self, cell: str, row: CellRow) -> None:
        self._put_row(cell, row, self.get_reported_channels(cell))

    # Epochs

    def apply_state(self, state: StateView | None, epoch: int, had_link: Callable[[str], bool]) -> None:
        """`had_link` tells whether a peer had a link before `epoch`, and so was shown its shared cells."""
        old = self.state
        if self.header.is_lost or state is None:
            if old is not NO_STATE:  # The radios of a removed member are not followed.
                self.header.has_had_state = True
                self.record_loss()
            return
        if state.targets is old.targets and state.document is old.document and state.rules is old.rules:
            self.state = state  # The epoch has changed only links.
            return
        changed = {
            cell: self.get_reported_channels(cell)
            for cell in ({**old.targets, **state.targets} if state.targets != old.targets else ())
            if old.targets.get(cell) != state.targets.get(cell)
        }
        if changed or state.rules != old.rules or state.document.rules != old.document.rules:
            self.state_epoch, self.change_count = epoch, self.change_count + 1
        self.state = state
        renamed = self._find_renamed_cells(changed, old)
        for cell, previous in changed.items():
            row, target = self._retarget_cell(cell, old, cell in renamed), state.targets.get(cell)
            if target is None:
                earlier = self.get_row(cell).peers  # Those of an earlier removal.
                row = replace(
                    row, peers=tuple(each for each in row.peers if each in earlier or had_link(each))
                )
            if previous is not None:  # The neighbours learn the new target from the log.
                previous |= set() if cell in old.targets else row.collect_claims()  # It is shared anew.
                previous |= set() if target is None else {target}
            self.retargeted_cells[cell] = None
            self._put_row(cell, row, previous)

    def _get_current(self, cell: str) -> int | None:
        """A later save may have corrected the `current` of an added cell."""
        saved = self._view.saved_document.cells.get(cell)
        return (saved if saved and saved.current is not None else self.state.document.cells[cell]).current

    def _find_renamed_cells(self, changed: Collection[str], old: StateView) -> set[str]:
        """Return each added cell whose `current` may be a copy from a cell that the same epoch removes."""
        added = [cell for cell in changed if cell not in old.targets]
        if not (added and (removed := [cell for cell in changed if cell not in self.state.targets])):
            return set()
        previous, channels = self._view.collect_previous_channels(), set()
        for cell in removed:  # `get document` gives a cell its target as `current`.
            channels |= {old.document.cells[cell].current, old.targets[cell], *previous.get(cell, ())}
        return {cell for cell in added if self._get_current(cell) in channels}

    def _retarget_cell(self, cell: str, old: StateView, is_renamed: bool) -> CellRow:
        row, old_target = self.rows.get(cell), old.targets.get(cell)
        current = self._get_current(cell) if old_target is None else None
        if row is None and old_target is None:
            return self._create_row(cell, current, is_renamed)
        row = row or CellRow(old_target, self._wall_clock())
        # The gate has kept such a cell off its old target since its channel was confirmed.
        was_staying = row.is_unplanned and row.confirmed is not None and not row.is_forced
        was_staying &= all(_is_observed(cell, each) for each in (old, self.state))
        may_have_moved = not (row.is_target_barred or was_staying or old_target == row.confirmed)
        is_unplanned = _is_observed(cell, self.state) or (row.is_unplanned and self._view.is_observing)
        row = replace(row, is_forced=False, is_target_barred=False, is_converted=False)
        is_inherited = self._take_inherited(cell)
        if old_target is None:  # It is added again before its removal was confirmed.
            if row.is_unknown or not (claims := tuple(sorted(row.collect_claims()))):
                return replace(row, is_new=True, peers=(), couplings=())
            targets = _add_channels(row.manual_targets, current)
            return replace(
                row, is_new=True, manual_targets=targets, removed_claims=row.removed_claims or claims
            )
        if may_have_moved and (is_inherited or self.header.mode == "manual"):
            row = replace(row, manual_targets=_add_channels(row.manual_targets, old_target))
            if not (self.header.has_client or cell in old.peers_by_cell):  # No neighbour was in its way.
                row = replace(row, cleared_targets=row.manual_targets)
        if cell in self.state.targets:
            return replace(row, is_unplanned=is_unplanned)
        self._removed.put(cell, True)
        couplings = tuple(each for each in list_couplings(old.rules) if cell in each.cells)
        peers = tuple(dict.fromkeys((*row.peers, *old.peers_by_cell.get(cell, ()))))
        couplings = (*row.couplings, *couplings)
        return replace(row, peers=peers, couplings=couplings, is_unplanned=False, removed_claims=())

    def end_catch_up(self) -> None:
        """The epochs from before the start are applied. Later calls change nothing."""
        if self._inherited is None:
            self._inherited = set(self.rows)

    def _take_inherited(self, cell: str) -> bool:
        """Return whether the target of `cell` dates from before the start. Its next one does not."""
        if self._inherited is None:
            return True
        is_inherited = cell in self._inherited
        self._inherited.discard(cell)
        return is_inherited

    def _create_row(self, cell: str, current: int | None, is_renamed: bool) -> CellRow:
        if is_renamed or cell in self._removed:  # `current` may be old, so it is only a claim.
            self._removed.put(cell, True)
            return CellRow(None, self._wall_clock(), is_new=True, manual_targets=_add_channels((), current))
        # A hook tunes each cell that it is given, so it gets even `current` only in a cleared run.
        is_observed = _is_observed(cell, self.state)
        needs_run = self.header.mode != "manual" and current == self.get_target(cell) and not is_observed
        instructions = (Instruction(current, 0, 0, Stage.LOST),) if needs_run else ()
        since, is_new = self._wall_clock(), current is None
        row = CellRow(current, since, is_new, instructions=instructions, is_unplanned=is_observed)
        earlier = self.state.document.cells[cell].current  # As in `add_stated_channel`.
        return (
            row
            if is_observed or earlier in (None, current)
            else replace(row, manual_targets=_add_channels((), earlier))
        )

    def has_record(self, cell: str) -> bool:
        """Return whether the store knows better than a document's `current` which channel `cell` is on."""
        return not self.header.is_lost and (cell in self.rows or cell in self._removed)

    def retire_pending_cell(self, cell: str, channel: int) -> None:
        """Treat `cell`, which is on `channel` and not in force, as removed, so that it is switched off."""
        self._removed.put(cell, True)
        self._update_row(cell, CellRow(channel, self._wall_clock()))

    def collect_possible_channels(self, cell: str) -> set[int]:
        """Return the claims of `cell`, with its target if a person may have used that without a run."""
        row, target = self.get_row(cell), self.get_target(cell)
        may_use_target = self.header.mode == "manual" and not row.is_target_barred
        return row.collect_claims() | ({target} if may_use_target and target is not None else set())

    def find_stale_claims(self) -> dict[str, set[int] | None]:
        """Return the channels other than its target that each cell may be on. None stands for any."""
        stale = {
            cell: None if row.is_unknown else row.collect_claims() - {self.get_target(cell)}
            for cell, row in self.rows.items()
        }
        return {cell: channels for cell, channels in stale.items() if channels is None or channels}

    # Losses

    def record_loss(self) -> None:
        """The store is old or empty, so its rows may lack any instruction and confirmation."""
        self.header.is_lost, self.state = True, NO_STATE
        self.change_count += 1

    def add_lost_cells(self, peers_by_cell: Mapping[str, Collection[str]]) -> None:
        """These may be on the air. `regain_state` keeps the rows of those that the new state lacks."""
        for cell, peers in peers_by_cell.items():
            row = self.rows.get(cell) or CellRow(None, self._wall_clock(), is_new=True, is_unknown=True)
            self.rows.put(cell, replace(row, peers=tuple(sorted({*row.peers, *peers}))))

    def claim_earlier_targets(self, targets: Mapping[str, Collection[int]]) -> None:
        """Without any confirmation, a cell may still be on one of its `targets`."""
        for cell in sorted(targets.keys() & self.state.targets.keys()):
            if channels := tuple(sorted(set(targets[cell]) - {self.get_target(cell)})):
                self._update_row(
                    cell,
                    CellRow(
                        self.get_target(cell), self._wall_clock(), manual_targets=channels, is_converted=True
                    ),
                )

    def regain_state(self, state: StateView, epoch: int) -> None:
        self.header.is_lost, self.state, self.state_epoch = False, state, epoch
        self.rows.remove(
            *[cell for cell, row in self.rows.items() if not (row.peers or cell in state.targets)]
        )
        self.mark_unknown(self._read_clock_ms())

    def mark_unknown(self, min_sequence: int) -> None:
        """Make every cell unknown, and continue the runs above `min_sequence`."""
        self.header.sequence = max(self.header.sequence, min_sequence)
        self._transaction.require_sync()
        is_expired = self._view.scheduled_plan.schedule.is_expired
        for cell in {**self.state.targets, **self.rows}:
            row, entry = self.rows.get(cell), self.state.document.cells.get(cell)
            earlier = (*row.collect_claims(), *row.suspected) if row else (entry and entry.current,)
            # A deadline that has passed has already stopped the cell, if it was on such a channel.
            suspected = tuple(each for each in _add_channels((), *earlier) if not is_expired(each))
            unknown = CellRow(None, self._wall_clock(), is_new=True, is_unknown=True, suspected=suspected)
            if row is not None and entry is None:
                unknown = replace(unknown, peers=row.peers, couplings=row.couplings)
            self._update_row(cell, unknown)

    # Clients

    def set_mode(self, mode: ClearanceMode) -> None:
        was_manual = self.header.mode == "manual"
        if mode == self.header.mode:
            return
        self.header.mode, self.change_count = mode, self.change_count + 1
        self._transaction.require_sync()
        for cell, row in list(self.rows.items()) if was_manual or mode == "manual" else ():
            instructed = [each.channel for each in row.instructions]
            has_target = was_manual and not row.is_target_barred
            targets = _add_channels(row.manual_targets, *instructed, *[self.get_target(cell)] * has_target)
            row = replace(row, cleared_targets=_add_channels(row.cleared_targets, *instructed))
            confirmed = row.confirmed
            if any(each.channel is None for each in row.instructions):  # The radio may be off.
                confirmed, targets = None, _add_channels(targets, confirmed)
            self._update_row(cell, replace(row, confirmed=confirmed, instructions=(), manual_targets=targets))

    def witness_sequence(self, last_sequence: int) -> None:
        """Compare the store with a client that has seen the runs up to `last_sequence`."""
        if last_sequence > self.header.sequence:
            self.mark_unknown(max(last_sequence, self._read_clock_ms()))

    def advance_sequence(self, min_sequence: int) -> None:
        if min_sequence > self.header.sequence:
            self.header.sequence = min_sequence
            self._transaction.require_sync()

    def issue_instructions(self, channels: Mapping[str, int | None]) -> int:
        """Claim `channels` for a new run, and return its sequence."""
        sequence = self.header.sequence = self.header.sequence + 1
        for cell, channel in channels.items():
            row, first_sequence = self.get_row(cell), sequence
            earlier = row.instructions
            if earlier and earlier[-1].channel == channel:
                first_sequence, earlier = earlier[-1].first_sequence, earlier[:-1]
            instruction = Instruction(channel, first_sequence, sequence)
            is_unplanned = row.is_unplanned and channel is None
            self._update_row(
                cell, replace(row, instructions=(*earlier, instruction), is_unplanned=is_unplanned)
            )
        return sequence

    def add_instruction(self, cell: str, instruction: Instruction) -> None:
        """Record one that a hook has followed or is following, and that the store lacks."""
        row = self.get_row(cell)
        self._update_row(cell, replace(row, instructions=(*row.instructions, instruction)))

    def list_run_cells(self, sequence: int) -> list[str]:
        return [
            cell
            for cell, row in self.rows.items()
            if any(sequence in (each.first_sequence, each.sequence) for each in row.instructions)
        ]

    def confirm_instruction(self, cell: str, sequence: int) -> bool:
        """The radio has followed run `sequence`. Return whether that is new. Later runs stay claimed."""
        row = self.rows.get(cell)
        for index, each in enumerate(row.instructions if row else ()):
            if row and each.first_sequence <= sequence <= each.sequence:
                self._confirm_channel(cell, row, each.channel, row.instructions[index + 1 :])
                return True
        return False

    def confirm_channel(self, cell: str, channel: int | None, is_target_barred: bool = False) -> None:
        """The radio is on `channel`. A run in progress can still move it."""
        row = self.get_row(cell)
        row = replace(row, is_unplanned=row.is_unplanned or self._view.is_observing)
        is_pending = row.stage is Stage.RUNNING and row.last_channel != channel
        self._confirm_channel(
            cell, row, channel, row.instructions[-1:] if is_pending else (), is_target_barred
        )

    def _confirm_channel(
        self,
        cell: str,
        row: CellRow,
        channel: int | None,
        remaining: tuple[Instruction, ...],
        is_target_barred: bool = False,
    ) -> None:
        self._take_inherited(cell)
        self._view.report_confirmation()
        if channel is not None and cell in self.state.targets:
            self._removed.remove(cell)
        is_removed = cell not in self.state.targets or channel in row.removed_claims
        confirmed = CellRow(
            channel,
            row.since,
            is_new=row.is_new and channel is None,
            is_forced=row.is_forced and not is_target_barred,
            instructions=remaining,
            peers=row.peers if is_removed else (),
            couplings=row.couplings if is_removed else (),
            removed_claims=row.removed_claims if is_removed else (),
            is_unplanned=channel is not None and (row.is_unplanned or channel not in row.collect_claims()),
            is_target_barred=is_target_barred,
            follows_loss=row.is_unknown or (row.follows_loss and channel == row.confirmed),
        )
        self._update_row(cell, confirmed)

    def add_stated_channel(self, cell: str, channel: int, is_target_barred: bool) -> None:
        """The radio is on `channel` according to a file. That may be an old one, so no claim is released."""
        row = self.get_row(cell)
        if not (row.is_unknown or (row.is_new and cell in self._removed)):
            claims = _add_channels((), *self.collect_possible_channels(cell))
            row = replace(row, confirmed=channel, is_new=False, manual_targets=claims, is_unplanned=True)
            is_target_barred = is_target_barred and not row.is_forced
            self._update_row(cell, replace(row, is_stated=True, is_target_barred=is_target_barred))

    def lift_bar(self, cell: str) -> None:
        self.barred_cells.discard(cell)
        if (row := self.rows.get(cell)) is not None and row.is_target_barred:
            self._update_row(cell, replace(row, is_target_barred=False))

    def record_cleared_targets(self, is_clear: Callable[[str], bool]) -> None:
        """In the mode `manual`, a person may use each target that `is_clear`. It needs no sync."""
        for cell, row in list(self.rows.items()):
            if (target := self.get_target(cell)) not in (None, *row.cleared_targets) and is_clear(cell):
                self.rows.put(cell, replace(row, cleared_targets=_add_channels(row.cleared_targets, target)))

    def end_instruction(self, cell: str, sequence: int, stage: Stage) -> bool:
        """Return whether the last instruction of `cell` is that of run `sequence`, and has changed."""
        row = self.rows.get(cell)
        last = row and row.last_instruction
        if not row or not last or last.sequence != sequence or last.stage is stage:
            return False
        self._update_row(
            cell, replace(row, instructions=(*row.instructions[:-1], replace(last, stage=stage)))
        )
        return True

    def force_cell(self, cell: str) -> None:
        self._update_row(cell, replace(self.rows[cell], is_forced=True, is_target_barred=False))
