"""`status`, `get retunings` and `invite` say what is true after a typo, a restore or a withdrawal."""

import pytest

from chanmesh.coordinator.leadership.membership import Membership
from chanmesh.errors import ConflictError
from tests.support.live import WITH_NINE, WITHOUT_NINE, poll_until


def test_member_without_a_document_differs_from_a_mistyped_name_which_goes_with_its_constraint(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 2]}})
    live.add_operator("birch")
    alder.run_command("add constraint typo x brich/y --distance 1 --wait", exit_code=5)
    alder.run_command("add constraint k x birch/y --distance 1 --wait", exit_code=5)
    poll_until(lambda: alder.read_json("status")["unbound_causes"] == {"waiting": ["k"], "absent": ["typo"]})
    assert "birch (it is a member that has no channels in force), brich (no agent" in alder.run_command(
        "status"
    )
    alder.run_command("remove constraint typo --wait", exit_code=5)
    assert "brich" not in alder.run_command("status")


def test_retunings_that_a_restored_backup_lacks_are_marked_as_a_gap(live):
    alder, birch = live.add_flexible_pair()
    alder.run_command("backup alder.backup")
    birch.run_command("add cell y --channels 1 --replace --wait")
    (retuning,) = alder.read_json("get retunings")
    assert "lacks" not in alder.run_command("get retunings")
    alder.delete_store()
    alder.run_command("restore alder.backup --force")
    alder.start_agent(is_connected=False)
    poll_until(lambda: "solved" in alder.run_command("get", exit_code=None))
    ((first, last),) = alder.read_json("status")["history_gaps"]
    assert first <= retuning["epoch"] <= last
    for line in ("get retunings", "diff"):
        assert f"lacks any retunings of the epochs {first} to {last}" in alder.run_command(line)


def test_entries_with_a_withdrawn_channel_are_summarized(live):
    live.publish_plan(WITH_NINE)
    alder = live.add_operator(
        "alder", cells={f"x{index}": {"channels": [1, 9], "current": 1} for index in range(30)}
    )
    live.publish_plan(WITHOUT_NINE)
    (sentence,) = poll_until(lambda: alder.read_json("status")["band_plan_violations"])
    assert sentence.endswith("cells.x4 and 25 more.")


@pytest.mark.parametrize("names", [["Alder"], ["Birch"], ["cedar", "CEDAR"]])
def test_name_that_differs_only_in_letter_case_is_not_invited(live, names):
    live.add_operator("alder")
    client = live.cooperative.client
    live.run_coroutine(client.invite_operators(["birch"]))
    with pytest.raises(ConflictError, match="only in letter case"):
        live.run_coroutine(client.invite_operators(names))
    assert len(live.run_coroutine(client.invite_operators(["birch"]))) == 1


def test_former_member_keeps_its_name_in_any_letter_case(live, monkeypatch):
    live.add_operator("alder")
    client = live.cooperative.client
    live.run_coroutine(client.revoke_member("alder"))
    with pytest.raises(ConflictError, match="only in letter case"):
        live.run_coroutine(client.invite_operators(["Alder"]))
    with monkeypatch.context() as patch:  # Release 0.6.0 admitted both names.
        patch.setattr(Membership, "_refuse_similar_names", lambda *_: None)
        live.run_coroutine(client.invite_operators(["Alder"]))
    assert len(live.run_coroutine(client.invite_operators(["alder"], is_replacement=True))) == 1
