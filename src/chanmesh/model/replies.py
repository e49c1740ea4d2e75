"""Bodies of the HTTP API that have no counterpart in the data model."""

from msgspec import Struct

from chanmesh.model.consent import ConsentChange


class WriteReply(Struct, frozen=True, omit_defaults=True):
    operator: str
    revision: int
    warning: str = ""
    """Set if the write replaced lost revisions, or if a lock or a withdrawal of consent is not in force."""
    changes: tuple[ConsentChange, ...] = ()
    """The write's effects on consent, locks and shared cells."""


class ErrorReply(Struct, frozen=True, omit_defaults=True):
    error: str
    code: str
    changes: tuple[ConsentChange, ...] = ()
    """With code `consent_change`: the effects that need confirmation."""


def describe_unconfirmed_lock(revision: int) -> str:
    return (
        f"revision {revision} is saved, but the coordinator has not answered, and may have moved a "
        "locked cell before the lock; read the assignment once it answers"
    )


def describe_unconfirmed_pin(cell: str) -> str:
    return f"The coordinator has not answered, and may have moved {cell!r} under the withdrawn consent."
