"""Which processes a cluster has, where they listen, and which operators each one hosts."""

import heapq
import math
import os
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Literal

from msgspec import Struct

from chanmesh.errors import InputError
from chanmesh.model.document import Document, split_reference
from chanmesh.net.conditions import NetworkConditions
from chanmesh.net.connection import format_address

ProcessRole = Literal["agent", "coordinator", "etcd"]

ETCD_MEMBER_COUNT = 3
DESCRIPTORS_PER_AGENT = 6
"""Four for its store, one for a long poll and one for another client request."""
RESERVED_DESCRIPTOR_COUNT = 256
MIN_AGENTS_PER_PROCESS = 25
"""With fewer agents than this, one more process costs more at start-up than it gains."""


class ClusterOptions(Struct, frozen=True):
    process_count: int | None = None
    """Agent processes on each machine. None selects a count from the cores and the open-file limit."""
    coordinator_count: int = 1
    """With more than one, the registry is a three-member etcd cluster."""
    conditions: NetworkConditions = NetworkConditions()
    search: Literal["default", "textbook"] = "default"


class ProcessSpec(Struct, frozen=True):
    name: str
    role: ProcessRole
    host: str
    port: int
    """For other chanmesh processes, or for the other etcd members."""
    api_port: int
    operators: tuple[str, ...] = ()

    @property
    def address(self) -> str:
        return format_address(self.host, self.port)

    @property
    def api_address(self) -> str:
        return format_address(self.host, self.api_port)


def count_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def choose_process_count(
    operator_count: int, requested_count: int | None, core_count: int, open_file_limit: int
) -> int:
    """Return the number of agent processes for one machine, leaving two cores to coordinator and client."""
    capacity = max((open_file_limit - RESERVED_DESCRIPTOR_COUNT) // DESCRIPTORS_PER_AGENT, 1)
    minimum_count = math.ceil(operator_count / capacity)
    if requested_count is None:
        useful_count = min(core_count - 2, math.ceil(operator_count / MIN_AGENTS_PER_PROCESS))
        return min(max(useful_count, minimum_count, 2), operator_count)
    if requested_count < minimum_count:
        raise InputError(
            f"--processes is {requested_count}, but {operator_count} agents need at least {minimum_count} "
            f"with the open-file limit of {open_file_limit} (ulimit -Hn)"
        )
    return min(requested_count, operator_count)


def estimate_loads(documents: Sequence[Document]) -> dict[str, int]:
    """Return each operator's relative CPU cost: a constant, its cells and the constraints on its links."""
    loads = Counter({document.operator: 4 + len(document.cells) for document in documents})
    for document in documents:
        loads[document.operator] += len(document.constraints)
        loads.update(split_reference(constraint.cells[1])[0] for constraint in document.constraints.values())
    return {document.operator: loads[document.operator] for document in documents}


def partition_operators(loads: dict[str, int], group_count: int) -> list[list[str]]:
    """Assign each operator, highest load first, to the least loaded group that has room.

    No group exceeds the mean size, rounded up, and the first groups get the largest hubs.
    """
    capacity = math.ceil(len(loads) / group_count)
    groups: list[list[str]] = [[] for _ in range(group_count)]
    heap = [(0, index) for index in range(group_count)]
    for operator in sorted(loads, key=lambda name: -loads[name]):
        load, index = heapq.heappop(heap)
        groups[index].append(operator)
        if len(groups[index]) < capacity:
            heapq.heappush(heap, (load + loads[operator], index))
    return groups


def plan_processes(
    documents: Sequence[Document],
    hosts: Sequence[str],
    process_count: int,
    coordinator_count: int,
    allocate_port: Callable[[str], int],
    dedicated_groups: Sequence[Sequence[str]] = (),
    dedicated_host: str | None = None,
    control_hosts: Sequence[str] = (),
) -> list[ProcessSpec]:
    """Place coordinators and then etcd members on the first `hosts`, and the largest hubs on the last.

    Each of `dedicated_groups` gets a process that can fail alone, on `dedicated_host` or the last host.
    `control_hosts`, if there are any, get the coordinators and the etcd members instead of `hosts`.
    """
    processes: list[ProcessSpec] = []
    control_hosts = control_hosts or hosts

    def add_process(role: ProcessRole, index: int, host: str, operators: Sequence[str] = ()) -> None:
        ports = allocate_port(host), allocate_port(host)
        processes.append(ProcessSpec(f"{role}-{index}", role, host, *ports, tuple(operators)))

    for index in range(coordinator_count):
        add_process("coordinator", index, control_hosts[index % len(control_hosts)])
    for index in range(ETCD_MEMBER_COUNT if coordinator_count > 1 else 0):
        add_process("etcd", index, control_hosts[(coordinator_count + index) % len(control_hosts)])
    dedicated = {operator for group in dedicated_groups for operator in group}
    loads = {name: load for name, load in estimate_loads(documents).items() if name not in dedicated}
    placements = [
        (host, group)
        for host, operators in zip(reversed(hosts), partition_operators(loads, len(hosts)), strict=True)
        if operators
        for group in partition_operators({name: loads[name] for name in operators}, process_count)
        if group
    ]
    placements += [(dedicated_host or hosts[-1], list(group)) for group in dedicated_groups]
    for index, (host, group) in enumerate(placements):
        add_process("agent", index, host, group)
    return processes
