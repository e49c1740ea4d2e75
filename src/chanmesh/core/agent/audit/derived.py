"""Values that are derived from each of an agent's proofs. A hub has a proof for each refuted neighbour."""

from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class DerivedValues(Generic[T]):
    """Derives a value again only if its proof was invalidated, or the inputs that all proofs share differ."""

    __slots__ = ("_inputs", "_outdated", "_tuple", "_values")

    def __init__(self) -> None:
        self._inputs: object = None
        self._outdated: dict[int, None] = {}
        self._values: dict[int, T | None] = {}
        self._tuple: tuple[T, ...] | None = ()

    def __len__(self) -> int:
        return len(self._values)

    def invalidate(self, number: int) -> None:
        """The proof of attempt `number` is new or has changed."""
        self._outdated[number] = self._values[number] = None

    def remove(self, number: int) -> None:
        self._outdated.pop(number, None)
        self._values.pop(number, None)
        self._tuple = None

    def list_values(self, inputs: object, derive: Callable[[int], T | None]) -> tuple[T, ...]:
        """Return each result of `derive` that is not None."""
        if inputs != self._inputs:
            self._inputs, self._outdated = inputs, dict.fromkeys(self._values)
        if self._outdated or self._tuple is None:
            self._values.update({number: derive(number) for number in self._outdated})
            self._outdated, self._tuple = {}, tuple(filter(None, self._values.values()))
        return self._tuple
