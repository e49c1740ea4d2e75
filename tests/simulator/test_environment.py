"""The simulated clock, disk and networks."""

from random import Random

from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.simulator.network import LossyNetwork, TcpNetwork
from chanmesh.testing.simulator.scheduler import Scheduler
from chanmesh.testing.simulator.store import SimulatedStore


def test_scheduler_runs_events_by_time_then_by_order_and_stops_at_the_deadline():
    scheduler, events = Scheduler(), []
    for time, name in ((2.0, "late"), (1.0, "first"), (1.0, "second")):
        scheduler.call_at(time, events.append, name)
    scheduler.call_at(1.0, scheduler.call_soon, events.append, "third")
    assert not scheduler.run_until(1.5)
    assert (events, scheduler.now) == (["first", "second", "third"], 1.5)
    assert scheduler.run_until(9.0, lambda: "late" in events)
    assert scheduler.now == 2.001


def test_store_loses_only_a_suffix_of_whole_unsynced_transactions():
    states = []
    for seed in range(30):
        store = SimulatedStore()
        store.write([], {"a/1": b"1", "b": b"1"})
        store.sync()
        store.write(["a/"], {"a/2": b"2", "b": None})
        store.write([], {"c": b"3"})
        store.lose_unsynced(Random(seed))
        states.append(tuple(key for key, _ in store.scan("")))
    assert set(states) == {("a/1", "b"), ("a/2",), ("a/2", "c")}


def test_tcp_network_keeps_order_and_charges_a_retransmission_for_a_loss():
    scheduler, arrivals = Scheduler(), []
    network = TcpNetwork(scheduler, Random(1), NetworkConditions(100, 20, 10, 0), first_contact_s=0)
    for index in range(100):
        network.send("a", "b", lambda index: arrivals.append((index, scheduler.now)), index)
    scheduler.run_until(60)
    assert [index for index, _ in arrivals] == list(range(100))
    assert arrivals[0][1] > 0.05
    assert arrivals[-1][1] > 0.35


def test_lossy_network_loses_duplicates_reorders_and_partitions_one_way():
    scheduler, forward, backward = Scheduler(), [], []
    network = LossyNetwork(scheduler, Random(1), 0.1, 0.2, 0.2, 0.0, 0.0, partitions=[{("b", "a")}])
    for index in range(100):
        network.send("a", "b", forward.append, index)
        network.send("b", "a", backward.append, index)
    scheduler.run_until(1)
    assert 50 < len(set(forward)) < min(100, len(forward))
    assert forward != sorted(forward)
    assert backward == []
