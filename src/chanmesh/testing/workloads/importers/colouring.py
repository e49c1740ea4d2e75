"""DIMACS graph colouring and GEOM bandwidth colouring. Self-loops and demands are ignored."""

from pathlib import Path

from chanmesh.errors import InputError
from chanmesh.model.parsing import prefix_errors
from chanmesh.testing.workloads.importers.instance import (
    MAX_VARIABLE_COUNT,
    Instance,
    check_row,
    parse_integer,
    read_rows,
)


def read_colouring(path: Path, colour_count: int, has_distances: bool) -> Instance:
    instance = Instance()
    header: tuple[str, int] | None = None
    row_count = 0
    for location, fields in read_rows(path):
        kind = fields[0].lower()
        if kind in ("c", "n"):
            continue
        with prefix_errors(location):
            if header is None:
                check_row(kind == "p" and len(fields) == 4, fields, "p format vertex_count edge_count")
                header = location, parse_integer(fields[3], "edge_count")
                vertex_count = parse_integer(fields[2], "vertex_count")
                if vertex_count > MAX_VARIABLE_COUNT:
                    raise InputError(f"vertex_count is {vertex_count}; the limit is {MAX_VARIABLE_COUNT}")
                for vertex in range(1, vertex_count + 1):
                    instance.add_variable(str(vertex), range(1, colour_count + 1))
                continue
            layout = "e u v distance" if has_distances else "e u v"
            check_row(kind == "e" and len(fields) == len(layout.split()), fields, layout)
            row_count += 1
            if fields[1] != fields[2]:
                distance = parse_integer(fields[3], "distance") if has_distances else 1
                instance.add_separation(fields[1], fields[2], distance)
    # Files that list each edge in both directions count either the rows or the edges.
    if header is not None and header[1] not in (row_count, len(instance.list_relations())):
        raise InputError(f"{header[0]}: edge_count is {header[1]}, but the file has {row_count} edge rows")
    return instance
