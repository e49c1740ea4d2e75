"""The summary of an epoch says how long its attempts took."""

from chanmesh.wire.control import Sync
from tests.support.cooperative import create_pair


def test_epoch_of_a_refutation_has_the_duration_of_its_attempt():
    cooperative = create_pair()
    hold = cooperative.hold_messages(sender="b", message_type=Sync)
    cooperative.set_channels("a", [2])
    cooperative.run_for(2)
    hold.release()
    assert cooperative.run_until(cooperative.list_refuted, 10)
    summary = cooperative.get_leader_status().history[-1]
    assert summary.verdict == "partial" and 1.5 < summary.duration_s < 3
