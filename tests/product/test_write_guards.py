"""Every kind of consent has the same guards and warnings, and links that may be outdated pass no guard."""

import json

import pytest

from chanmesh.agent import service
from chanmesh.agent.consent import find_consent_changes
from chanmesh.errors import UndecidedError
from chanmesh.model.consent import ConsentChangeError
from chanmesh.model.parsing import apply_patch
from tests.core.test_lost_entries import create_backups, restore_backups
from tests.core.test_lost_histories import mark_open_bug
from tests.product.test_lost_disk import delete_store
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation
from tests.support.live import poll_until

CELLS = {"x": {"channels": [1, 2], "current": 1}}
CONSENT = {
    "standing": {"cells": {"x": CELLS["x"] | {"shared_with": ["b"]}}},
    "accepted": {"cells": CELLS, "accepted": {"b/k": create_separation("x", "b/y")}},
    "mirrored": {"cells": CELLS, "constraints": {"j": create_separation("x", "b/y")}},
}
WITHDRAWALS = {
    "standing": {"cells": {"x": {"shared_with": None}}},
    "accepted": {"accepted": {"b/k": None}},
    "mirrored": {"constraints": {"j": None}},
}
DECLARATION = json.dumps({"constraints": {"k": create_separation("y", "a/x")}})


def add_neighbours(live, kind, shared_with="a"):
    b = live.add_operator("b", cells={"y": {"channels": [3], "shared_with": list(shared_with)}})
    a = live.add_operator("a")
    a.apply_document(exit_code=5 if kind == "mirrored" and not shared_with else 0, **CONSENT[kind])
    return a, b


def restore_without_declaration(a, b, tmp_path):
    a.run_command(f"backup {tmp_path}/a.backup")
    b.run_command("patch - --wait", stdin=DECLARATION)
    a.get_result()
    a.stop_agent()
    a.start_agent()  # The registry truncates the log of a.
    a.get_result()
    for operator in (a, b):
        operator.stop_agent()
    a.run_command(f"restore {tmp_path}/a.backup --force")
    a.start_agent()
    assert a.get_result().unverified == ("b",)


def patch_document(operator, patch, **options):
    return operator.call_client(lambda client: client.write_document("PATCH", "document", patch, **options))


@pytest.mark.parametrize(("kind", "patch"), [*WITHDRAWALS.items(), ("standing", {"cells": {"x": None}})])
def test_silent_connection_passes_no_guard_and_no_what_if(live, monkeypatch, kind, patch):
    a, b = add_neighbours(live, kind, shared_with=())
    monkeypatch.setattr(service, "REFRESH_TIMEOUT_S", 0.1)
    monkeypatch.setattr(a.host.runners["a"].core, "receive_control", lambda update: None)
    b.run_command("patch - --wait", stdin=DECLARATION)
    with pytest.raises(ConsentChangeError):
        patch_document(a, patch)
    a.run_command("patch - --dry-run", 4, json.dumps({"cells": {"x": {"channels": [3], "current": 3}}}))
    assert patch_document(a, {"cells": {"z": {"channels": [9]}}}).revision == 2


def test_unknown_mirror_of_a_consented_constraint_needs_confirmation(live, monkeypatch):
    a, b = add_neighbours(live, "mirrored")
    monkeypatch.setattr(service, "REFRESH_TIMEOUT_S", 0.1)
    monkeypatch.setattr(a.host.runners["a"].core, "receive_control", lambda update: None)
    b.run_command("patch - --wait", stdin=DECLARATION)
    a.run_command("remove constraint j", exit_code=2)


@pytest.mark.parametrize("kind", CONSENT)
def test_unverified_link_of_a_restored_store_passes_no_guard(live, tmp_path, kind):
    a, b = add_neighbours(live, kind, shared_with=())
    restore_without_declaration(a, b, tmp_path)
    with pytest.raises(ConsentChangeError):
        patch_document(a, WITHDRAWALS[kind])


