"""Refuses a request that would exhaust the agent's memory, before anything is saved.

The sizes below are measured peaks, rounded up. journal/decisions/operator-guards.md has the measurements.
"""

import contextlib
import resource
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from math import comb
from pathlib import Path

from chanmesh.errors import InputError
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Cell, Document
from chanmesh.model.editing import CONSENT_SECTIONS, SECTIONS, get_section
from chanmesh.model.rules import Allowed, Forbidden, Intermodulation, MaxSeparation, Separation

MIN_CHECKED_BYTES = 2**20
"""A smaller need passes unchecked, because a check reads several files."""

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_CGROUP_LIMIT_FILES = {"": "memory.max", "memory": "memory.limit_in_bytes"}
"""By controller: version 2, then version 1."""
_BYTES_PER_DELIMITER = {b",": 70, b"[": 130, b"{": 190, b'"': 30, b"=": 100}
_CHANNEL_BYTES = 100
_ENTRY_BYTES = 3_000
_PAIR_BYTES = 800
"""The search holds one rule for each pair of separated cells."""
_PRODUCT_BYTES = 64
_MAX_SOLVER_BYTES = 192 * 2**20
"""The search and the audit discard a formula that reaches their limit of its size."""
_ENGINES_PER_ESTIMATE = 3
"""The size of an entry covers this many search engines."""
_MIN_ENGINE_COUNT = 2
"""One undecided search then blocks no other."""
_MIN_CHECKED_ENGINE_BYTES = 2**18
_ENGINE_CHECK_INTERVAL_S = 1.0
_REGULAR_ENGINE_FRACTION = 2 / 3
"""The remaining memory is for the exempt and extra engines of `SearchPool`."""
_UNCHECKED_ENGINE_DIVISOR = 16
"""One check of the memory admits this fraction of the engines that would fit."""
_RESERVED_BYTES = 8 * 2**20
"""A new engine leaves this much for messages, votes and commits."""


class InsufficientMemoryError(InputError):
    """The request needs more memory than the agent has. Nothing was changed."""


def _list_cgroup_limits() -> Iterator[int]:
    with contextlib.suppress(OSError):
        for line in Path("/proc/self/cgroup").read_text().splitlines():
            _, controller, name = line.split(":", 2)
            group = Path(name.lstrip("/"))
            for directory in (group, *group.parents) if controller in _CGROUP_LIMIT_FILES else ():
                with contextlib.suppress(OSError, ValueError):
                    yield int(
                        (_CGROUP_ROOT / controller / directory / _CGROUP_LIMIT_FILES[controller]).read_text()
                    )


def get_available_bytes() -> int:
    """Return how much more this process can allocate, under its resource limits and its cgroup's."""
    import psutil  # Imported on demand: most agents never get a large request.

    usage = psutil.Process().memory_info()
    margins = [psutil.virtual_memory().available, *(limit - usage.rss for limit in _list_cgroup_limits())]
    for name, used_bytes in ((resource.RLIMIT_AS, usage.vms), (resource.RLIMIT_DATA, usage.data)):
        if (limit := resource.getrlimit(name)[0]) != resource.RLIM_INFINITY:
            margins.append(limit - used_bytes)
    return max(min(margins), 0)


def estimate_decoded_bytes(body: bytes) -> int:
    """Return the peak memory for decoding the JSON or TOML text `body` and building a document of it.

    It must be an upper bound: a failed allocation in msgspec's encoder kills the process.
    """
    return 2 * len(body) + sum(
        size * body.count(delimiter) for delimiter, size in _BYTES_PER_DELIMITER.items()
    )


def _estimate_entry_bytes(entry: object) -> int:
    if entry is None:
        return 0
    if isinstance(entry, Cell):
        return _CHANNEL_BYTES * len(entry.channels) + _ENTRY_BYTES * len(entry.shared_with)
    size = _ENTRY_BYTES
    if isinstance(entry, Allowed | Forbidden):
        row_count = len(entry.tuples) + (2 * len(entry.ranges) if isinstance(entry, Forbidden) else 0)
        return size + _CHANNEL_BYTES * row_count * len(entry.cells)
    if isinstance(entry, Separation | MaxSeparation):
        return size + _PAIR_BYTES * (comb(len(entry.cells), 2) - 1)
    return size


