"""A recovery that 0.5.0 has begun returns the accepted terms after the upgrade, as it does without one."""

import pytest
from msgspec.msgpack import decode, encode

from chanmesh.core.agent.storage.rows import HEADER_KEY
from tests.core.cooperative import create_separation
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, assert_bound, save_document
from tests.core.test_lost_entries import commit_patch, create_backups, create_cooperative, restore_backups

HEADER_FIELDS_0_5_0 = {
    *("format_version", "secret", "cluster_id", "applied_epoch", "state_epoch", "in_force", "values"),
    *("refuted", "standing", "held_epoch", "gap_id", "unrecorded_states", "unconfirmed", "lost_revision"),
    *("replacement", "has_unchecked_replacement", "restored_consent", "has_implied_consent"),
    "awaits_consent",
}
EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a header of 0.5.0 marks no acceptance as inherited"
)


def restart_agent(cooperative, is_upgrade):
    """With `is_upgrade`, the store of a has the header of 0.5.0, and no dates of absent links."""
    rows = dict(cooperative.agents["a"].store.rows)
    if is_upgrade:
        header = {key: value for key, value in decode(rows[HEADER_KEY]).items() if key in HEADER_FIELDS_0_5_0}
        rows = {key: row for key, row in rows.items() if not key.startswith("unlinked/")}
        rows[HEADER_KEY] = encode(header)
    cooperative.stop_agent("a", rows)
    cooperative.start_agent("a")


@pytest.mark.parametrize("is_upgrade", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
@pytest.mark.parametrize("steps", [("apply", "restart"), ("restart", "apply", "registry_loss")], ids="-".join)
def test_returned_acceptance_outlasts_an_upgrade_during_the_recovery(steps, is_upgrade):
    cooperative = create_cooperative(accepted=ACCEPTED)
    cooperative.read_statuses()
    store, _ = create_backups(cooperative)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [5]}}})
    commit_patch(cooperative, "b", {"constraints": {"a": {"distance": 2}}})
    commit_patch(cooperative, "a", {"accepted": {"b/a": create_separation("x", "b/x", 2)}})
    cooperative.stop_agent("b")
    restore_backups(cooperative, store)
    for step in steps:
        if step == "apply":
            save_document(cooperative, OTHER_DOCUMENT | {"accepted": ACCEPTED}, keeps_consent=True)
        elif step == "restart":
            restart_agent(cooperative, is_upgrade)
        else:
            cooperative.replace_registry({})
            cooperative.run_for(20)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    distance = cooperative.agents["a"].agent.document_in_force.accepted["b/a"].distance
    if distance != 2:
        pytest.fail(f"the acceptance in force has distance={distance}, but the copy of b has 2")
    assert_bound(cooperative, True)