@pytest.mark.parametrize(
    ("kind", "command"),
    [("standing", "unshare x b --keep-constraints --force"), ("mirrored", "remove constraint j --force")],
)
def test_withdrawal_behind_a_refuted_revision_exits_with_4(live, kind, command):
    a, b = add_neighbours(live, kind)
    b.run_command("patch - --wait", stdin=DECLARATION)
    a.run_command("patch - --wait --force", 3, json.dumps(CONTRADICTION))
    assert "still holds" in a.run_command(command, 4)
    assert "still holds" in a.read_json("status")["pending_protections"][0]


@pytest.mark.parametrize("is_still_shared", [False, True])
def test_mirrored_consent_returns_only_with_confirmation(live, is_still_shared):
    a, b = add_neighbours(live, "mirrored")
    b.run_command("patch - --wait", stdin=DECLARATION)
    if is_still_shared:
        patch_document(a, {"constraints": {"other": create_separation("x", "b/y", 2)}})
    a.run_command("remove constraint j --force --wait")
    mirror = {"constraints": CONSENT["mirrored"]["constraints"]}
    with pytest.raises(ConsentChangeError, match="shares 'x' with b again"):
        patch_document(a, mirror)
    patch_document(a, mirror, is_forced=True)
    poll_until(lambda: b.get_result().status == "solved")


def test_unshare_names_the_constraints_that_stay_mirrored(live):
    a, b = add_neighbours(live, "mirrored")
    b.run_command("patch - --wait", stdin=DECLARATION)
    a.run_command("share x b --wait")
    assert "b/k still binds" in a.run_command("unshare x b --wait")


def test_repeat_of_a_write_names_what_it_dropped_also_after_a_restart(live):
    a = live.add_operator("a", cells={"x": {"channels": [1, 2], "locked": 1}})

    def replace_document(client):
        return client.write_document("PUT", "document", {"operator": "a", "cells": CELLS}, None, "key")

    first = a.call_client(replace_document)
    assert [change.message for change in first.changes] == ["drops the lock of 'x' on channel 1"]
    a.stop_agent()
    a.start_agent()
    assert a.call_client(replace_document) == first


def test_acceptance_behind_a_refuted_revision_is_reported(live):
    a, b = add_neighbours(live, "mirrored")
    b.run_command("patch - --wait", 5, json.dumps({"constraints": {"far": create_separation("y", "a/x", 2)}}))
    a.run_command("patch - --wait --force", 3, json.dumps(CONTRADICTION))
    assert "acceptance of constraint 'far' of b is not in force" in a.run_command("accept b")


def test_store_that_lost_revisions_does_not_export_its_document_as_the_latest(live):
    a = live.add_operator("a", cells=CELLS)
    delete_store(a)
    a.start_agent()
    assert "lacks revision 1" in a.run_command("get document", 4)
    with pytest.raises(UndecidedError, match="lacks revision 1"):
        a.call_client(lambda client: client.get_document(in_force=True))


def test_mirror_that_a_backup_lacks_needs_confirmation(live, tmp_path):
    a, b = add_neighbours(live, "mirrored")
    restore_without_declaration(a, b, tmp_path)
    a.run_command("remove constraint j", exit_code=2)


@pytest.mark.parametrize(
    ("kind", "has_backup", "has_link"),
    [
        ("standing", True, True),
        ("standing", True, False),
        ("standing", False, True),
        ("accepted", False, True),
    ],
)
def test_older_file_after_a_loss_repeats_no_withdrawn_consent(live, tmp_path, kind, has_backup, has_link):
    a, _ = add_neighbours(live, kind, shared_with="a" if has_link else ())
    a.run_command(f"backup {tmp_path}/a.backup")
    a.run_command("patch - --wait --force", stdin=json.dumps(WITHDRAWALS[kind]))
    delete_store(a)
    if has_backup:
        a.run_command(f"restore {tmp_path}/a.backup")
    a.start_agent()
    assert "may have withdrawn" in a.apply_document(exit_code=2, **CONSENT[kind])
    a.apply_document("--wait --force", **CONSENT[kind])


