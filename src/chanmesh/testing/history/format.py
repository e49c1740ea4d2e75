"""A history: everything that clients sent and received during a fault test, one JSON event a line.

All times are seconds on one monotonic clock. Documents, patches and results are plain JSON. Every write is
valid. An operator has at most one in progress, and repeats it under one `key` while its outcome is unknown.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from chanmesh.checkers.problem import JsonObject
from chanmesh.errors import InputError
from chanmesh.testing.air import log as air

Outcome = Literal["ok", "refused", "unknown"]
"""`refused` promises that nothing changed. `unknown` is a lost reply, a timeout or a server error."""


class Initial(Struct, tag="initial", omit_defaults=True, gc=False):
    """A document that was acknowledged as revision 1 before the history began."""

    document: JsonObject
    patches: tuple[JsonObject, ...] = ()
    """Acknowledged as the following revisions, which had their verdicts before the history began."""


class Request(Struct, kw_only=True, omit_defaults=True, gc=False):
    operator: str
    invoked_at: float
    completed_at: float
    outcome: Outcome
    error: str | None = None


class Write(Request, tag="write", kw_only=True):
    method: Literal["PUT", "PATCH"]
    key: str
    body: JsonObject
    revision: int | None = None


class DocumentRead(Request, tag="document", kw_only=True):
    revision: int | None = None
    document: JsonObject | None = None


class AssignmentRead(Request, tag="assignment", kw_only=True):
    epoch: int | None = None
    """The requested epoch. None asks for the latest, with or without a long poll."""
    result: JsonObject | None = None
    after: int | None = None
    """Set if the read follows the feed, in which the client has seen this epoch."""


class WhatIf(Request, tag="what_if", kw_only=True):
    """`patch` adds one cell with one constraint. `is_satisfiable` is known from its construction."""

    patch: JsonObject
    is_satisfiable: bool
    result: JsonObject | None = None


class Listing(Struct, tag="listing", gc=False):
    """What an agent lists while `epoch` is the latest, and covers every change."""

    operator: str
    epoch: int
    neighbour_constraints: list[JsonObject]
    explanation: JsonObject | None


class Audit(Struct, tag="audit", gc=False):
    """The outcome of an audit of the refutations that stand after the repair."""

    at: float
    state: str


class StoredVote(Struct, gc=False):
    revision: int
    deferred: tuple[str, ...]
    channels: dict[str, int]
    identifier: str = ""
    held: dict[str, int] = {}
    """The held entries, as in a result."""


class InForce(Struct, frozen=True, array_like=True, gc=False):
    revision: int
    identifier: str
    """Distinguishes the revisions that have one number because a disk was lost."""
    deferred: tuple[str, ...] = ()
    vote: str = ""
    """The stamp of its record, which is the identifier of the vote that holds its channels."""
    variant: int = 0
    """Not 0 if the revision may have held entries. Equal numbers have equal ones."""


class Decision(Struct, tag="decision", omit_defaults=True, gc=False):
    """A leader was about to commit `epoch`. Its decisions are consecutive events, from `is_first` on."""

    at: float
    epoch: int
    members: dict[str, InForce | None]
    """The members that changed since this leader's previous decision, or all.

    None means that nothing is in force.
    """
    is_first: bool = False
    is_cold: bool = False
    """With `is_first`: the leader has started without continuity, and is not the cooperative's first."""


class Fault(Struct, tag="fault", omit_defaults=True, gc=False):
    """A fault or its repair. Only the losses affect the check."""

    at: float
    action: str
    targets: tuple[str, ...] = ()
    lost_disks: tuple[str, ...] = ()
    """Stopped operators whose store was replaced by an older or an empty one."""
    is_silent: bool = False
    """The stores of `lost_disks` are older copies that `restore` did not mark."""
    full_disks: tuple[str, ...] = ()
    """Operators whose writes fail until the next repair of `targets`."""
    is_registry_lost: bool = False
    last_epochs: dict[str, int] = {}
    """The last epoch of each lost store that held no vote, so that no later one can have moved its cells."""
    votes: dict[str, list[StoredVote]] = {}
    """For each other lost store, the states that a later epoch may have committed."""


class Withdrawal(Struct, tag="withdrawal", gc=False):
    """The cooperative published a band plan that lacks only `channel`."""

    invoked_at: float
    completed_at: float
    channel: int


class Healed(Struct, tag="healed", gc=False):
    """No fault remains. Within `timeout_s`, every agent must report an epoch that covers all its changes."""

    at: float
    timeout_s: float


class Blocked(Struct, tag="blocked", gc=False):
    """Long after the last repair, the saved `revision` was blocked while `epoch` was the latest."""

    at: float
    operator: str
    epoch: int
    revision: int
    waiting_for: tuple[str, ...]


class Deferral(Struct, tag="deferral", gc=False):
    """A frozen member is about to apply its document with `--defer-offline`."""

    at: float
    blocked: list[Blocked]
    """The frozen member's own status, and then those of the blocked members that it waits for."""


class Frozen(Struct, tag="frozen", gc=False):
    """The agent's status was `frozen`: it asked its operator for a document."""

    at: float
    operator: str


class QuietNightly(Struct, tag="quiet_nightly", gc=False):
    """A nightly run was requested after `epoch`, which covers every change. No change follows."""

    at: float
    epoch: int


class Targets(Struct, tag="targets", gc=False):
    """The channels in force that came with a run of instructions."""

    operator: str
    epoch: int
    channels: dict[str, int]


class RadiosSettled(Struct, tag="radios_settled", gc=False):
    """The radios have had the time to reach their targets. No change follows."""

    at: float
    operators: tuple[str, ...] = ()
    """The operators that had radios. Empty means all."""


RadioEvent = air.Event | Targets | RadiosSettled
Event = (
    Initial
    | Write
    | DocumentRead
    | AssignmentRead
    | WhatIf
    | Listing
    | Audit
    | Fault
    | Decision
    | Withdrawal
    | Healed
    | Blocked
    | Deferral
    | Frozen
    | QuietNightly
    | RadioEvent
)


class Violation(Struct, frozen=True):
    promise: Literal["P1", "P2", "P3", "P4", "P6", "P9", "P10", "P11", "P12", "P13"]
    message: str


def read_history(path: Path) -> Iterator[Event]:
    decoder = msgspec.json.Decoder(Event)
    with path.open("rb") as file:
        for line_number, line in enumerate(file, 1):
            try:
                yield decoder.decode(line)
            except (msgspec.DecodeError, UnicodeError) as error:
                raise InputError(f"{path}:{line_number}: {error}") from None
