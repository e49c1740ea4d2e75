"""Converts public channel assignment and colouring instances to scenarios."""

from pathlib import Path

from chanmesh.errors import InputError
from chanmesh.model.document import Document
from chanmesh.testing.workloads.importers.colouring import read_colouring
from chanmesh.testing.workloads.importers.cost259 import read_cost259
from chanmesh.testing.workloads.importers.fcc import read_fcc
from chanmesh.testing.workloads.importers.instance import Instance
from chanmesh.testing.workloads.importers.partition import split_instance
from chanmesh.testing.workloads.importers.rlfap import read_celar, read_derived_rlfap
from chanmesh.testing.workloads.network import MAX_CELL_COUNT

FORMATS = ("celar", "rlfap", "fcc", "dimacs", "geom", "cost259")


def read_instance(
    format_name: str, path: Path, colour_count: int | None = None, interference_path: Path | None = None
) -> Instance:
    if format_name not in FORMATS:
        raise InputError(f"format: {format_name!r} is not one of {', '.join(FORMATS)}")
    if interference_path is not None and format_name != "fcc":
        raise InputError(f"--interference applies to the fcc format, not to {format_name}")
    if format_name in ("dimacs", "geom"):
        if colour_count is None:
            raise InputError(f"the {format_name} format needs --colours, the number of channels")
        instance = read_colouring(path, colour_count, has_distances=format_name == "geom")
    elif colour_count is not None:
        raise InputError(f"--colours applies to the dimacs and geom formats, not to {format_name}")
    elif format_name == "fcc":
        instance = read_fcc(path, interference_path)
    else:
        instance = {"celar": read_celar, "rlfap": read_derived_rlfap, "cost259": read_cost259}[format_name](
            path
        )
    if not instance.domains:
        raise InputError(f"{path}: the instance has no variables")
    return instance


def import_scenario(
    format_name: str,
    path: Path,
    seed: int = 1,
    colour_count: int | None = None,
    interference_path: Path | None = None,
    max_cell_count: int = MAX_CELL_COUNT,
) -> list[Document]:
    return split_instance(
        read_instance(format_name, path, colour_count, interference_path), seed, max_cell_count
    )