def test_older_file_on_an_empty_disk_repeats_no_consent_to_an_unlinked_member(live, tmp_path):
    test_older_file_after_a_loss_repeats_no_withdrawn_consent(live, tmp_path, "standing", False, False)


def test_older_export_after_a_loss_accepts_no_declined_terms(live):
    a, b = add_neighbours(live, "accepted")
    far = {"b/k": create_separation("x", "b/y", 2)}
    b.run_command("patch - --wait", 5, json.dumps({"constraints": {"k": create_separation("y", "a/x", 2)}}))
    a.run_command("decline b k --wait")
    delete_store(a)
    a.start_agent()
    assert "may have withdrawn" in a.apply_document(exit_code=2, cells=CELLS, accepted=far)
    a.apply_document(**CONSENT["accepted"])


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_file_after_a_loss_shares_with_a_non_member_only_as_the_lost_state_did(live, is_withdrawn):
    a = live.add_operator("a", **CONSENT["standing"])
    if is_withdrawn:
        a.run_command("unshare x b --wait")
    delete_store(a)
    a.start_agent()
    output = a.apply_document(exit_code=2 if is_withdrawn else 0, **CONSENT["standing"])
    assert ("may have withdrawn" in output) == is_withdrawn


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no link has the cells of a non-member")
def test_older_file_shares_no_second_cell_again_with_a_non_member(live):
    cells = CONSENT["standing"]["cells"] | {"z": {"channels": [9], "shared_with": ["b"]}}
    a = live.add_operator("a", cells=cells)
    a.run_command("unshare x b --wait")
    delete_store(a)
    a.start_agent()
    a.apply_document(exit_code=2, cells=cells)


@pytest.mark.parametrize("kind", CONSENT)
def test_listing_after_a_loss_shows_the_consent_in_force(live, kind):
    a, b = add_neighbours(live, kind)
    b.run_command("patch - --wait", stdin=DECLARATION)
    delete_store(a)
    a.start_agent()
    poll_until(lambda: a.read_json("status")["lost_revisions"])
    (listed,) = poll_until(lambda: a.call_client(lambda client: client.list_neighbour_constraints()))
    assert (listed.consent, listed.bound) == (kind, listed.constraint)


def test_local_what_if_that_undoes_a_removal_keeps_the_accepted_terms(live):
    _, b = add_neighbours(live, "accepted")
    b.run_command("patch - --wait", stdin=DECLARATION)
    b.run_command("patch - --wait --force", 3, json.dumps(CONTRADICTION | {"constraints": None}))
    constraints = {"k": create_separation("y", "a/x", 2)}
    b.apply_document(
        "--dry-run",
        exit_code=4,
        cells={"y": {"channels": [1], "shared_with": ["a"]}},
        constraints=constraints,
    )


@pytest.mark.parametrize(
    "store",
    ["backup", "latest", pytest.param("stopped", marks=mark_open_bug("only the neighbour has that epoch"))],
)
def test_unknown_mirror_after_a_lost_registry_needs_confirmation(store):
    """With the latest store, b has declared no mirror, and the removal passes."""
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [2], "a"))
    cooperative.read_statuses()
    backup, registry = create_backups(cooperative)
    cooperative.stop_agent("a")
    if store != "latest":
        cooperative.patch_document("b", {"constraints": {"k": create_separation("x", "a/x")}})
        cooperative.run_for(10)
    cooperative.stop_agent("b")
    cooperative.replace_registry(registry)
    cooperative.start_agent("a")
    if store == "backup":
        restore_backups(cooperative, backup, registry)
    cooperative.run_for(10)
    core = cooperative.agents["a"].agent
    document = apply_patch(core.document, {"constraints": None})
    (change,) = find_consent_changes(
        core.declarations, document, core.links, (), False, core.links, core.list_outdated_peers()
    )
    assert change.kind == ("drop" if store == "latest" else "unbind")
