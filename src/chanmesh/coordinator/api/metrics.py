"""A replica's Prometheus metrics. They hold counts only, and no operator's name."""

from collections.abc import Iterator
from typing import get_args

from prometheus_client import PROCESS_COLLECTOR, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from chanmesh.coordinator.admin import CHANGE_STATES, Condition, CooperativeStatus
from chanmesh.coordinator.leadership.term import Leadership
from chanmesh.coordinator.replica.server import Replica

_PREFIX = "chanmesh_coordinator_"
_COUNTERS = {
    "relayed_messages": "Agents' messages relayed to the leader.",
    "delivered_messages": "The leader's messages for this replica's hosts.",
    "dropped_messages": "Agents' messages without a session.",
    "coalesced_messages": "Agents' messages that a newer one replaced while the leader was behind.",
    "refused_claims": "Operators refused for their certificate or displaced by another host.",
    "heartbeat_timeouts": "Hosts disconnected for silence.",
    "rate_limited_hosts": "Hosts disconnected for their message rate.",
    "connection_requests": "Requests that a host dial a peer that cannot reach it.",
    "relay_forwarded_bytes": "Ciphertext that the embedded relay forwarded.",
    "relay_refusals": "Requests that the embedded relay refused.",
    "elections": "Terms that this replica has led.",
    "leader_failures": "Terms that ended with an internal error.",
    "leader_messages": "Agents' messages handled while leading.",
    "leader_steps": "Steps taken while leading.",
    "registry_commits": "Transactions committed to the registry.",
    "registry_fences": "Linearizable confirmations of the lease.",
    "registry_errors": "Failed elections and terms that the registry ended.",
}
_DURATIONS = {
    "leader_step": "Time that the leader computed.",
    "registry_wait": "Time that the leader waited for the registry.",
}


class ReplicaCollector(Collector):
    def __init__(self, replica: Replica, status: CooperativeStatus | None) -> None:
        self._replica, self._status = replica, status

    def collect(self) -> Iterator[Metric]:
        replica = self._replica
        router, counters = replica.router, replica.counters
        gauges = (
            ("is_leader", "1 if this replica leads.", replica.leadership is not None),
            ("has_leader", "1 if this replica reaches a leader.", router.has_leader.is_set()),
            ("hosts", "Connected host processes.", len(router.hosts)),
            ("operators", "Operators on this replica's connections.", len(router.routes)),
            ("relay_hosts", "Hosts connected to the embedded relay.", replica.endpoints.relay.host_count),
            ("relay_circuits", "Open circuits of the embedded relay.", replica.endpoints.relay.circuit_count),
        )
        for name, description, value in gauges:
            yield GaugeMetricFamily(_PREFIX + name, description, value)
        for name, description in _COUNTERS.items():
            yield CounterMetricFamily(_PREFIX + name, description, counters[name])
        for name, description in _DURATIONS.items():
            seconds = counters[f"{name}_microseconds"] / 1e6
            yield CounterMetricFamily(f"{_PREFIX}{name}_seconds", description, seconds)
        yield CounterMetricFamily(
            _PREFIX + "refused_connections",
            "Failed handshakes and connections above the limit.",
            replica.listener.refused_count,
        )
        if replica.leadership is not None and self._status is not None:
            yield from _collect_leader_metrics(replica.leadership, self._status)
        yield from PROCESS_COLLECTOR.collect()


def _collect_leader_metrics(leadership: Leadership, status: CooperativeStatus) -> Iterator[Metric]:
    last_run = status.find_last_run()
    gauges = (
        ("epoch", "The latest epoch.", status.epoch),
        ("is_unsatisfiable", "1 if the latest epoch leaves out a refuted revision.", bool(status.refuted)),
        ("conflicts", "Constraints that the observed channels violate.", status.conflict_count),
        (
            "epoch_duration_seconds",
            "Of the latest epoch.",
            sum(item.duration_s for item in status.history[-1:]),
        ),
        ("attempts", "Open attempts.", len(status.attempts)),
        (
            "attempt_age_seconds",
            "Of the oldest open attempt, or 0.",
            max((item.age_s for item in status.attempts), default=0),
        ),
        ("members", "Enrolled operators.", status.member_count),
        ("online_members", "Operators with a session.", status.online_count),
        ("offline_members", "Members without a session.", len(status.offline)),
        ("unavailable_members", "Connected members that cannot take part.", len(status.unavailable)),
        (
            "unanswered_members",
            "Members that missed the last nightly run.",
            len(last_run.unanswered) if last_run else 0,
        ),
        ("replicas", "Replicas connected to the leader, itself included.", len(status.replicas)),
        ("down_replicas", "Known replicas that are not connected.", len(status.down_replicas)),
        ("unbound_constraints", "Constraints in force that do not bind.", sum(status.unbound.values())),
        (
            "overdue_retunings",
            "Shared cells that are late to leave an old channel.",
            sum(each.cell_count for each in status.overdue.values()),
        ),
        (
            "overdue_retuning_timestamp_seconds",
            "When the first of those cells became overdue, or 0 if none is.",
            min((each.since for each in status.overdue.values()), default=0),
        ),
        (
            "stalled_attempts",
            "Attempts whose conflicts have stopped falling.",
            sum(bool(trend.stalled_s) for trend in status.trends.values()),
        ),
        ("last_nightly_timestamp_seconds", "Last decided nightly or cold solve.", status.last_nightly_at),
        ("next_nightly_timestamp_seconds", "Next scheduled nightly run.", status.next_nightly_at),
        ("unreported_names", "Names whose records are uncertain since a cold start.", len(status.unreported)),
        ("is_registry_behind", "1 if the last cold start followed lost epochs.", status.registry == "behind"),
        ("outdated_replicas", "Replicas refused for their protocol version.", len(status.outdated_replicas)),
        (
            "is_rotating_authority",
            "1 during a rotation of the authority.",
            status.authority.phase != "finished",
        ),
        ("authority_expiry_timestamp_seconds", "Of the newest authority.", status.authority.expires_at),
    )
    for name, description, value in gauges:
        if value is not None:
            yield GaugeMetricFamily(_PREFIX + name, description, value)
    counts = GaugeMetricFamily(
        _PREFIX + "changes", "Saved revisions that are not in force.", labels=["state"]
    )
    ages = GaugeMetricFamily(_PREFIX + "change_age_seconds", "Of the oldest such revision.", labels=["state"])
    for state in CHANGE_STATES:
        ages_s = [change.age_s for change in status.changes if change.state == state]
        counts.add_metric([state], len(ages_s))
        ages.add_metric([state], max(ages_s, default=0))
    yield from (counts, ages)
    conditions = GaugeMetricFamily(
        _PREFIX + "member_conditions", "Members in each condition.", labels=["condition"]
    )
    for condition in get_args(Condition):
        conditions.add_metric([condition], len(status.conditions.get(condition, ())))
    yield conditions
    versions = GaugeMetricFamily(_PREFIX + "member_versions", "Members on each release.", labels=["version"])
    for version, count in status.versions.items():
        versions.add_metric([version], count)
    yield versions
    events = CounterMetricFamily(_PREFIX + "events", "Protocol events in this term.", labels=["event"])
    for name, count in sorted(leadership.get_core_counters().items()):
        events.add_metric([name.removesuffix("_count")], count)
    yield events


async def render_metrics(replica: Replica) -> bytes:
    status = await replica.leadership.collect_status(lists_changes=True) if replica.leadership else None
    return generate_latest(ReplicaCollector(replica, status))
