"""Collects the errors of one input, so that its author can correct all of them at once."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager

from chanmesh import limits
from chanmesh.errors import InputError


class MultipleInputErrors(InputError):
    """The message has one line for each of `errors`, then their count."""

    def __init__(self, errors: Sequence[InputError], is_truncated: bool = False) -> None:
        super().__init__(errors, is_truncated)
        self.errors = errors
        self.is_truncated = is_truncated
        """Whether the input may have more errors."""

    def __str__(self) -> str:
        summary = f"The input has {'at least ' * self.is_truncated}{len(self.errors)} errors"
        return "\n".join([*map(str, self.errors), summary])


def list_errors(error: InputError) -> Sequence[InputError]:
    return error.errors if isinstance(error, MultipleInputErrors) else [error]


def add_prefix(source: str, error: InputError) -> InputError:
    """Prefix each message of `error` with `source`, if that is not empty, and return `error`."""
    for each in list_errors(error) if source else ():
        each.args = (f"{source}: {each}",)
    return error


class ErrorCollector:
    """Collects input errors, and raises them at `limits.MAX_REPORTED_ERROR_COUNT` to bound the time."""

    def __init__(self, errors: Iterable[InputError] = ()) -> None:
        self.errors: list[InputError] = []
        for error in errors:
            self.add_error(error)

    def add_error(self, error: InputError, source: str = "") -> None:
        self.errors += list_errors(add_prefix(source, error.with_traceback(None)))
        if len(self.errors) >= limits.MAX_REPORTED_ERROR_COUNT:
            raise MultipleInputErrors(self.errors[: limits.MAX_REPORTED_ERROR_COUNT], is_truncated=True)

    @contextmanager
    def catch_errors(self, source: str = "") -> Iterator[None]:
        """End the block at an `InputError`, and record that with the prefix `source`."""
        try:
            yield
        except InputError as error:
            self.add_error(error, source)

    def raise_errors(self) -> None:
        if self.errors:
            raise self.errors[0] if len(self.errors) == 1 else MultipleInputErrors(self.errors)
