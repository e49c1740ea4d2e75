"""The checker of regained terms and a constraint whose history returns after its link is verified."""

import pytest

from tests.core.test_lost_entries import create_backups, restore_backups
from tests.core.test_superseded_terms import create_cooperative, declare_distance


def lose_two_disks(distances):
    """As in loss seed 15720006825. Every revision declares k, and b is offline during both losses of a."""
    cooperative = create_cooperative()
    backup, _ = create_backups(cooperative)
    for distance in distances:
        declare_distance(cooperative, distance)
    cooperative.read_statuses()
    cooperative.stop_agent("b")
    restore_backups(cooperative, backup)
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(30)
    snapshot = dict(cooperative.agents["a"].store.rows)
    cooperative.set_channels("a", [8])
    cooperative.run_for(5)
    restore_backups(cooperative, snapshot)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    return cooperative


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the checker assumes a removal")
def test_checker_accepts_unremoved_terms_after_a_verified_link():
    cooperative = lose_two_disks([2, 3])
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(30)
    assert all("k" in each.document["constraints"] for _, each in cooperative.history.saves["a"])
    assert cooperative.read_latest("a").status == "solved"
    violations = cooperative.list_violations()
    assert all("revives removed terms of ['k']" in each for each in violations)
    if violations:
        pytest.fail(f"no revision removed k, but the checker reports {violations}")
