"""A binary constraint problem without operators, and the row parsing that the text formats share."""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.parsing import decode_text, prefix_errors, validate_cell_name
from chanmesh.model.rules import Constraint, Separation
from chanmesh.testing.workloads.files import read_lines

MAX_VARIABLE_COUNT = 2_000_000


class Instance:
    """Methods raise `InputError` without a location, which the reader adds."""

    def __init__(self) -> None:
        self.domains: dict[str, tuple[int, ...]] = {}
        self.groups: list[Sequence[str]] = []
        """Variables that one operator would own together, such as a duplex pair or a site."""
        self._distances: dict[tuple[str, str], int] = {}
        self._relations: list[Constraint] = []

    def add_variable(self, name: str, channels: Iterable[int]) -> None:
        validate_cell_name(name)
        if name in self.domains:
            raise InputError(f"variable {name!r} is defined twice")
        if len(self.domains) == MAX_VARIABLE_COUNT:
            raise InputError(f"the instance exceeds the limit of {MAX_VARIABLE_COUNT} variables")
        self.domains[name] = domain = tuple(sorted(set(channels)))
        if not 0 < len(domain) <= limits.MAX_CHANNEL_COUNT:
            raise InputError(
                f"variable {name!r} has {len(domain)} channels; expected 1 to {limits.MAX_CHANNEL_COUNT}"
            )

    def add_separation(self, first: str, second: str, distance: int) -> None:
        """Repeated separations of one pair merge into the largest."""
        self._check_pair(first, second)
        pair = (first, second) if first < second else (second, first)
        if distance > self._distances.get(pair, 0):
            self._distances[pair] = distance

    def add_relation(self, relation: Constraint) -> None:
        self._check_pair(*relation.cells)
        self._relations.append(relation)

    def list_relations(self) -> list[Constraint]:
        return [*self._relations, *(Separation(pair, distance) for pair, distance in self._distances.items())]

    def _check_pair(self, first: str, second: str) -> None:
        for name in (first, second):
            if name not in self.domains:
                raise InputError(f"variable {format_value(name)} is not defined")
        if first == second:
            raise InputError(f"variable {first!r} is constrained against itself")


def read_rows(path: Path, separator: str | None = None) -> Iterator[tuple[str, list[str]]]:
    """Yield ("path:line_number", fields) for each row that has any. NUL and Ctrl-Z end some DOS files."""
    for location, line in read_lines(path):
        with prefix_errors(location):
            fields = [field.strip() for field in decode_text(line.strip(b"\0\x1a\r\n")).split(separator)]
        while fields and not fields[-1]:
            fields.pop()
        if fields:
            yield location, fields


def parse_integer(text: str, description: str) -> int:
    if not (text.isascii() and text.isdigit() and len(text) < 20 and int(text) <= limits.MAX_CHANNEL):
        raise InputError(
            f"{description} is {format_value(text)}; expected an integer from 0 to {limits.MAX_CHANNEL}"
        )
    return int(text)


def parse_channels(fields: Iterable[str]) -> list[int]:
    return [parse_integer(field, "a channel") for field in fields]


def check_row(is_valid: bool, fields: Sequence[str], layout: str) -> None:
    if not is_valid:
        raise InputError(f"the row is {format_value(' '.join(fields))}; expected {layout!r}")


def find_file(directory: Path, pattern: str) -> Path:
    """Return the one file in `directory` that matches the lower-case glob `pattern`, in any letter case."""
    try:
        paths = [path for path in sorted(directory.iterdir()) if Path(path.name.lower()).match(pattern)]
    except OSError as error:
        raise InputError(f"{directory}: cannot list the directory: {error.strerror}") from error
    if len(paths) != 1:
        raise InputError(
            f"{directory}: expected 1 file named {pattern}, found {[path.name for path in paths]}"
        )
    return paths[0]
