"""A recovery that 0.5.0 has begun returns the accepted terms after the upgrade, as it does without one."""

from types import SimpleNamespace

import pytest
from msgspec.msgpack import decode, encode

from chanmesh.core.agent import Agent
from chanmesh.core.agent.link.state import UNKNOWN_END
from chanmesh.core.agent.storage.revisions import IDENTIFIER_PREFIX
from chanmesh.core.agent.storage.rows import HEADER_KEY, Header
from chanmesh.core.agent.upgraded_recovery import convert_recovery
from chanmesh.model.parsing import parse_document
from chanmesh.testing.simulator.store import SimulatedStore
from chanmesh.wire.control import NO_REVISION
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, assert_bound, save_document
from tests.core.test_lost_entries import commit_patch, create_backups, create_cooperative, restore_backups
from tests.support.cooperative import create_separation

HEADER_FIELDS_0_5_0 = {
    *("format_version", "secret", "cluster_id", "applied_epoch", "state_epoch", "in_force", "values"),
    *("refuted", "standing", "held_epoch", "gap_id", "unrecorded_states", "unconfirmed", "lost_revision"),
    *("replacement", "has_unchecked_replacement", "restored_consent", "has_implied_consent"),
    "awaits_consent",
}
NEW_ACCEPTANCE = {"z/k": create_separation("x", "z/x")}


def restart_agent(cooperative, is_upgrade):
    """With `is_upgrade`, the store of a has the header of 0.5.0, and no dates of absent links."""
    rows = dict(cooperative.agents["a"].store.rows)
    if is_upgrade:
        header = {key: value for key, value in decode(rows[HEADER_KEY]).items() if key in HEADER_FIELDS_0_5_0}
        rows = {key: row for key, row in rows.items() if not key.startswith("unlinked/")}
        rows[HEADER_KEY] = encode(header)
    cooperative.stop_agent("a", rows)
    cooperative.start_agent("a")


def run_recovery(steps, is_upgrade):
    """The backup of a accepts distance 1, and the copy of b, which returns after `steps`, has distance 2."""
    cooperative = create_cooperative(accepted=ACCEPTED)
    cooperative.read_statuses()
    store, registry = create_backups(cooperative)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [5]}}})
    commit_patch(cooperative, "b", {"constraints": {"a": {"distance": 2}}})
    commit_patch(cooperative, "a", {"accepted": {"b/a": create_separation("x", "b/x", 2)}})
    cooperative.stop_agent("b")
    restore_backups(cooperative, store)
    for step in steps:
        if step in ("apply", "apply_with_section"):
            save_document(cooperative, OTHER_DOCUMENT | {"accepted": ACCEPTED}, keeps_consent=step == "apply")
        elif step == "accept":
            document = OTHER_DOCUMENT | {"accepted": ACCEPTED | NEW_ACCEPTANCE}
            save_document(cooperative, document, is_replacement=False)
        elif step in ("restart", "plain_restart"):
            restart_agent(cooperative, is_upgrade and step == "restart")
        else:
            cooperative.replace_registry({"registry_loss": {}, "registry_restore": registry}[step])
            cooperative.run_for(20)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    return cooperative


def assert_accepted_distance(cooperative, expected):
    distance = cooperative.agents["a"].agent.document_in_force.accepted["b/a"].distance
    if distance != expected:
        pytest.fail(f"the acceptance in force has distance={distance}, expected {expected}")


@pytest.mark.parametrize("is_upgrade", [False, True])
@pytest.mark.parametrize(
    "steps",
    [
        ("apply", "restart"),
        ("apply", "restart", "plain_restart"),
        ("restart", "apply", "registry_loss"),
        ("apply", "restart", "registry_loss"),
        ("apply", "registry_loss", "restart"),
        ("restart", "registry_loss", "apply"),
        ("registry_loss", "restart", "apply"),
        ("registry_loss", "apply", "restart"),
        ("restart", "registry_restore", "apply"),
        ("apply", "restart", "registry_restore"),
    ],
    ids="-".join,
)
def test_returned_acceptance_outlasts_an_upgrade_during_the_recovery(steps, is_upgrade):
    cooperative = run_recovery(steps, is_upgrade)
    assert_accepted_distance(cooperative, 2)
    assert_bound(cooperative, True)


@pytest.mark.parametrize("steps", [("apply", "accept", "restart"), ("apply", "restart", "accept")])
def test_upgrade_keeps_an_acceptance_from_after_the_replacement(steps):
    cooperative = run_recovery(steps, is_upgrade=True)
    assert_accepted_distance(cooperative, 2)
    assert "z/k" in cooperative.agents["a"].agent.document_in_force.accepted


def test_upgrade_keeps_the_acceptances_that_the_replacement_states():
    assert_accepted_distance(run_recovery(("apply_with_section", "restart"), is_upgrade=True), 1)


EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="0.5.0 has replaced the lost revision in force"
)


