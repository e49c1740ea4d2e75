"""The stored rows of the attempts that last: the search's state, and its derivation log."""

from collections.abc import Mapping

from msgspec import Raw, Struct
from msgspec.msgpack import encode

from chanmesh.core.io import format_number
from chanmesh.core.transaction import Table, Transaction
from chanmesh.search.derivation import LOG_PREFIX, Derivation, format_log_key
from chanmesh.wire.control import NO_REVISION, Revision
from chanmesh.wire.peer import AttemptId, AttemptKind

MAX_GENERATION_COUNT = 64
"""The generation is stored for this many attempts whose rows are deleted."""
_RESUMPTION_KEY = "resumption"


class Resumption(Struct, frozen=True, array_like=True):
    """What a restarted agent needs besides the rows of its search."""

    age_s: float
    """The attempt's age at the write, which is repeated whenever that age has doubled."""
    fixed_peers: tuple[str, ...]
    peer_values: dict[str, dict[str, int]]
    """By peer: the moves that it had sent. Without them, a resumed search would undo its own."""


def _get_prefix(number: int, generation: int = 0) -> str:
    suffix = f".{generation}" if generation else ""
    return f"attempt/{format_number(number)}{suffix}/"


class AttemptRows:
    def __init__(self, transaction: Transaction) -> None:
        self._transaction = transaction
        self.stored = Table(transaction, "joined/", int, tuple[AttemptId, Revision])
        """The attempts that have rows, each with the revision at which this agent joined."""
        self._generations = Table(transaction, "attempt_generation/", int, int)
        """A rejoined attempt gets a new prefix, because a write to a deleted one waits for the deletion."""

    def _get_current_prefix(self, number: int) -> str:
        return _get_prefix(number, self._generations.get(number, 0))

    def load_state(self, number: int) -> dict[str, bytes]:
        """Return the rows from which the search resumes, which exclude its derivation log."""
        if number not in self.stored:
            return {}
        prefix = f"{self._get_current_prefix(number)}state/"
        return {key[len(prefix) :]: data for key, data in self._transaction.store.scan(prefix)}

    def load_resumption(self, number: int) -> Resumption | None:
        if number not in self.stored:
            return None
        return self._transaction.load(self._get_current_prefix(number) + _RESUMPTION_KEY, Resumption)

    def write_resumption(self, attempt: AttemptId, revision: Revision, resumption: Resumption) -> None:
        self.write_rows(attempt, revision, {})
        self._transaction.put(self._get_current_prefix(attempt.number) + _RESUMPTION_KEY, resumption)

    def load_derivation(self, number: int, nogood_id: bytes) -> Derivation | None:
        return self._transaction.load(
            self._get_current_prefix(number) + format_log_key(nogood_id), Derivation
        )

    def load_audited_derivation(self, attempt: AttemptId, nogood_id: bytes) -> Derivation | None:
        """The audit of a batch's search copies each step that it reads, so that its proof outlives that."""
        derivation = self.load_derivation(attempt.number, nogood_id)
        if derivation is not None or attempt.kind is not AttemptKind.AUDIT:
            return derivation
        if (derivation := self.load_derivation(attempt.batch_number, nogood_id)) is not None:
            self.write_rows(attempt, NO_REVISION, {format_log_key(nogood_id): encode(derivation)})
        return derivation

    def write_rows(self, attempt: AttemptId, revision: Revision, rows: Mapping[str, bytes | None]) -> None:
        if attempt.number not in self.stored:
            self.stored.put(attempt.number, (attempt, revision))
        prefix = self._get_current_prefix(attempt.number)
        for key, data in rows.items():
            name = key if key.startswith(LOG_PREFIX) else f"state/{key}"
            self._transaction.put(prefix + name, None if data is None else Raw(data))

    def delete_rows(self, number: int) -> None:
        self.stored.remove(number)
        self._transaction.delete_prefix(self._get_current_prefix(number))
        generations = self._generations
        generations.put(number, generations.pop(number, 0) + 1)
        deleted = [each for each in generations if each not in self.stored]
        generations.remove(*deleted[:-MAX_GENERATION_COUNT])
