"""The audit of a refutation by the concurrent spaces."""

import pytest
from msgspec.structs import replace

from chanmesh.core.agent.audit.trace import Trace
from chanmesh.core.options import AgentOptions
from chanmesh.search.hard_regions.spaces.variable_table import VariableTable
from chanmesh.testing.simulator.scenario import ScenarioOptions, ScenarioRun
from tests.support.search_network import EAGER_SPACES
from tests.support.search_scenarios import build_mycielski_graph


@pytest.mark.parametrize(("is_misread", "is_compared"), [(False, True), (True, False), (True, True)])
def test_a_proof_fails_if_a_neighbour_misreads_codes(is_misread, is_compared, monkeypatch):
    """Each step is valid on its own when the apex reads all channels in reverse."""
    receive_values = VariableTable.receive_values

    def reverse_channels(table, sender, item):
        if "apex" in (table._scope.operator, sender.name):
            item = replace(item, channels=tuple(2 - channel for channel in item.channels))
        receive_values(table, sender, item)

    if is_misread:
        monkeypatch.setattr(VariableTable, "receive_values", reverse_channels)
    if not is_compared:
        monkeypatch.setattr(Trace, "_register_codebooks", lambda *arguments: None)
    options = ScenarioOptions(seed=1, agent_options=AgentOptions(search=EAGER_SPACES))
    run = ScenarioRun(build_mycielski_graph(5), options)
    assert run.start_agents()
    leader = run.cluster.leader.leader
    run.save_documents()

    def count_audits():
        return leader.counters["proof_count"], leader.counters["failed_audit_count"]

    assert run.scheduler.run_until(run.scheduler.now + 60, lambda: any(count_audits()))
    expected = ((0, 1), False) if is_misread and is_compared else ((1, 0), True)
    assert (count_audits(), leader.has_contradiction) == expected
