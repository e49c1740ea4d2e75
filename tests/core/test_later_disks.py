"""A store that returns after another disk of its member has run supersedes none of that disk's revisions."""

import pytest

from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.model.parsing import parse_document
from tests.support.cooperative import create_document, create_pair

RESTORED = {RESTORED_KEY: b""}


def save_channel(cooperative, channel):
    cooperative.agents["a"].save_document(parse_document(create_document("a", [channel], differs_from="b")))
    cooperative.run_for(10)


def swap_disk(cooperative, rows):
    """Stop `a`, give it the disk `rows` and return the previous one."""
    previous = dict(cooperative.agents["a"].store.rows)
    cooperative.stop_agent("a", dict(rows))
    return previous


def start_and_get_loss(cooperative):
    cooperative.start_agent("a")
    cooperative.run_for(20)
    return cooperative.agents["a"].agent.get_status().lost_revisions


def get_channels_in_force(cooperative):
    return list(cooperative.history.epochs[-1].in_force["a"].document["cells"]["x"]["channels"])


@pytest.mark.parametrize("marker", [{}, RESTORED], ids=["old disk", "backup"])
@pytest.mark.parametrize("save_count", [1, 2])
def test_old_store_supersedes_no_revision_whose_number_restarted(marker, save_count):
    cooperative = create_pair()
    for channel in (3, 4, 5):
        save_channel(cooperative, channel)
    old_disk = swap_disk(cooperative, {})
    cooperative.replace_registry(RESTORED)
    start_and_get_loss(cooperative)
    for _ in range(save_count):
        save_channel(cooperative, 6)
    swap_disk(cooperative, old_disk | marker)
    assert start_and_get_loss(cooperative) == (save_count, save_count)
    assert get_channels_in_force(cooperative) == [6]
    save_channel(cooperative, 7)
    assert cooperative.read_latest("a").assignment == {"x": 7}


@pytest.mark.parametrize("last_channel", [6, 2], ids=["committed", "refuted"])
def test_unreported_replacement_supersedes_no_revision_of_a_later_disk(last_channel):
    cooperative = create_pair()
    swap_disk(cooperative, {})
    start_and_get_loss(cooperative)
    hold = cooperative.hold_messages("a")
    save_channel(cooperative, 3)
    old_disk = swap_disk(cooperative, {})
    hold.discard()
    start_and_get_loss(cooperative)
    save_channel(cooperative, last_channel)
    swap_disk(cooperative, old_disk)
    assert start_and_get_loss(cooperative) == (2, 2)
    assert get_channels_in_force(cooperative) != [3]


def test_newer_backup_lacks_no_revision_of_an_older_one_that_was_retuned():
    cooperative = create_pair()
    cooperative.set_channels("a", [1, 3])
    cooperative.read_statuses()
    older = cooperative.agents["a"].store.rows | RESTORED
    cooperative.patch_document("a", {"cells": {"private": {"channels": [9]}}})
    cooperative.read_statuses()
    newer = swap_disk(cooperative, older)
    cooperative.replace_registry(RESTORED)
    start_and_get_loss(cooperative)
    cooperative.set_channels("b", [1])
    assert cooperative.wait_for_commit("b", 10)
    swap_disk(cooperative, newer | RESTORED)
    assert start_and_get_loss(cooperative) is None
    assert cooperative.read_latest("a").assignment == {"x": 3, "private": 9}
