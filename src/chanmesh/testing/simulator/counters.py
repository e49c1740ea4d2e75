"""The counters of one seed, which show the paths that it reached and how much was checked."""

from collections import Counter

from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.fault_model import count_exclusions
from chanmesh.testing.simulator.history import History
from chanmesh.testing.simulator.network import LossyNetwork


def collect_counters(cluster: Cluster, history: History) -> Counter[str]:
    counters = Counter({f"fault.{name}": count for name, count in cluster.counters.items()})
    if isinstance(cluster.network, LossyNetwork):
        counters.update({f"fault.{name}": count for name, count in cluster.network.counters.items()})
    for driver in cluster.agents.values():
        counters.update({f"agent.{name}": count for name, count in driver.get_counters().items()})
    for leader in cluster.leaders:
        counters.update({f"leader.{name}": count for name, count in leader.leader.counters.items()})
    counters["checked.solved_epoch_count"] = sum(not epoch.refuted for epoch in history.epochs)
    counters["checked.partial_epoch_count"] = sum(bool(epoch.refuted) for epoch in history.epochs)
    counters["instance.unsatisfiable_count"] = int(history.starts_unsatisfiable)
    for attempt in history.attempts.values():
        counters["checked.nogood_count"] += len(attempt.nogoods)
    for what_if in history.what_ifs:
        counters[f"checked.what_if_{what_if.result.status if what_if.result else 'timeout'}_count"] += 1
    counters["checked.blocked_count"] = sum(
        result.status == "pending" for snapshot in history.settled for result in snapshot.results.values()
    )
    counters["checked.result_count"] = len(history.results)
    counters["checked.explanation_count"] = len(history.explanations)
    saves = [save for each in history.saves.values() for save in each]
    counters["checked.lock_count"] = sum(
        any("locked" in cell for cell in save.revision.document["cells"].values()) for save in saves
    )
    counters["checked.confirmation_count"] = sum(
        bool(save.request and save.request.is_confirmation) for save in saves
    )
    counters["checked.freeze_count"] = sum(map(len, history.freezes.values()))
    counters["fault.cold_start_count"] = len(history.cold_starts)
    counters["excluded.e1_count"], counters["excluded.e2_count"] = count_exclusions(history)
    counters["checked.band_plan_count"] = len(history.band_plans) - 1
    counters["checked.read_count"] = len(history.reads)
    counters["checked.restart_count"] = len(history.restarts)
    counters["checked.probe_count"] = len(history.probes)
    counters["checked.timed_request_count"] = len(history.timed_requests)
    return +counters
