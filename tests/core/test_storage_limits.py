"""The bounds on what agents and the registry store about past requests and epochs."""

from dataclasses import replace
from random import Random

import pytest

from chanmesh.core.agent import Agent
from chanmesh.core.agent.storage.marks import build_join_rows
from chanmesh.errors import EpochUnavailableError
from chanmesh.model.parsing import parse_document
from chanmesh.testing.simulator.store import SimulatedStore
from tests.support.cooperative import Cooperative, create_document, create_separation, create_star


def test_only_the_last_1000_idempotency_keys_are_kept_across_restarts():
    store, document = (
        SimulatedStore(build_join_rows(bytes(32), is_first=True)),
        parse_document(create_document("a", [1])),
    )
    for revisions in (range(1, 1003), range(1003, 1006)):
        agent = Agent("a", store)
        for revision in revisions:
            # Keys sort in reverse, so that eviction by name would remove the newest.
            assert agent.save_document(document, (f"key-{9999 - revision}", b"request")) == revision
        output = agent.step(0.0)
        store.write(output.deleted_prefixes, output.writes)
    for reader in (agent, Agent("a", store)):
        found = [
            reader.revisions.find_idempotent_revision(f"key-{9999 - number}", b"request")
            for number in range(1, 1006)
        ]
        assert found == [None] * 5 + list(range(6, 1006))
    assert len(store.scan("idempotency/")) == 1000


@pytest.mark.slow
def test_only_the_last_1000_changed_results_are_served_across_a_restart():
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [1]))
    for epoch in range(2, 1006):
        cooperative.set_channels("a", [epoch])
        cooperative.run_for(0.5)
    driver = cooperative.agents["a"]
    driver.store.sync()
    driver.crash(Random(0))
    cooperative.start_agent("a")
    assert cooperative.read_latest("a").epoch == cooperative.read_latest("b").epoch == 1005
    for epoch in range(1, 6):
        with pytest.raises(EpochUnavailableError):
            driver.agent.get_result(epoch)
    assert all(driver.agent.get_result(epoch).assignment == {"x": epoch} for epoch in range(6, 1006))
    assert len(driver.store.scan("history/")) == 1000
    # The limit counts changes of the result, so an unchanged operator still serves the first epoch.
    assert cooperative.agents["b"].agent.get_result(1).assignment == {"x": 1}


@pytest.mark.parametrize("is_offline", [False, True])
def test_log_of_a_member_is_bounded_and_only_a_member_that_missed_an_entry_rejoins(is_offline):
    cooperative = create_star()
    cooperative.cluster.leader_options = replace(cooperative.cluster.leader_options, max_log_bytes=2_000)
    if is_offline:
        cooperative.stop_agent("h")
        # For the checkers, the deleted entries are lost state.
        cooperative.roll_back_store("h", cooperative.take_backup("h"))
    for channel in range(10, 40):
        if channel % 10 == 0:
            cooperative.replace_leader()
            cooperative.run_for(5)
        cooperative.set_channels("a", [channel])
        assert cooperative.wait_for_commit("a", 1)
        rows = [row for key, row in cooperative.cluster.registry.items() if key.startswith("log/h/")]
        assert 0 < sum(map(len, rows)) <= 2_000
    cooperative.check_promises()
    hub = cooperative.agents["h"].agent
    assert hub.counters.get("rejoin_count", 0) == is_offline
    assert hub.links["a"].peer.values == (39,)
    assert cooperative.read_latest("h").assignment == {"a": 2, "b": 2, "c": 2}


def test_refuted_declaration_that_exceeds_the_log_is_reported_without_its_names():
    cooperative = create_star()
    cooperative.cluster.leader_options = replace(cooperative.cluster.leader_options, max_log_bytes=2_000)
    cooperative.replace_leader()
    constraints = {f"k{index}": create_separation("x", "h/a", 5 + index) for index in range(60)}
    cooperative.patch_document("a", {"constraints": constraints})
    cooperative.run_for(30)
    assert cooperative.read_latest("h").excluded == ("a/*",)
    assert not cooperative.sum_counters()["rejoin_count"]
