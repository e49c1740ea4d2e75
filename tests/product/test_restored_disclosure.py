"""`restore` keeps the disclosure counts of the store that it replaces."""

from tests.product.test_disclosure_records import add_neighbours, get_disclosure, save_patch


def test_restore_counts_the_channel_in_force_while_the_neighbour_is_offline(live):
    a, b = add_neighbours(live)
    a.run_command("backup a.backup")
    save_patch(a, {"cells": {"x": {"locked": 2}}})
    assert get_disclosure(a).shown == {"b": 2}
    a.stop_agent()
    b.stop_agent()
    a.run_command("restore a.backup --force")
    a.start_agent(is_connected=False)
    assert get_disclosure(a).shown == {"b": 2}, "after the restore"
