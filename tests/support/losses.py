"""Documents, faults and steps that the tests of recovery share."""

from msgspec.structs import replace

from chanmesh.core.agent.link.state import LinkState
from chanmesh.model.band_plan import Band, BandPlan
from tests.support.cooperative import (
    Cooperative,
    create_document,
    create_separation,
)

FLEXIBLE_DOCUMENT = {"operator": "a", "cells": {"x": {"channels": [1, 2], "current": 1}}}
GRANTS = {
    "accepted": {"accepted": {"b/a": create_separation("x", "b/x")}},
    "standing": {"cells": {"x": {"shared_with": ["b"]}}},
    "mirrored": {"constraints": {"k": create_separation("x", "b/x")}},
}
"""The patches by which a consents to the constraint of `create_request`."""
WITHDRAWALS = {
    "accepted": {"accepted": None},
    "standing": {"cells": {"x": {"shared_with": []}}},
    "mirrored": {"constraints": None},
}
STORE_FAULTS = ("lost", "lost with its key", "restored", "rolled back")
REGISTRY_FAULTS = ("intact", "lost", "restored", "rolled back")


def create_request(*others):
    """b/x = 1 has a constraint on a/x = 1, which moves to 2 once a consents."""
    return Cooperative(FLEXIBLE_DOCUMENT, create_document("b", [1], differs_from="a"), *others)


def create_neighbours():
    """m/x = 1 differs from n/x = 2."""
    n = create_document("n", [2, 3, 4], "m")
    n["cells"]["x"]["current"] = 2
    return Cooperative(create_document("m", [1], differs_from="n"), n, create_document("other", [7]))


def create_unsolved_pair():
    documents = create_document("a", [1], differs_from="b"), create_document("b", [2, 3], "a")
    return Cooperative(*documents, is_solved=False)


def run_first_solve(cooperative):
    cooperative.start_batch()
    cooperative.run_for(10)


def commit_patch(cooperative, operator, patch):
    cooperative.patch_document(operator, patch)
    assert cooperative.wait_for_commit(operator, 10)
    cooperative.read_statuses()  # Each agent stores the epoch.


def retune_and_stop(cooperative, operator, channel):
    cooperative.set_channels(operator, [channel])
    assert cooperative.wait_for_commit(operator, 5)
    assert cooperative.read_latest(operator).assignment == {"x": channel}
    cooperative.stop_agent(operator)


def damage_store(cooperative, operator, fault, backup):
    """Stop `operator`, and apply one of `STORE_FAULTS` or "intact"."""
    cooperative.stop_agent(operator)
    if fault.startswith("lost"):
        cooperative.lose_disk(operator, has_key=fault == "lost")
    elif fault != "intact":
        {"restored": cooperative.restore_backup, "rolled back": cooperative.roll_back_store}[fault](
            operator, backup
        )


def damage_registry(cooperative, fault, backup):
    """Apply one of `REGISTRY_FAULTS`."""
    if fault == "lost":
        cooperative.lose_registry()
    elif fault != "intact":
        {"restored": cooperative.restore_registry, "rolled back": cooperative.roll_back_registry}[fault](
            backup
        )


def start_agents(cooperative, operators):
    """Start `operators`, and run until the leader has answered their reports."""
    for operator in operators:
        cooperative.start_agent(operator)
    cooperative.run_for(15)


def restart_agent(cooperative, operator):
    cooperative.stop_agent(operator)
    cooperative.start_agent(operator)


def confirm_frozen_members(cooperative, operators):
    for operator in operators:
        if cooperative.is_frozen(operator):
            cooperative.confirm_document(operator)
    cooperative.run_for(30)


def find_result(cooperative, operator, epoch):
    return cooperative.agents[operator].agent.history.find_result(epoch)


def fill_disk(cooperative, operator):
    """Fail every write of `operator` for 60 s."""
    driver = cooperative.agents[operator]
    store = driver.store

    def lose_all_unsynced(_):
        return len([store.roll_back() for _ in range(store.unsynced_count)])

    store.lose_unsynced = lose_all_unsynced
    driver.disk_full_until = cooperative.cluster.scheduler.now + 60
    driver.agent._context.transaction.put("padding", b"")
    driver.request_step()
    assert cooperative.run_until(lambda: driver.epoch_on_full_disk is not None, 5)


def remove_link_stamps(cooperative):
    """Leave the links as a migration does, so that no copy reveals an old disk."""
    for driver in [each for each in cooperative.agents.values() if each.is_running]:
        for peer, link in list(driver.agent.links.items()):
            driver.agent.links.put(peer, replace(link, peer_stamp=b""))
        driver.request_step()
        cooperative.run_for(0.1)
        driver.store.sync()


def remove_link_epochs(cooperative):
    """Leave the links without stamps, as a migration does, so that no copy reveals an old disk."""
    for driver in [each for each in cooperative.agents.values() if each.is_running]:
        for peer, link in list(driver.agent.links.items()):
            driver.agent.links.put(peer, replace(link, peer_epoch=0, state=LinkState.UNVERIFIED))
        driver.request_step()
        cooperative.run_for(0.1)
        driver.store.sync()


def restore_contradicting_disk(stale, intact):
    """The old disk of `stale` holds the only channel of `intact`. c has to avoid that channel too."""
    channels = {stale: [1], intact: [2]}
    cooperative = Cooperative(
        create_document("a", channels["a"], "c", "b"),
        create_document("b", channels["b"], "ac"),
        create_document("c", [7], (), stale),
    )
    backup = cooperative.take_backup(stale)
    for operator, channel in ((stale, 3), (intact, 1)):
        cooperative.set_channels(operator, [channel])
        assert cooperative.wait_for_commit(operator, 1)
    cooperative.run_for(1)
    cooperative.roll_back_store(stale, backup)
    remove_link_epochs(cooperative)
    cooperative.lose_registry()
    return cooperative


def create_contradiction(stale, intact):
    cooperative = restore_contradicting_disk(stale, intact)
    cooperative.start_agent(stale)
    cooperative.run_for(30)
    return cooperative


def withdraw_even_channels(cooperative):
    cooperative.cluster.publish_band_plan(BandPlan(25_000, (Band(1, 9, 2),)))
    cooperative.history.band_plans.append((cooperative.cluster.scheduler.now, frozenset({2, 4})))
    cooperative.run_for(10)
