"""Ends the term of a leader that reaches the registry, while replicas and agents cannot reach it.

Such replicas report it through the registry. The leader decides, because a replica that is itself cut off
reports too, and must not depose a leader that serves more operators.
"""

import asyncio
import contextlib
from collections.abc import Callable, Mapping

from chanmesh.coordinator.registry.interface import Registry, RegistryError
from chanmesh.coordinator.replica.router import Router
from chanmesh.errors import ChanmeshError

CHECK_INTERVAL_S = 1.0
CHECK_COUNT = 5
"""Consecutive checks before a replica reports, and then before the leader steps down."""
ELECTION_DELAY_S = 3.0
"""For this long, a leader that was isolated leaves the lease to the other replicas."""


class IsolatedLeaderError(ChanmeshError):
    """Another replica would serve the cooperative better, because of this leader's network."""


async def report_unreachable_leader(registry: Registry, address: str, router: Router) -> None:
    """Report whenever `router` has been without a leader for `CHECK_COUNT` checks. Never returns."""
    failure_count = 0
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        failure_count = 0 if router.has_leader.is_set() else failure_count + 1
        if failure_count >= CHECK_COUNT:
            with contextlib.suppress(RegistryError):
                await registry.report_leaderless(address, len(router.routes))


async def detect_isolation(registry: Registry, count_operators: Callable[[], Mapping[str, int]]) -> None:
    """Run until IsolatedLeaderError. `count_operators` returns the count of each connected replica."""
    failure_count = 0
    while failure_count < CHECK_COUNT:
        await asyncio.sleep(CHECK_INTERVAL_S)
        with contextlib.suppress(RegistryError):
            reports = await registry.list_leaderless()
            failure_count = failure_count + 1 if is_isolated(count_operators(), reports) else 0
    raise IsolatedLeaderError("the other replicas cannot reach this one; check its network and --advertise")


def is_isolated(connected: Mapping[str, int], reports: Mapping[str, int]) -> bool:
    """Both map addresses to operator counts. Reporters may not reach each other, so they are not summed."""
    counts = [operator_count for address, operator_count in reports.items() if address not in connected]
    return (max(counts, default=0), len(counts)) > (sum(connected.values()), len(connected))
