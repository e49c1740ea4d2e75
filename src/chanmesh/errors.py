"""Exceptions that cross package boundaries, each with its process exit code."""

from enum import IntEnum


class ExitCode(IntEnum):
    DONE = 0
    FAILURE = 1
    BAD_INPUT = 2
    UNSATISFIABLE = 3
    UNDECIDED = 4
    INCOMPLETE = 5


class ChanmeshError(Exception):
    """A failure that is reported to the user as a message, without a traceback."""

    exit_code = ExitCode.FAILURE


class InputError(ChanmeshError):
    """A document, patch, scenario or option is invalid. The message names the entry and the value."""

    exit_code = ExitCode.BAD_INPUT


class ConflictError(ChanmeshError):
    """A valid request contradicts the current state, so nothing was changed."""


class RevisionMismatchError(ConflictError):
    """The saved revision is not the one that a conditional write named, so nothing was changed."""


class UndecidedError(ChanmeshError):
    """No epoch was decided, or could be established, within the timeout."""

    exit_code = ExitCode.UNDECIDED


class EpochUnavailableError(ChanmeshError):
    """The requested epoch is undecided, or is not in this agent's history."""


class PeerProtocolError(ChanmeshError):
    """A peer sent a malformed or oversized message."""


class IncompatibleReplicaError(ChanmeshError):
    """A replica lacks the cooperative's authority or cannot read its registry, so it must stop."""
