"""Outside a run, an event starts no radio into a conflict, or on a channel that was never cleared."""

from tests.support.radios import RadioCooperative, create_cell_document


def select_kept_channels(cooperative, told_channel):
    clearance = cooperative.get_clearance("a")
    return clearance.select_kept_channels(clearance.get_status(), {"x": told_channel})


def fail_next_run(cooperative, channel):
    run = cooperative.take_run("a")
    assert run.changes["x"][1] == channel
    cooperative.get_clearance("a").finish_run(run.sequence, "failed")


def start_pair():
    """a/x is on channel 1 and differs from b/x on channel 3. The hook of a has stopped."""
    documents = create_cell_document("a", [1], differs_from="b"), create_cell_document("b", [3], "a")
    cooperative = RadioCooperative(*documents, b="absent")
    cooperative.set_client("a", "absent")
    return cooperative


def test_failed_cell_does_not_return_to_the_target_of_a_neighbour():
    cooperative = start_pair()
    cooperative.move_cell("a", 2)
    fail_next_run(cooperative, 2)
    assert select_kept_channels(cooperative, 1) == {"x": 1}

    cooperative.move_cell("b", 1)  # `clear --force` may start b/x there without a report.
    assert cooperative.read_latest("b").channels == {"x": 1}
    assert select_kept_channels(cooperative, 1) == {}


def test_channel_that_a_file_states_is_not_repeated_after_a_run():
    cooperative = start_pair()
    cooperative.patch_document("a", {"cells": {"x": {"channels": [1, 2], "current": 2}}})
    cooperative.run_for(5)
    assert (cooperative.get_cell("a").on_air, cooperative.get_cell("a").target) == (2, 1)
    fail_next_run(cooperative, 1)
    assert select_kept_channels(cooperative, 1) == {}


def test_channel_that_a_file_states_is_not_repeated_once_it_is_the_target():
    cooperative = start_pair()
    cooperative.patch_document("a", {"cells": {"x": {"channels": [2], "current": 2}}})
    cooperative.run_for(5)
    assert (cooperative.get_cell("a").on_air, cooperative.get_cell("a").claims) == (2, (1, 2))
    assert select_kept_channels(cooperative, 1) == {}
    fail_next_run(cooperative, 2)
    assert select_kept_channels(cooperative, 1) == {}
