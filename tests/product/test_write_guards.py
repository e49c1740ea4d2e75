"""Every kind of consent has the same guards and warnings, and links that may be outdated pass no guard."""

import json

import pytest

from chanmesh.agent.host import Host
from chanmesh.model.consent import ConsentChangeError
from tests.support.consent_kinds import CELLS, CONSENT, DECLARATION, WITHDRAWALS, add_neighbours
from tests.support.cooperative import CONTRADICTION, create_separation
from tests.support.live import poll_until


@pytest.mark.parametrize(("kind", "patch"), [*WITHDRAWALS.items(), ("standing", {"cells": {"x": None}})])
def test_silent_connection_passes_no_guard_and_no_what_if(live, monkeypatch, kind, patch):
    a, b = add_neighbours(live, kind, shared_with=())
    monkeypatch.setattr("chanmesh.agent.writes.REFRESH_TIMEOUT_S", 0.1)
    monkeypatch.setattr(a.host.runners["a"].core, "receive_control", lambda update: None)
    b.run_command("patch - --wait", stdin=DECLARATION)
    with pytest.raises(ConsentChangeError):
        a.send_patch(patch)
    a.run_command("patch - --dry-run", 4, json.dumps({"cells": {"x": {"channels": [3], "current": 3}}}))
    assert a.send_patch({"cells": {"z": {"channels": [9]}}}).revision == 2


def test_unknown_mirror_of_a_consented_constraint_needs_confirmation(live, monkeypatch):
    a, b = add_neighbours(live, "mirrored")
    monkeypatch.setattr("chanmesh.agent.writes.REFRESH_TIMEOUT_S", 0.1)
    monkeypatch.setattr(a.host.runners["a"].core, "receive_control", lambda update: None)
    b.run_command("patch - --wait", stdin=DECLARATION)
    a.run_command("remove constraint j", exit_code=2)


@pytest.mark.parametrize(
    ("kind", "command"),
    [("standing", "unshare x b --keep-constraints --force"), ("mirrored", "remove constraint j --force")],
)
def test_withdrawal_behind_a_refuted_revision_exits_with_4(live, without_variants, kind, command):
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
        a.send_patch({"constraints": {"other": create_separation("x", "b/y", 2)}})
    a.run_command("remove constraint j --force --wait")
    mirror = {"constraints": CONSENT["mirrored"]["constraints"]}
    with pytest.raises(ConsentChangeError, match="shares 'x' with b again"):
        a.send_patch(mirror)
    a.send_patch(mirror, is_forced=True)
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


def test_acceptance_behind_a_refuted_revision_is_reported(live, without_variants):
    a, b = add_neighbours(live, "mirrored")
    b.run_command("patch - --wait", 5, json.dumps({"constraints": {"far": create_separation("y", "a/x", 2)}}))
    a.run_command("patch - --wait --force", 3, json.dumps(CONTRADICTION))
    assert "acceptance of constraint 'far' of b is not in force" in a.run_command("accept b")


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


def test_other_accepted_terms_need_confirmation_without_a_coordinator(live):
    accepted = {"alder/k": create_separation("y", "alder/x", 3)}
    birch = live.add_operator("birch", cells={"y": {"channels": [9]}}, accepted=accepted)
    alder = live.add_operator("alder", cells={"x": {"channels": [1], "shared_with": ["birch"]}})
    birch.get_result()
    birch.stop_agent()
    alder.send_patch({"constraints": {"k": create_separation("x", "birch/y", 3)}})
    live.stop_coordinator()
    alder.stop_agent()
    birch.start_agent(is_connected=False)
    with pytest.raises(ConsentChangeError, match="withdraws consent to constraint 'k'"):
        birch.send_patch({"accepted": {"alder/k": {"distance": 2}}})


def test_constraint_on_a_link_that_is_only_voted_may_be_mirrored(live, monkeypatch):
    birch = live.add_operator("birch", cells={"y": {"channels": [2]}})
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    deliver = Host.on_leader_message
    monkeypatch.setattr(
        Host, "on_leader_message", lambda host, name, message: name == "alder" or deliver(host, name, message)
    )
    alder.send_patch({"constraints": {"k": create_separation("x", "birch/y")}})
    poll_until(lambda: birch.read_json("get neighbour-constraints"))
    with pytest.raises(ConsentChangeError, match="mirrors 'k'"):
        alder.send_patch({"constraints": None})


@pytest.mark.parametrize("kind", CONSENT)
def test_withdrawal_from_an_unreported_neighbour_needs_confirmation(live, kind):
    """b declares a constraint in an epoch that only its own store keeps."""
    a, b = add_neighbours(live, kind)
    a.stop_agent()
    b.run_command("patch - --wait", stdin=DECLARATION)
    b.stop_agent()
    live.lose_registry()
    a.start_agent()
    assert a.get_result().unverified == ("b",)
    with pytest.raises(ConsentChangeError):
        a.send_patch(WITHDRAWALS[kind])


@pytest.mark.parametrize("kind", CONSENT)
def test_restored_store_guards_the_constraint_of_an_offline_neighbour_that_it_lacks(live, kind):
    a, b = add_neighbours(live, kind, shared_with=())
    a.run_command("backup a.backup")
    b.run_command("patch - --wait", stdin=DECLARATION)
    a.get_result()
    a.stop_agent()
    a.start_agent()  # The registry truncates the log of a.
    a.get_result()
    for operator in (a, b):
        operator.stop_agent()
    a.run_command("restore a.backup --force")
    a.start_agent()
    with pytest.raises(ConsentChangeError):
        a.send_patch(WITHDRAWALS[kind])
