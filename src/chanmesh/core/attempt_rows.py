"""The search's durable rows, grouped by attempt."""

from collections.abc import Container, Mapping

from chanmesh.core.transaction import Transaction, format_number

LOG_PREFIX = "log/"


def get_attempt_prefix(number: int) -> str:
    return f"attempt/{format_number(number)}/"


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

    def write(self, number: int, rows: Mapping[str, bytes | None]) -> None:
        if number not in self.numbers:
            self.numbers.append(number)
            self._transaction.put(f"joined/{format_number(number)}", number)
        prefix = get_attempt_prefix(number)
        for key, data in rows.items():
            self._transaction.put_bytes(
                prefix + (key if key.startswith(LOG_PREFIX) else f"state/{key}"), data
            )
        self._transaction.require_sync()

    def prune(self, last_number: int, retained: Container[int]) -> None:
        """Delete the rows of the attempts up to `last_number`, except those in `retained`."""
        for number in [number for number in self.numbers if number <= last_number and number not in retained]:
            self.numbers.remove(number)
            self._transaction.delete(f"joined/{format_number(number)}")
            self._transaction.delete_prefix(get_attempt_prefix(number))