@pytest.mark.parametrize("is_upgrade", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
def test_returned_acceptance_outlasts_a_registry_restored_on_0_5_0(is_upgrade):
    assert_accepted_distance(run_recovery(("registry_restore", "restart", "apply"), is_upgrade), 2)


def test_snapshot_without_an_identifier_is_no_stored_revision():
    """A restart loads the snapshot of a delta again, and a restored registry may name its number."""
    cooperative = create_cooperative(cells={f"c{index}": {"channels": [1]} for index in range(8)})
    commit_patch(cooperative, "a", {"cells": {"c0": {"channels": [2]}}})
    rows = dict(cooperative.agents["a"].store.rows)
    # 0.5.0 deletes the first identifier once revision 2 is in force.
    del rows[min(key for key in rows if key.startswith(IDENTIFIER_PREFIX))]
    revisions = Agent("a", SimulatedStore(rows)).revisions
    assert sorted(revisions.rows.documents) == [1, 2]
    assert revisions.list_stored() == [revisions.saved]


def test_upgrade_keeps_an_acceptance_for_a_member_that_the_lost_state_did_not_name():
    cooperative = create_cooperative(accepted=ACCEPTED)
    cooperative.stop_agent("b")
    restore_backups(cooperative, {})
    for keeps_consent in (False, True):
        save_document(cooperative, OTHER_DOCUMENT | {"accepted": NEW_ACCEPTANCE}, keeps_consent=keeps_consent)
    rows = dict(cooperative.agents["a"].store.rows)
    rows = {key: row for key, row in rows.items() if not key.startswith("decision")}
    header = decode(rows[HEADER_KEY]) | {
        "restored_consent": (),
        "replacement": cooperative.agents["a"].agent.saved_revision,
    }
    cooperative.stop_agent("a", rows | {HEADER_KEY: encode(header)})
    cooperative.start_agent("a")
    restart_agent(cooperative, is_upgrade=True)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert "z/k" in cooperative.agents["a"].agent.document_in_force.accepted


def test_returned_acceptance_outlasts_an_upgrade_after_an_edit_of_the_replacement():
    """The edit prunes the replacement, and the snapshot under the deltas predates the acceptance."""
    cells = OTHER_DOCUMENT["cells"] | {f"c{index}": {"channels": [1]} for index in range(40)}
    cooperative = create_cooperative(cells=cells)
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    store, _ = create_backups(cooperative)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [5]}}, "constraints": {"a": {"distance": 2}}})
    commit_patch(cooperative, "a", {"accepted": {"b/a": create_separation("x", "b/x", 2)}})
    cooperative.stop_agent("b")
    restore_backups(cooperative, store)
    document = OTHER_DOCUMENT | {"cells": cells, "accepted": ACCEPTED}
    save_document(cooperative, document, keeps_consent=True)
    save_document(cooperative, document | {"cells": cells | {"p": {"channels": [7]}}}, is_replacement=False)
    restart_agent(cooperative, is_upgrade=True)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert_accepted_distance(cooperative, 2)


def test_store_that_may_be_intact_drops_no_acceptance():
    """It is a readmitted member's, with a later file, after the loss of the registry."""
    header = Header(format_version=3, secret=b"", restored_consent=(), replacement=5)
    document = parse_document(OTHER_DOCUMENT | {"accepted": ACCEPTED})
    links = {"b": SimpleNamespace(peer=UNKNOWN_END)}
    committed = SimpleNamespace(header=header, links=links, held_revision=NO_REVISION)
    revisions = SimpleNamespace(
        contains=lambda revision: revision == NO_REVISION,
        has_all_identifiers=False,
        saved_document=document,
        rows=SimpleNamespace(documents={5: document}),
    )
    convert_recovery(committed, revisions)
    assert (header.has_lost_document, header.inherited_accepted) == (False, ())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="0.5.0 has pruned the replacement")
def test_withdrawal_outlasts_an_upgrade_after_an_edit():
    cells = OTHER_DOCUMENT["cells"] | {f"c{index}": {"channels": [1]} for index in range(40)}
    cells["v"] = {"channels": [9], "shared_with": ["b"]}
    cooperative = create_cooperative(cells=cells)
    commit_patch(cooperative, "a", {"accepted": ACCEPTED})
    store, _ = create_backups(cooperative)
    commit_patch(cooperative, "a", {"accepted": None})
    cooperative.stop_agent("b")
    restore_backups(cooperative, store)
    document = OTHER_DOCUMENT | {"cells": cells, "accepted": ACCEPTED}
    save_document(cooperative, document, keeps_consent=True)
    save_document(cooperative, document | {"cells": cells | {"p": {"channels": [7]}}}, is_replacement=False)
    restart_agent(cooperative, is_upgrade=True)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    if accepted := cooperative.agents["a"].agent.document_in_force.accepted:
        pytest.fail(f"the withdrawn acceptance is in force: accepted={accepted}")
