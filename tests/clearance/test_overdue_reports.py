"""The cooperative sees a member's overdue retunings, and no cell or channel."""

from chanmesh.clearance import overdue
from tests.support.live import LiveCooperative, poll_until


def test_cooperative_counts_a_retuning_until_it_is_confirmed(tmp_path, monkeypatch):
    monkeypatch.setattr(overdue, "OVERDUE_DELAY_S", 0.2)
    with LiveCooperative(tmp_path) as live:
        alder, _ = live.add_flexible_pair()
        client = live.cooperative.client
        alder.save_patch({"cells": {"x": {"channels": [9]}}})
        counts = poll_until(lambda: live.run_coroutine(client.get_status()).overdue)
        assert {name: each.cell_count for name, each in counts.items()} == {"alder": 1}
        (member,) = live.run_coroutine(client.list_members("alder"))
        assert member.overdue == counts["alder"]
        options = f"--url={client.url} --token={client.token}"
        assert "1 retuning not confirmed: alder (1 since" in alder.run_command(
            f"cooperative status {options}"
        )
        assert "OVERDUE SINCE" in alder.run_command(f"cooperative members {options}")
        alder.run_command("confirm x --channel 9")
        poll_until(lambda: not live.run_coroutine(client.get_status()).overdue)
