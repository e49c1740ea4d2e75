"""Stores the effects of the writes that have an idempotency key, for the replies to their repeats."""

from collections.abc import Sequence

from msgspec import msgpack

from chanmesh.core.agent import Agent
from chanmesh.core.agent.storage.revisions import IDEMPOTENCY_KEY_COUNT
from chanmesh.core.io import format_number
from chanmesh.model.consent import ConsentChange

MAX_STORED_CHANGE_COUNT = 100
_PREFIX = "changes/"


def store_changes(core: Agent, revision: int, changes: Sequence[ConsentChange]) -> None:
    """The row is committed with `revision`."""
    stored = list(changes[:MAX_STORED_CHANGE_COUNT])
    if omitted_count := len(changes) - len(stored):
        stored.append(ConsentChange("drop", f"has {omitted_count} more such effects"))
    core.metadata.put(_PREFIX + format_number(revision), msgpack.encode(stored))
    core.metadata.remove(
        *sorted(key for key in core.metadata if key.startswith(_PREFIX))[:-IDEMPOTENCY_KEY_COUNT]
    )


def load_changes(core: Agent, revision: int) -> tuple[ConsentChange, ...]:
    data = core.metadata.get(_PREFIX + format_number(revision))
    return () if data is None else msgpack.decode(data, type=tuple[ConsentChange, ...])
