"""The least time that a solve of the whole network can take under given network conditions."""

import os
import statistics
import tempfile
import time
from collections.abc import Sequence
from random import Random

from chanmesh.model.document import Document
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.workloads.network import list_neighbours


def measure_fsync_s() -> float:
    durations_s = []
    with tempfile.TemporaryFile(buffering=0) as file:
        for _ in range(21):
            file.write(bytes(4096))
            started_at = time.perf_counter()
            os.fsync(file.fileno())
            durations_s.append(time.perf_counter() - started_at)
    return statistics.median(durations_s)


def simulate_network_floor_s(
    documents: Sequence[Document], conditions: NetworkConditions, exchange_count: int, seed: int = 0
) -> float:
    """Return the duration of the necessary messages alone, with no CPU time and no conflict.

    The leader opens the attempt at every agent, neighbours exchange a message `exchange_count` times, every
    agent votes, and the leader announces the epoch. Each step waits for its slowest message, so the tail of
    the retransmission delay dominates the round-trip time. The result is the median of three draws.
    """
    names = {document.operator for document in documents}
    links = sorted(
        {
            (min(document.operator, neighbour), max(document.operator, neighbour))
            for document in documents
            for neighbour in list_neighbours(document)
            if neighbour in names
        }
    )
    random = Random(seed)

    def draw_duration_ms() -> float:
        ready_ms = {document.operator: conditions.draw_delay_ms(random) for document in documents}
        for _ in range(exchange_count):
            sent_ms = dict(ready_ms)
            for link in links:
                for sender, receiver in (link, link[::-1]):
                    arrival_ms = sent_ms[sender] + conditions.draw_delay_ms(random)
                    ready_ms[receiver] = max(ready_ms[receiver], arrival_ms)
        decided_ms = max(time_ms + conditions.draw_delay_ms(random) for time_ms in ready_ms.values())
        return decided_ms + max(conditions.draw_delay_ms(random) for _ in documents)

    return statistics.median(draw_duration_ms() for _ in range(3)) / 1000


def compute_roofline(
    documents: Sequence[Document], conditions: NetworkConditions, busiest_agent_cpu_s: float
) -> dict[str, float]:
    """A cold solve exchanges declarations and then values, and syncs the attempt, a vote and the epoch."""
    terms = {
        "network_s": simulate_network_floor_s(documents, conditions, exchange_count=2),
        "fsync_s": 3 * measure_fsync_s(),
        "busiest_agent_cpu_s": busiest_agent_cpu_s,
    }
    return {name: round(value, 3) for name, value in (terms | {"total_s": sum(terms.values())}).items()}
