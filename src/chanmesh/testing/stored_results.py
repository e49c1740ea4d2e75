"""Reads the results in a stopped agent's store, before a fault test destroys it."""

import contextlib
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from chanmesh.agent.store import Store
from chanmesh.core.agent import Agent
from chanmesh.core.agent.storage.rows import Candidate
from chanmesh.errors import EpochUnavailableError, UndecidedError
from chanmesh.model.result import Result
from chanmesh.testing.history.format import StoredVote

MAX_GAP = 100
"""Clients read nearly every epoch, so the others lie shortly before one that they have read."""


class StoredResults(NamedTuple):
    results: list[Result]
    last_epoch: int | None
    """None if the store has a vote, which a later epoch may have committed."""
    votes: list[StoredVote]


def read_stored_results(path: Path, operator: str, epochs: Iterable[int]) -> StoredResults:
    """Return what the agent would answer for its last epoch, for `epochs` and for those shortly before."""
    with contextlib.closing(Store(path, operator)) as store:
        agent, results = Agent(operator, store), []
        for epoch in sorted(
            {each - offset for each in (*epochs, agent.applied_epoch) for offset in range(MAX_GAP)}
        ):
            with contextlib.suppress(EpochUnavailableError, UndecidedError):
                results.append(agent.get_result(epoch))
        candidates = {key: msgpack.decode(data, type=Candidate) for key, data in store.scan("vote/")}
        votes = [
            StoredVote(each.revision.number, each.revision.deferred, each.values, key.removeprefix("vote/"))
            for key, each in candidates.items()
            if each.values is not None
        ]
        return StoredResults(results, None if votes else agent.applied_epoch, votes)
