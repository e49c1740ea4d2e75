"""CELAR radio link frequency assignment, and the decision instances derived from it.

Every constraint is hard, whatever its weight.
Mobility 0 fixes a variable; other initial channels are ignored.
"""

from collections.abc import Callable, Iterable
from pathlib import Path

from chanmesh.errors import InputError
from chanmesh.model.parsing import prefix_errors
from chanmesh.model.rules import Offset
from chanmesh.testing.workloads.importers.instance import (
    Instance,
    check_row,
    find_file,
    parse_channels,
    parse_integer,
    read_rows,
)

Rows = Iterable[tuple[str, list[str]]]


def read_celar(directory: Path) -> Instance:
    return _read_directory(directory, read_rows, has_categories=True)


def read_derived_rlfap(directory: Path) -> Instance:
    return _read_directory(directory, _read_counted_rows, has_categories=False)


def _read_counted_rows(path: Path) -> Rows:
    (location, header), *rows = list(read_rows(path)) or [(str(path), [])]
    with prefix_errors(location):
        check_row(len(header) == 1, header, "row_count")
        if parse_integer(header[0], "row_count") != len(rows):
            raise InputError(f"row_count is {header[0]}, but {len(rows)} rows follow")
    return rows


def _read_directory(directory: Path, read_table: Callable[[Path], Rows], has_categories: bool) -> Instance:
    instance = Instance()
    domains: dict[int, list[int]] = {}
    for location, fields in read_table(find_file(directory, "dom*.txt*")):
        with prefix_errors(location):
            check_row(len(fields) > 2, fields, "domain_id channel_count channel...")
            domain_id = parse_integer(fields[0], "domain_id")
            if domain_id in domains:
                raise InputError(f"domain {domain_id} is defined twice")
            if parse_integer(fields[1], "channel_count") != len(fields) - 2:
                raise InputError(f"channel_count is {fields[1]}, but {len(fields) - 2} channels follow")
            domains[domain_id] = parse_channels(fields[2:])
    for location, fields in read_table(find_file(directory, "var*.txt*")):
        with prefix_errors(location):
            check_row(len(fields) in (2, 4), fields, "variable_id domain_id [initial_channel mobility]")
            domain_id = parse_integer(fields[1], "domain_id")
            if domain_id not in domains:
                raise InputError(f"domain {domain_id} is not defined")
            is_fixed = len(fields) == 4 and parse_integer(fields[3], "mobility") == 0
            instance.add_variable(fields[0], parse_channels(fields[2:3]) if is_fixed else domains[domain_id])
    layout = "x y category comparison k [weight]" if has_categories else "x y comparison k"
    for location, fields in read_table(find_file(directory, "ctr*.txt*")):
        with prefix_errors(location):
            check_row(len(fields) in ((5, 6) if has_categories else (4,)), fields, layout)
            first, second = fields[:2]
            comparison, bound = fields[3:5] if has_categories else fields[2:]
            if comparison == "=":
                instance.add_relation(Offset((first, second), parse_integer(bound, "k")))
                instance.groups.append((first, second))
            elif comparison == ">":
                instance.add_separation(first, second, parse_integer(bound, "k") + 1)
            else:
                raise InputError(f"comparison is {comparison!r}; expected '=' or '>'")
    return instance
