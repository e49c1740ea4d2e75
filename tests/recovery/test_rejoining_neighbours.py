"""Members that have lost their disks rejoin beside changes and refutations of their neighbours."""

from dataclasses import replace

from tests.support.cooperative import (
    Cooperative,
    create_document,
    create_pair,
)


def test_two_neighbours_rejoin_after_both_lost_their_disks():
    cooperative = create_pair()
    for operator in "ab":
        cooperative.lose_disk(operator)
    for operator in "ab":
        cooperative.start_agent(operator)
        cooperative.clients.supply_lost_document(operator)
        cooperative.run_for(5)
    cooperative.run_for(5)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_rejoining_initiator_is_not_blocked_by_a_refutation_that_it_took_part_in():
    cooperative = create_pair()
    cooperative.set_channels("a", [2])
    cooperative.run_for(5)
    cooperative.lose_disk("b")
    cooperative.start_agent("b")
    cooperative.set_channels("b", [3])
    cooperative.run_for(20)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_rejoining_operator_and_its_neighbour_are_retried_together_when_presence_lags():
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [2], differs_from="a"))
    cooperative.set_channels("a", [1, 3])
    cooperative.run_for(2)
    cooperative.cluster.timing = replace(cooperative.cluster.timing, lookup_s=0.2)
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    cooperative.cluster.leader.pause()
    cooperative.set_channels("b", [1])
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(0.1)
    cooperative.cluster.leader.resume()
    cooperative.run_for(120)
    assert cooperative.read_latest("b").assignment == {"x": 1}
    cooperative.check_promises()
