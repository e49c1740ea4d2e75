"""A registry from before a lost one returns, and names a revision that the operator has since replaced."""

import pytest

from chanmesh.model.parsing import apply_patch
from tests.support.cooperative import CONTRADICTION, LEADER, create_pair


def return_earlier_registry(save_delay_s):
    cooperative = create_pair()
    old_disk = dict(cooperative.agents["a"].store.rows)
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(10)
    snapshot = dict(cooperative.cluster.registry)
    cooperative.stop_agent("a", old_disk)
    cooperative.replace_registry({})
    cooperative.run_for(10)
    cooperative.agents["a"].start()
    if save_delay_s:
        cooperative.run_for(save_delay_s)
    replace_document(cooperative, CONTRADICTION)
    cooperative.replace_registry(snapshot)
    cooperative.run_for(60)
    return cooperative


def replace_document(cooperative, patch):
    driver = cooperative.agents["a"]
    driver.save_document(apply_patch(driver.agent.document, patch), is_replacement=True)
    cooperative.run_for(10)


@pytest.mark.parametrize("save_delay_s", [2, 0])
def test_replacement_outlasts_a_returned_registry(save_delay_s):
    assert return_earlier_registry(save_delay_s).agents["a"].agent.get_status().lost_revisions is None


def test_second_replacement_ends_the_loss_that_a_returned_registry_names():
    cooperative = return_earlier_registry(0)
    replace_document(cooperative, dict.fromkeys(["rules"]))
    assert cooperative.read_statuses() == {"solved"}


def test_replacement_of_an_earlier_run_hides_no_revision_of_a_later_disk():
    cooperative = create_pair()
    cooperative.stop_agent("a")
    messages = cooperative.hold_messages("a", LEADER)
    cooperative.start_agent("a")
    replace_document(cooperative, CONTRADICTION)
    old_disk = dict(cooperative.agents["a"].store.rows)
    messages.discard()
    cooperative.run_for(20)
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(10)
    snapshot = dict(cooperative.cluster.registry)
    cooperative.stop_agent("a", old_disk)
    messages = cooperative.hold_messages("a", LEADER)
    cooperative.replace_registry({})
    cooperative.run_for(10)
    messages.discard()
    cooperative.start_agent("a")
    cooperative.replace_registry(snapshot)
    cooperative.run_for(60)
    assert cooperative.agents["a"].agent.get_status().lost_revisions == (3, 3)
