"""Grows areas in parallel, and keeps them in a directory, because a full town takes up to a minute."""

import hashlib
import inspect
import os
import pickle
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from multiprocessing import get_context
from pathlib import Path
from random import Random
from types import ModuleType
from typing import Any, Generic, NamedTuple, TypeVar, cast

from chanmesh.errors import InputError
from chanmesh.testing.workloads.regions import admission, metros, ports, propagation, region, towns

SITE_MODELS: dict[str, type[admission.AreaModel[Any]]] = {
    "metro-slots": metros.SlotMetro,
    "metro-carriers": metros.CarrierMetro,
    "port-copies": ports.CopyPort,
    "port-tables": ports.TablePort,
}
"""The models of `admission.grow_region`."""

GrownT = TypeVar("GrownT")


class Area(NamedTuple, Generic[GrownT]):
    grow: Callable[..., GrownT]
    model: str
    seed: int
    number: int
    arguments: tuple[int, ...] = ()
    """The further arguments of `grow`."""


@cache
def _compute_source_digest(*modules: ModuleType) -> str:
    source = "".join(map(inspect.getsource, modules))
    return hashlib.sha256(source.encode()).hexdigest()[:12]


class GrowthCache(NamedTuple):
    directory: Path | None = None
    """The cache directory, or None for no cache. Its files are pickles, which must be trusted like code."""
    process_count: int = 1

    def grow_areas(self, areas: Sequence[Area[GrownT]]) -> list[GrownT]:
        missing = [area for area in areas if not ((path := self._get_path(area)) and path.exists())]
        growths = {}
        if (process_count := min(self.process_count, len(missing))) > 1:
            with ProcessPoolExecutor(process_count, get_context("spawn")) as executor:
                growths = dict(zip(missing, executor.map(self._grow_area, missing), strict=True))
        return [growths.get(area) or self._grow_area(area) for area in areas]

    def _get_path(self, area: Area[GrownT]) -> Path | None:
        modules = (
            (admission, metros, ports, region) if area.model in SITE_MODELS else (propagation, region, towns)
        )
        fields = (area.grow.__name__, area.model, area.seed, area.number, *area.arguments)
        return self.directory and self.directory / "-".join(
            map(str, (*fields, _compute_source_digest(*modules)))
        )

    def _grow_area(self, area: Area[GrownT]) -> GrownT:
        if (path := self._get_path(area)) and path.exists():
            return cast(GrownT, pickle.loads(path.read_bytes()))
        random = Random(f"{area.model}/{area.seed}/{area.number}")
        growth = area.grow(
            SITE_MODELS.get(area.model) or propagation.MODELS[area.model], random, *area.arguments
        )
        if path:
            temporary_path = path.with_name(f".{path.name}.{os.getpid()}")
            try:
                path.parent.mkdir(parents=True, exist_ok=True)
                temporary_path.write_bytes(pickle.dumps(growth))
                temporary_path.replace(path)
            except OSError as error:
                raise InputError(f"{path}: cannot write: {error.strerror}") from error
        return growth
