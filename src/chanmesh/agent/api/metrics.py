"""Prometheus metrics. They hold protocol counters only: no cell, channel, rule or neighbour name."""

from collections.abc import Iterator, Mapping
from typing import get_args, get_type_hints

from prometheus_client import PROCESS_COLLECTOR, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from chanmesh.model.clearance import RetuningCounts
from chanmesh.model.result import AgentStatus

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"

_STATES: tuple[str, ...] = get_args(get_type_hints(AgentStatus)["state"])


def _list_retuning_gauges(counts: RetuningCounts) -> tuple[tuple[str, str, float], ...]:
    return (
        ("overdue_retunings", "Shared cells whose retuning is overdue.", counts.overdue_count),
        ("overdue_retuning_age_seconds", "How long the first of them is overdue.", counts.overdue_age_s),
        ("failed_retunings", "Cells whose last retuning failed.", counts.failed_count),
        ("unknown_cells", "Cells whose channel on the air needs a confirmation.", counts.unknown_count),
    )


class StatusCollector(Collector):
    def __init__(
        self, status: AgentStatus, retunings: RetuningCounts, host_metrics: Mapping[str, float]
    ) -> None:
        self._retunings = retunings
        self._host_metrics = host_metrics
        self._status = status

    def collect(self) -> Iterator[Metric]:
        status, copy = self._status, self._status.second_copy
        offline_count = sum(presence != "online" for presence in status.neighbours.values())
        gauges = (
            ("epoch", "The last epoch that this agent applied.", status.epoch),
            ("saved_revision", "The last saved revision of the document.", status.saved_revision),
            ("covered_revision", "The last revision that an epoch covers.", status.covered_revision),
            ("solved_revision", "The last revision that a solved epoch covers.", status.solved_revision),
            ("neighbours", "Operators with a link to this one.", len(status.neighbours)),
            ("offline_neighbours", "Neighbours that are offline or absent.", offline_count),
            ("unbound_constraints", "Own constraints that do not bind.", len(status.unbound)),
            ("consent_requests", "Neighbours' constraints that need consent.", len(status.consent_requests)),
            ("uncopied_revisions", "Saved revisions in no mirror or backup.", status.uncopied_revision_count),
            (
                "copy_timestamp_seconds",
                "When the last mirror or backup was written.",
                copy.time if copy else 0,
            ),
            (
                "mirror_failed",
                "1 while the mirror fails, so that saves are refused.",
                bool(status.mirror_error),
            ),
            ("copy_warnings", "Copies that were found damaged or old.", len(status.copy_warnings)),
        )
        for name, description, value in (*gauges, *_list_retuning_gauges(self._retunings)):
            gauge = GaugeMetricFamily(f"chanmesh_agent_{name}", description, labels=["operator"])
            gauge.add_metric([status.operator], value)
            yield gauge
        states = GaugeMetricFamily(
            "chanmesh_agent_state", "1 for the current state.", labels=["operator", "state"]
        )
        for state in _STATES:
            states.add_metric([status.operator, state], state == status.state)
        yield states
        events = CounterMetricFamily(
            "chanmesh_agent_events", "Protocol events since the agent started.", labels=["operator", "event"]
        )
        for name, count in sorted(status.counters.items()):
            events.add_metric([status.operator, name.removesuffix("_count")], count)
        yield events
        for name, total in sorted(self._host_metrics.items()):
            family = CounterMetricFamily if name.endswith(("_count", "_seconds")) else GaugeMetricFamily
            yield family(f"chanmesh_host_{name.removesuffix('_count')}", "For the whole process.", total)
        yield from PROCESS_COLLECTOR.collect()


def render_metrics(
    status: AgentStatus, retunings: RetuningCounts, host_metrics: Mapping[str, float]
) -> bytes:
    return generate_latest(StatusCollector(status, retunings, host_metrics))
