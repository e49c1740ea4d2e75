"""Messages between neighbours about what may be on the air. Any of them may be lost, repeated or late."""

from typing import Annotated

from msgspec import Meta, Struct

from chanmesh import limits
from chanmesh.model.rules import Constraint
from chanmesh.wire.fields import CellName, Channel, Counter

Claims = Annotated[tuple[Channel, ...], Meta(max_length=2 * limits.MAX_CHANNEL_COUNT)]


class ClaimRequest(Struct, frozen=True, array_like=True, tag=32, gc=False):
    """Asks for a `ClaimReport` of `epoch` or later."""

    epoch: Counter


class RemovedConstraint(Struct, frozen=True, array_like=True, gc=False):
    """It bound until the sender removed its cell, so both operators have known it."""

    sender_cell: CellName
    receiver_cell: CellName
    constraint: Constraint
    name: CellName
    is_declared_by_sender: bool


class ClaimReport(Struct, frozen=True, array_like=True, tag=33, gc=False):
    """From now on, each cell is only on a channel of `claims`, or on its target of an epoch after `epoch`."""

    epoch: Counter
    version: Counter
    """Orders the reports of one epoch."""
    claims: Annotated[dict[CellName, Claims | None], Meta(max_length=2 * limits.MAX_CELL_COUNT)]
    """For each shared cell, and each removed one that may be on the air. None if its channel is unknown."""
    is_complete: bool = True
    """False while one of `claims` is unknown, because the sender may have forgotten removed cells too."""
    needs_ack: bool = False
    """Whether the report has a channel that earlier ones may exclude.

    It is then repeated until a `ClaimAck`.
    """
    removed_constraints: tuple[RemovedConstraint, ...] = ()
    """Those on the removed cells in `claims`. Only a receiver that has lost its store reads them."""


class ClaimAck(Struct, frozen=True, array_like=True, tag=34, gc=False):
    version: Counter


class CycleWave(Struct, frozen=True, array_like=True, gc=False):
    """One search for a cycle of cells that wait for each other. It names neither a cell nor an operator."""

    token: Counter
    """The initiator's priority. The cells of a cycle with the highest token go off."""
    number: Counter
    """Random."""
    epoch: Counter


class CycleProbe(Struct, frozen=True, array_like=True, tag=35, gc=False):
    """The sender's `waiting_cell` waits for the receiver's `cell`, and for nothing but other cells."""

    wave: CycleWave
    visit_id: Counter
    """Random. It stands for the sender's cell that forwards the wave, which may be private."""
    waiting_cell: CellName
    cell: CellName
    target: Channel
    """That of `waiting_cell`."""


class CycleAnswer(Struct, frozen=True, array_like=True, tag=36, gc=False):
    visit_id: Counter
    cell: CellName
    is_agreed: bool
    """`cell`, and every cell that it waits for, retunes as soon as its channel is free."""


class LinkQuery(Struct, frozen=True, array_like=True, tag=37, gc=False):
    """The sender has a cell to start, and no leader answers it."""

    number: Counter
    """Random."""
    digest: Annotated[bytes, Meta(max_length=16)]
    """Of the link as the sender has it. Empty if it has none."""
    plan_version: Counter


class LinkAnswer(Struct, frozen=True, array_like=True, tag=38, gc=False):
    number: Counter
    is_unchanged: bool
    """The sender has the same link and no later band plan, and no open vote on that link."""


ClearanceMessage = ClaimRequest | ClaimReport | ClaimAck | CycleProbe | CycleAnswer | LinkQuery | LinkAnswer
