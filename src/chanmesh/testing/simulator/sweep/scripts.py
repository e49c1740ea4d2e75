"""The one-line scripts of the sweep.

A step is `ACTOR.ACTION`, then any `:ARGUMENT`s, then an optional `@SECONDS` until the next step. Without
that, the cooperative settles and every agent is read. `run.py` defines the actions.
"""

import re
from typing import NamedTuple

from chanmesh.errors import InputError

REGISTRY = "registry"
RADIOS = "radios"
"""The actor of the step `radios.start:SEED`, which gives every member radios that are slow and can fail."""
MEMBERS = ("a", "b", "c")
NEWCOMER = "d"
"""An operator that is no member until its step `join`."""

OWN_EDITS = ("move", "narrow", "free", "lock", "typo", "typo-lock")
LINK_EDITS = ("claim", "declare", "edit", "remove", "accept", "share", "mirror", "withdraw", "typo-withdraw")
"""The argument of each is the other end of the link."""
STORE_FAULTS = ("lose", "lose-key", "restore", "rollback")
REGISTRY_FAULTS = ("lose", "restore", "rollback")
_MEMBER_ACTIONS = (
    *OWN_EDITS,
    *LINK_EDITS,
    *STORE_FAULTS,
    "join",
    "stop",
    "cut",
    "start",
    "backup",
    "confirm",
)
_REGISTRY_ACTIONS = (*REGISTRY_FAULTS, "backup", "restart", "failover", "confirm", "nightly")

_STEP = re.compile(r"(\w+)\.([\w-]+)((?::\w+)*)(?:@(\d{1,3}(?:\.\d+)?))?")


class Step(NamedTuple):
    actor: str
    action: str
    arguments: tuple[str, ...] = ()
    delay_s: float | None = None

    def __str__(self) -> str:
        delay = "" if self.delay_s is None else f"@{self.delay_s:g}"
        return ":".join((f"{self.actor}.{self.action}", *self.arguments)) + delay


Script = tuple[Step, ...]


def format_script(script: Script) -> str:
    return " ".join(map(str, script))


def parse_script(text: str) -> Script:
    return tuple(map(_parse_step, text.split()))


def _parse_step(text: str) -> Step:
    if (match := _STEP.fullmatch(text)) is None:
        raise InputError(f"step {text!r} is not ACTOR.ACTION[:ARGUMENT][@SECONDS], such as a.claim:b@0.02")
    actor, action, arguments, delay = match.groups()
    step = Step(actor, action, tuple(arguments.split(":")[1:]), None if delay is None else float(delay))
    names = (*MEMBERS, NEWCOMER)
    if (actor, action) == (RADIOS, "start"):
        return step
    if actor not in (*names, REGISTRY):
        raise InputError(
            f"step {text!r}: the actor is {actor!r}; expected one of {', '.join((*names, REGISTRY))}"
        )
    actions = _REGISTRY_ACTIONS if actor == REGISTRY else _MEMBER_ACTIONS
    if action not in actions:
        raise InputError(f"step {text!r}: the action is {action!r}; expected one of {', '.join(actions)}")
    if action in LINK_EDITS and step.arguments not in [(name,) for name in names if name != actor]:
        raise InputError(f"step {text!r}: {action} needs another member as its argument")
    if action in ("backup", "restore", "rollback") and not step.arguments:
        raise InputError(f"step {text!r}: {action} needs the name of a backup as its argument")
    return step