def _estimate_solver_bytes(document: Document) -> int:
    """Return the memory of one SAT solver, in a search or an audit, for the rules of `document`."""
    size = 0
    for rule in document.rules.values():
        channel_count = sum([len(document.cells[name].channels) for name in rule.cells])
        size += channel_count**2 * (_PRODUCT_BYTES if isinstance(rule, Intermodulation) else 1)
        if size >= _MAX_SOLVER_BYTES:
            return _MAX_SOLVER_BYTES
    return size


def estimate_growth_bytes(old: Document, new: Document) -> int:
    """Return how much more memory the agent needs to store and solve `new` than `old`."""
    growth_bytes = 0
    for section in (*SECTIONS, *CONSENT_SECTIONS):
        before, after = get_section(old, section), get_section(new, section)
        for name in find_changed_names(before, after):
            growth_bytes += _estimate_entry_bytes(after.get(name))
            growth_bytes -= _estimate_entry_bytes(before.get(name))
    if growth_bytes > 0:
        growth_bytes += _estimate_solver_bytes(new) - _estimate_solver_bytes(old)
    return growth_bytes


class EngineLimit:
    """Limits the concurrent searches, each of which has its own copy of the rules and its own solver."""

    def __init__(self, get_documents: Callable[[], Iterable[Document]]) -> None:
        """`get_documents` returns those that a search may use."""
        self._get_documents = get_documents
        self._max_count = sys.maxsize
        self._check_at = 0.0
        self._engine_bytes = 0
        self._fitting_count = 0
        self._refused_count = -1
        """Until `_check_at`, `can_add_engine` is true below `_fitting_count`, and false for this count."""

    def can_add_engine(self, engine_count: int) -> bool:
        """Return whether one more engine fits into memory now, besides the `engine_count` that exist."""
        if engine_count < _MIN_ENGINE_COUNT or self.get_max_count(engine_count) == sys.maxsize:
            return True
        if engine_count >= self._fitting_count and engine_count != self._refused_count:
            spare_count = (get_available_bytes() - _RESERVED_BYTES) // self._engine_bytes
            if spare_count > 0:
                self._fitting_count = engine_count + 1 + spare_count // _UNCHECKED_ENGINE_DIVISOR
            else:
                self._refused_count = engine_count
        return engine_count < self._fitting_count

    def get_max_count(self, engine_count: int) -> int:
        """Return how many regular engines fit into memory, including the `engine_count` that exist."""
        if engine_count >= _MIN_ENGINE_COUNT and (now := time.monotonic()) >= self._check_at:
            self._check_at, self._max_count = (
                now + _ENGINE_CHECK_INTERVAL_S,
                self._compute_count(engine_count),
            )
        return self._max_count

    def _compute_count(self, engine_count: int) -> int:
        documents = {id(each): each for each in self._get_documents()}.values()
        rule_bytes = max(map(_estimate_problem_bytes, documents))
        engine_bytes = rule_bytes + max(map(_estimate_solver_bytes, documents))
        self._engine_bytes, self._fitting_count, self._refused_count = engine_bytes, 0, -1
        if engine_bytes < _MIN_CHECKED_ENGINE_BYTES:
            return sys.maxsize
        # The existing engines have their rules, and may still build their solvers.
        total_count = (get_available_bytes() + engine_count * rule_bytes) / engine_bytes
        return max(int(total_count * _REGULAR_ENGINE_FRACTION), _MIN_ENGINE_COUNT)


def _estimate_problem_bytes(document: Document) -> int:
    sections = (get_section(document, name).values() for name in (*SECTIONS, *CONSENT_SECTIONS))
    return sum(sum(map(_estimate_entry_bytes, each)) for each in sections) // _ENGINES_PER_ESTIMATE


def require_memory(needed_bytes: int, subject: str) -> None:
    if needed_bytes >= MIN_CHECKED_BYTES and needed_bytes > (available_bytes := get_available_bytes()):
        raise InsufficientMemoryError(
            f"{subject} needs about {needed_bytes >> 20} MiB of memory, and the agent has "
            f"{available_bytes >> 20} MiB left; make it smaller, or give the agent more memory"
        )


def require_channel_memory(channel_count: int) -> None:
    require_memory(_CHANNEL_BYTES * channel_count, f"a change with {channel_count} channels")


@contextlib.contextmanager
def translate_memory_error(subject: str) -> Iterator[None]:
    """For code that changes no state."""
    try:
        yield
    except MemoryError:
        raise InsufficientMemoryError(f"{subject} needs more memory than the agent has") from None
