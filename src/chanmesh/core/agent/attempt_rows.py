"""The durable rows of each attempt: the search's state, and what an audit of its derivations needs.

The derivation log and the held nogoods of a generation are stored under the number of its first attempt.
"""

from collections.abc import Container, Mapping

from msgspec import Struct

from chanmesh.core.agent.transaction import Transaction
from chanmesh.core.io import format_number
from chanmesh.protocol.control import RefutationRecord
from chanmesh.protocol.declaration import Declaration
from chanmesh.protocol.peer import AttemptId
from chanmesh.search.derivation import LOG_PREFIX, Derivation, format_log_key
from chanmesh.search.interface import INHERITED_PREFIXES


class Involvement(Struct, array_like=True):
    """The entries of one operator that the checked steps needed."""

    cells: set[str] = set()
    rules: set[str] = set()
    constraints: set[tuple[str, str, bool]] = set()
    """(neighbour, name, whether this operator declares it)."""

    def merge(self, other: "Involvement") -> bool:
        """Add the entries of `other`. Return whether any was new."""
        if other.cells <= self.cells and other.rules <= self.rules and other.constraints <= self.constraints:
            return False
        self.cells |= other.cells
        self.rules |= other.rules
        self.constraints |= other.constraints
        return True


def get_attempt_prefix(number: int) -> str:
    return f"attempt/{format_number(number)}/"


def _format_involvement_key(refutation: RefutationRecord) -> str:
    """A prior refutation may fail its audit, and the same attempt may then derive another."""
    name = "involvement" if refutation.source is None else "prior-involvement"
    return get_attempt_prefix(refutation.attempt.number) + name


class AttemptRows:
    def __init__(self, transaction: Transaction) -> None:
        self._transaction = transaction
        self.numbers = [number for _, number in transaction.load_all("joined/", int)]
        """The attempts that have rows."""

    def load_state(self, number: int) -> dict[str, bytes]:
        """Return the rows from which the search resumes, which exclude its derivation log."""
        if number not in self.numbers:
            return {}
        prefix = f"{get_attempt_prefix(number)}state/"
        return {key[len(prefix) :]: data for key, data in self._transaction.store.scan(prefix)}

    def load_inherited(self, attempt: AttemptId) -> dict[str, bytes] | None:
        if attempt.generation is None:
            return None
        rows = self.load_state(attempt.origin.number)
        return {key: data for key, data in rows.items() if key.startswith(INHERITED_PREFIXES)}

    def load_derivation(self, number: int, nogood_id: bytes) -> Derivation | None:
        return self._transaction.load(get_attempt_prefix(number) + format_log_key(nogood_id), Derivation)

    def load_declarations(self, number: int) -> dict[str, Declaration]:
        """Return the neighbours' declarations that differed from the committed ones."""
        return dict(self._transaction.load_all(f"{get_attempt_prefix(number)}link/", Declaration))

    def load_involvement(self, refutation: RefutationRecord) -> Involvement:
        if refutation.attempt.number not in self.numbers:
            return Involvement()
        return self._transaction.load(_format_involvement_key(refutation), Involvement) or Involvement()

    def write_involvement(self, refutation: RefutationRecord, involvement: Involvement) -> None:
        row = (sorted(involvement.cells), sorted(involvement.rules), sorted(involvement.constraints))
        self._add_attempt(refutation.attempt.number)
        self._transaction.put(_format_involvement_key(refutation), row)
        self._transaction.require_sync()

    def write_declarations(self, attempt: AttemptId, declarations: Mapping[str, Declaration]) -> None:
        self.write(attempt, {}, declarations)
        self._transaction.require_sync()

    def write(
        self, attempt: AttemptId, rows: Mapping[str, bytes | None], declarations: Mapping[str, Declaration]
    ) -> None:
        prefix, origin_prefix = self._add_attempt(attempt.number), self._add_attempt(attempt.origin.number)
        for peer, declaration in declarations.items():
            self._transaction.put(f"{prefix}link/{peer}", declaration)
        for key, data in rows.items():
            if key.startswith(LOG_PREFIX):
                self._transaction.put_bytes(origin_prefix + key, data)
            else:
                is_inherited = key.startswith(INHERITED_PREFIXES)
                self._transaction.put_bytes(f"{origin_prefix if is_inherited else prefix}state/{key}", data)

    def _add_attempt(self, number: int) -> str:
        """Return the prefix of the attempt's rows."""
        if number not in self.numbers:
            self.numbers.append(number)
            self._transaction.put(f"joined/{format_number(number)}", number)
        return get_attempt_prefix(number)

    def prune(self, last_number: int, retained: Container[int]) -> None:
        """Delete the rows of the attempts up to `last_number`, except those in `retained`."""
        for number in [number for number in self.numbers if number <= last_number and number not in retained]:
            self.numbers.remove(number)
            self._transaction.delete(f"joined/{format_number(number)}")
            self._transaction.delete_prefix(get_attempt_prefix(number))
