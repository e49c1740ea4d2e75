"""The simulator's own model of a run agrees with the product in rare situations."""

from chanmesh.testing.simulator.seeds import run_seed
from tests.support.band_plans import WITHOUT_ONE, schedule_withdrawal
from tests.support.cooperative import Cooperative, create_document


def test_first_plan_with_every_channel_keeps_the_announced_withdrawal():
    cooperative = Cooperative(create_document("a", [1, 2]))
    administrator = schedule_withdrawal(cooperative, WITHOUT_ONE, 20, None)
    administrator.publish_plan(frozenset())
    cooperative.run_for(40)
    assert cooperative.cluster.band_plan_schedule.announcement is None
    assert cooperative.history.band_plans[-1][1] == WITHOUT_ONE
    assert cooperative.read_latest("a").assignment == {"x": 2}
    cooperative.check_promises()


def test_seed_without_any_decided_epoch_passes():
    assert run_seed(81004033, has_faults=True, has_held_saves=True).violations == []
