"""The stored state of clearance. A cell without a row is on its target, and claims nothing else."""

from enum import IntEnum

from msgspec import Struct

from chanmesh.model.clearance import ClearanceMode
from chanmesh.model.rules import Constraint

PREFIX = "clearance/"
HEADER_KEY = f"{PREFIX}header"
CELL_PREFIX = f"{PREFIX}cell/"
REMOVED_PREFIX = f"{PREFIX}removed/"
PEER_PREFIX = f"{PREFIX}peer/"
FORCE_KEY_PREFIX = f"{PREFIX}force_key/"
UNACKNOWLEDGED_PREFIX = f"{PREFIX}unacknowledged/"
VERSION_PREFIX = f"{PREFIX}version/"


class Header(Struct, gc=False, omit_defaults=True):
    mode: ClearanceMode = "manual"
    has_client: bool = False
    """A client has asked for a run or for the cells' states. Until then, no neighbour is asked anything."""
    sequence: int = 0
    """The number of the last run."""
    version: int = 0
    """The `ClaimReport.version` of the peers that have no row of their own. Only 0.7.0 has raised it."""
    has_had_state: bool = False
    is_lost: bool = False
    """The cells of the next state in force are unknown."""
    has_statements: bool = False
    """The rows have what the saved document states. Release 0.7.0 stored that only with its epoch."""


class Stage(IntEnum):
    RUNNING = 0
    DELIVERED = 1
    FAILED = 2
    LOST = 3
    """The client no longer executes the run, and has not reported its outcome."""


class Instruction(Struct, frozen=True, array_like=True, gc=False):
    channel: int | None
    first_sequence: int
    sequence: int
    """The first and the last of the consecutive runs of this cell that had `channel`."""
    stage: Stage = Stage.RUNNING


class Coupling(Struct, frozen=True, array_like=True, gc=False):
    """What an own rule means for the order of retunings."""

    cells: tuple[str, ...]
    distance: int | None
    """The distance of a `separation`. Any other rule ties its cells together on all channels."""


class CellRow(Struct, frozen=True, omit_defaults=True, gc=False):
    confirmed: int | None
    since: float
    is_new: bool = False
    """The cell has never been on the air."""
    is_unknown: bool = False
    is_forced: bool = False
    instructions: tuple[Instruction, ...] = ()
    """The unconfirmed ones, oldest first."""
    manual_targets: tuple[int, ...] = ()
    """Earlier targets that the operator may have used without an instruction that this store has."""
    peers: tuple[str, ...] = ()
    couplings: tuple[Coupling, ...] = ()
    """For a removed cell, `peers` are the neighbours that it was shared with, and these are its rules."""
    is_unplanned: bool = False
    """No search or run has sent the cell to its target, so the observation mode leaves it where it is."""
    is_target_barred: bool = False
    """The gate has forbidden the target ever since the last confirmation, so no person has used it."""
    cleared_targets: tuple[int, ...] = ()
    """The targets that a person was cleared for since the last confirmation."""
    follows_loss: bool = False
    """The channel was unknown until it was confirmed."""
    suspected: tuple[int, ...] = ()
    """With `is_unknown`: the channels other than the target whose deadline switches the cell off."""
    removed_claims: tuple[int, ...] = ()
    """The cell was added again before its removal was confirmed. These are its claims for `peers`."""
    is_converted: bool = False
    """A release without confirmations has told the radio its target. Only its earlier claims are in doubt."""
    is_stated: bool = False
    """`confirmed` is a saved file's `current`, which may be outdated. No confirmation has followed it."""

    @property
    def last_instruction(self) -> Instruction | None:
        return self.instructions[-1] if self.instructions else None

    @property
    def stage(self) -> Stage | None:
        return self.instructions[-1].stage if self.instructions else None

    @property
    def last_channel(self) -> int | None:
        return self.instructions[-1].channel if self.instructions else self.confirmed

    def collect_claims(self) -> set[int]:
        """Return the channels that the cell may be on, unless `is_unknown`."""
        channels = (self.confirmed, *(each.channel for each in self.instructions))
        claims = {each for each in channels if each is not None}
        return claims.union(self.manual_targets)


class PeerCell(Struct, frozen=True, array_like=True, gc=False):
    """The channels that a neighbour's cell may be on, besides its target."""

    epoch: int
    """The epoch of the last report of this cell."""
    channels: dict[int, int]
    """Channel to the first epoch whose report can release it."""


class Tombstone(Struct, frozen=True, array_like=True, gc=False):
    """A constraint that bound until `epoch` took `peer_cell` off the link. That cell may be on the air."""

    epoch: int
    own_cell: str
    peer_cell: str
    constraint: Constraint
    name: str
    is_own: bool


class PeerRow(Struct, frozen=True, array_like=True, gc=False):
    report: tuple[int, int] = (0, 0)
    """(epoch, version) of the newest report."""
    cells: dict[str, PeerCell] = {}
    """A cell that is missing may be on any channel."""
    tombstones: tuple[Tombstone, ...] = ()
    may_lack_tombstones: bool = False
    """The store was lost, and the neighbour has yet to report the constraints on its removed cells."""
