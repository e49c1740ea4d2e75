"""Towns stay in separate regions, and no region is stuck with a frozen boundary."""

from collections import defaultdict
from dataclasses import replace
from fractions import Fraction
from itertools import combinations

import pytest

from chanmesh.search.hard_regions.regions import boundary
from chanmesh.search.hard_regions.regions.admission import Admission
from chanmesh.search.options import LaneOptions, RegionOptions, SchedulerOptions, SearchOptions, SpaceOptions
from chanmesh.wire.search.local_search import LaneValues
from chanmesh.wire.search.regions import Phase, Probe
from tests.support.random_instances import (
    DIFFERENT,
    assert_central_verdict,
    build_documents,
    check_derivations,
)
from tests.support.regions import list_regions, record_items
from tests.support.search_network import SearchNetwork

OPTIONS = SearchOptions(
    has_counting=False,
    scheduler=SchedulerOptions(global_stall_level=1, min_conflicts_tick_count=0, max_suspension_s=600),
    regions=RegionOptions(dense_cell_count=6, dense_degree=5, heavy_weight=20, weight_half_life=4),
    lanes=LaneOptions(count=32, max_count=32),
    spaces=SpaceOptions(count=0),
)
"""Small clusters and few lanes. Backtracking gets no turn in a cluster."""
REFUTING_OPTIONS = replace(
    OPTIONS,
    regions=replace(OPTIONS.regions, space_delay_s=0.4, space_period_s=90),
    spaces=SpaceOptions(count=32, max_count=32),
)


class Instance:
    """Cell i belongs to operator `op{i}`, unless `owners` maps i to another number."""

    def __init__(self):
        self.domains, self.edges, self.owners = [], [], {}

    def add_cell(self, domain, neighbours=()):
        self.edges += [(len(self.domains), each, DIFFERENT) for each in neighbours]
        self.domains.append(domain)
        return len(self.domains) - 1

    def add_clique(self, cell_count, domain):
        cells = [self.add_cell(domain) for _ in range(cell_count)]
        self.edges += [(*pair, DIFFERENT) for pair in combinations(cells, 2)]
        return cells

    def add_town(self, first_channel, extra_channels):
        """Return a clique whose first cell needs one of `extra_channels`, which backtracking finds late."""
        domain = range(first_channel, first_channel + 11)
        town = self.add_clique(12, domain)
        self.domains[town[0]] = (*domain, *extra_channels)
        return town

    def add_hub_cell(self, domain, neighbours, leaf_domains):
        hub = self.add_cell(domain, neighbours)
        for leaf_domain in leaf_domains:
            self.add_cell(leaf_domain, [hub])
        return hub

    def add_partite_graph(self, part_count, part_size):
        """Return the parts of a complete multipartite graph. A solution gives each part one channel."""
        parts = []
        for _ in range(part_count):
            earlier = [cell for part in parts for cell in part]
            parts.append([self.add_cell(range(part_count), earlier) for _ in range(part_size)])
        return parts

    def list_owners(self):
        return [f"op{self.owners.get(index, index)}" for index in range(len(self.domains))]

    def build_documents(self):
        return build_documents(self.list_owners(), self.domains, self.edges)

    def start_network(self, seed, options=OPTIONS, has_current=False):
        """With `has_current`, each cell is on the air on the first channel of its domain."""
        network = SearchNetwork(self.build_documents(), options, seed)
        for index, owner in enumerate(self.list_owners()) if has_current else ():
            network.context_fields[owner].setdefault("preferred", {})[f"c{index}"] = self.domains[index][0]
        return network.start()


def record_regions(network):
    """Return the cells that have sent lane values in each region, and each region's last plan."""
    members, plans = defaultdict(set), {}

    def record_frame(sender, receiver, items):
        for item in items:
            if isinstance(item, LaneValues):
                members[item.region].add(int(item.cell[1:]))
            elif isinstance(item, Probe):
                plans[item.region] = item.plan
        return items

    network.on_frame = record_frame
    return members, plans


def is_repair(plan):
    """Return whether an earlier cluster had solved the cell of the root."""
    return plan.cluster not in (0, plan.region)


def build_two_towns():
    """Return two unsatisfiable towns, whose regions therefore never end."""
    instance = Instance()
    return instance, instance.add_clique(12, range(11)), instance.add_clique(12, range(11))


def assert_separate_regions(instance, towns, seed):
    network = instance.start_network(seed)
    assert network.run(20.0) == "timeout"
    members, _ = record_regions(network)
    assert network.run(22.0) == "timeout"
    for town, other in (towns, towns[::-1]):
        (cells,) = (cells for cells in members.values() if cells.issuperset(town))
        assert cells.isdisjoint(other)


@pytest.mark.parametrize("seed", range(2))
def test_two_towns_that_are_joined_by_hub_cells_stay_in_separate_regions(seed):
    instance, *towns = build_two_towns()
    for index in range(4):
        hub = instance.add_hub_cell((2, 8), [], [(20, 21)] * 12)
        instance.edges += [(hub, town[index], {"type": "separation", "distance": 4}) for town in towns]
    assert_separate_regions(instance, towns, seed)


@pytest.mark.parametrize("seed", range(2))
def test_two_towns_with_constraints_between_them_stay_in_separate_regions(seed):
    instance, *towns = build_two_towns()
    instance.edges += [(towns[0][index], towns[1][index], DIFFERENT) for index in range(3)]
    assert_separate_regions(instance, towns, seed)


def build_blocked_town(blocker_count, blocker_neighbour_count):
    """The hub's cell must leave the town's channels, and outside cells are on its only other one."""
    instance = Instance()
    hub = instance.add_cell((0, 50), instance.add_clique(9, range(9)))
    for _ in range(blocker_count):
        instance.add_hub_cell((50, 51), [hub], [(60,)] * blocker_neighbour_count)
    return instance


def solve_blocked_town(seed, blocker_count=3, blocker_neighbour_count=0):
    """Return the cell count of the cluster that solved the town, and the count of soft edges."""
    network = build_blocked_town(blocker_count, blocker_neighbour_count).start_network(seed, has_current=True)
    members, plans = record_regions(network)
    assert assert_central_verdict(network, 60.0) == "solved"
    (cluster,) = (each.region for each in plans.values() if each.is_cluster and each.phase is Phase.ADOPT)
    return len(members[cluster]), network.get_total("soft_edge_count")


@pytest.mark.parametrize("seed", range(2))
def test_a_cluster_admits_the_sparse_cells_that_make_it_unsatisfiable(seed):
    assert solve_blocked_town(seed) == (13, 0)


@pytest.mark.parametrize("seed", range(2))
def test_a_cluster_softens_its_edges_to_the_hub_cells_that_make_it_unsatisfiable(seed):
    assert solve_blocked_town(seed, blocker_neighbour_count=12) == (10, 3)


def test_a_hub_cell_in_a_cluster_softens_its_edges_to_many_sparse_cells_and_invites_none():
    assert solve_blocked_town(0, blocker_count=10) == (10, 10)


def test_a_hub_cell_softens_all_its_frozen_edges_with_the_first():
    instance = build_blocked_town(blocker_count=10, blocker_neighbour_count=0)
    for _ in range(4):
        instance.add_cell((70,), [9])  # The hub's cell is at index 9, and never conflicts with channel 70.
    network = instance.start_network(0, has_current=True)
    assert assert_central_verdict(network, 60.0) == "solved"
    assert network.get_total("soft_edge_count") == 14


def build_towns_with_one_common_solution(owner_count=24):
    """Each town's first cell has three channels in the town's solutions. Only 20 and 50 fit together."""
    instance = Instance()
    towns = [instance.add_town(0, (18, 19, 20)), instance.add_town(30, (48, 49, 50))]
    pairs = [[first, second] for first in (18, 19, 20) for second in (48, 49, 50)]
    instance.edges.append((towns[0][0], towns[1][0], {"type": "forbidden", "tuples": pairs[:-1]}))
    instance.owners = {cell: cell % owner_count for cell in range(24)}
    return instance


@pytest.mark.parametrize("owner_count", [24, 12], ids=["a constraint", "an own rule"])
@pytest.mark.parametrize("seed", range(2))
def test_linked_towns_reach_their_only_common_solution(seed, owner_count):
    network = build_towns_with_one_common_solution(owner_count).start_network(seed, has_current=True)
    assert assert_central_verdict(network, 45.0) == "solved"
    # At worst, each town is solved and then repaired once, before both are solved in one region.
    assert network.get_total("adoption_count") <= 3 * 24


@pytest.mark.parametrize("seed", range(2))
def test_a_town_with_one_solution_makes_a_solved_town_move_without_a_common_region(seed):
    instance = Instance()
    flexible_town = instance.add_town(0, (18, 19))
    rigid_town = instance.add_clique(12, range(30, 41))
    instance.edges.append((flexible_town[0], rigid_town[0], {"type": "forbidden", "tuples": [[99, 48]]}))
    network = instance.start_network(seed, has_current=True)
    assert network.run(8.0) == "timeout"
    channel = network.get_values()["op0"]["c0"]
    assert channel in (18, 19)
    instance.domains[rigid_town[0]] = (*range(30, 41), 48)
    instance.edges[-1] = (flexible_town[0], rigid_town[0], {"type": "forbidden", "tuples": [[channel, 48]]})
    members, _ = record_regions(network)
    for document in instance.build_documents():
        if document.operator in ("op0", f"op{rigid_town[0]}"):
            network.rebase(document)
    assert assert_central_verdict(network, 40.0) == "solved"
    assert all(cells.isdisjoint(flexible_town) or cells.isdisjoint(rigid_town) for cells in members.values())


def test_a_solved_town_ends_while_a_linked_one_is_unsolved():
    instance = Instance()
    open_town, town = instance.add_clique(12, range(11)), instance.add_town(20, (31,))
    instance.edges.append((open_town[0], town[0], DIFFERENT))
    network = instance.start_network(0, has_current=True)
    assert network.run(12.0) == "timeout"
    records = record_items(network)
    assert network.run(14.0) == "timeout"
    assert {int(item.cell[1:]) for *_, item in records if isinstance(item, LaneValues)} == set(open_town)
    assert len({network.get_values()[f"op{cell}"][f"c{cell}"] for cell in town}) == 12


def test_a_cell_that_cannot_yield_to_a_solved_town_gets_the_solved_cell_into_its_region():
    instance = Instance()
    town = instance.add_town(0, (18, 19))
    hub = instance.add_hub_cell((50,), [], [(51,)] * 12)
    instance.edges.append((hub, town[0], {"type": "forbidden", "tuples": [[50, 99]]}))
    network = instance.start_network(0, has_current=True)
    assert network.run(20.0) == "solved"
    channel = network.get_values()["op0"]["c0"]
    instance.edges[-1] = (hub, town[0], {"type": "forbidden", "tuples": [[50, channel]]})
    network.rebase(next(each for each in instance.build_documents() if each.operator == f"op{hub}"))
    members, plans = record_regions(network)
    assert assert_central_verdict(network, network.now + 20.0) == "solved"
    assert any({hub, town[0]} <= members[region] for region in plans)


def test_a_hub_cell_that_two_solved_towns_block_leaves_its_conflict_to_one_of_them():
    instance = Instance()
    towns = instance.add_town(0, (18, 19)), instance.add_town(30, (48, 49))
    hub = instance.add_hub_cell((70, 71), [], [(60,)] * 12)
    instance.edges += [(hub, town[0], {"type": "forbidden", "tuples": [[70, 99]]}) for town in towns]
    network = instance.start_network(0, has_current=True)
    assert network.run(20.0) == "solved"
    for index, town in enumerate(towns):
        row = [70 + index, network.get_values()[f"op{town[0]}"][f"c{town[0]}"]]
        instance.edges[index - 2] = (hub, town[0], {"type": "forbidden", "tuples": [row]})
    network.rebase(next(each for each in instance.build_documents() if each.operator == f"op{hub}"))
    _, plans = record_regions(network)
    assert assert_central_verdict(network, network.now + 20.0) == "solved"
    results = [(plan.cell_count, plan.is_cluster, is_repair(plan)) for plan in plans.values()]
    assert results[-2:] == [(1, True, False), (1, True, True)]


def forbid_pairs(network, instance, pairs, edge_index=-1):
    """Replace the tuples of the edge at `edge_index`."""
    first, second, _ = instance.edges[edge_index]
    instance.edges[edge_index] = (first, second, {"type": "forbidden", "tuples": pairs})
    for document in instance.build_documents():
        if document.operator in (f"op{first}", f"op{second}"):
            network.rebase(document)


def start_futile_repairs(has_open_town):
    """Solve two towns, and then forbid all their results. The first may conflict with an unsolvable town."""
    instance = Instance()
    first, second = instance.add_town(0, (18, 19)), instance.add_town(30, (48, 49))
    if has_open_town:
        other = instance.add_clique(12, range(60, 71))[0]
        instance.edges.append((first[1], other, {"type": "forbidden", "tuples": [[99, 99]]}))
    instance.edges.append((first[0], second[0], {"type": "forbidden", "tuples": [[99, 99]]}))
    network = instance.start_network(0, has_current=True)
    if has_open_town:  # Backtracking would refute the edge, unless the clusters have suspended it.
        _, plans = record_regions(network)
        while sum(plan.is_cluster for plan in plans.values()) < 3:
            assert network.run(network.now + 0.1) == "timeout" and network.now < 15.0
        forbid_pairs(network, instance, [[own, other] for own in range(11) for other in range(60, 71)], -2)
    network.run(15.0)
    forbid_pairs(network, instance, [[own, other] for own in (18, 19) for other in (48, 49)])
    return network, instance


def test_a_conflict_with_a_town_in_its_first_search_keeps_no_repair_going():
    network, instance = start_futile_repairs(has_open_town=True)
    members, plans = record_regions(network)
    while not any(len(cells) == 12 and 0 in cells for cells in members.values()):
        assert network.run(network.now + 0.5) == "timeout" and network.now < 40.0
    (region,) = (number for number, cells in members.items() if len(cells) == 12 and 0 in cells)
    forbid_pairs(network, instance, [[99, 99]])
    network.run(network.now + 5.0)
    assert plans[region].phase is Phase.END


def test_a_failed_repair_of_one_cell_counts_as_that_of_its_town(monkeypatch):
    monkeypatch.setattr(boundary, "_CELLS_PER_FAILURE", 4)
    network, _ = start_futile_repairs(has_open_town=False)
    monkeypatch.setattr(Admission, "is_admitted", lambda *_: False)
    tables = [network.engines[name]._attempt.hard_regions._locations for name in ("op0", "op12")]
    while not any(each.failure_counts for each in tables):
        assert network.run(network.now + 0.2) == "timeout" and network.now < 60.0
    counts = {count for each in tables for row in each.failure_counts.values() for count in row.values()}
    assert counts == {Fraction(1, 4)}


def start_conflict_with_solved_town(hub_domain, options=OPTIONS):
    """Solve a town and let its suspension end. Then forbid the channels of its cell `c0` and a hub's cell."""
    instance = Instance()
    town = instance.add_town(0, (18, 19))
    hub = instance.add_hub_cell(hub_domain, [], [(60,)] * 64)
    instance.edges.append((hub, town[0], {"type": "forbidden", "tuples": [[50, 99]]}))
    network = instance.start_network(0, options, has_current=True)
    assert network.run(20.0) == "solved"
    network.now += 2 * options.scheduler.rest_s
    network.schedule_step("op0")
    assert network.run_until_idle(network.now + 1.0)
    channel = network.get_values()["op0"]["c0"]
    instance.edges[-1] = (hub, town[0], {"type": "forbidden", "tuples": [[50, channel]]})
    network.rebase(next(each for each in instance.build_documents() if each.operator == f"op{hub}"))
    return network, channel


def test_a_solved_cell_leaves_a_late_conflict_to_an_unsolved_cell_of_a_higher_priority():
    network, channel = start_conflict_with_solved_town(hub_domain=(50, 51))
    assert assert_central_verdict(network, network.now + 20.0) == "solved"
    assert network.get_values()["op0"]["c0"] == channel


def test_backtracking_moves_a_solved_cell_only_after_four_times_the_suspension_limit():
    options = replace(OPTIONS, scheduler=replace(OPTIONS.scheduler, max_suspension_s=2))
    network, channel = start_conflict_with_solved_town(hub_domain=(50,), options=options)
    network.on_frame = lambda sender, receiver, items: []
    started_at = network.now
    assert network.run(started_at + 7.0) == "timeout"
    assert network.get_values()["op0"]["c0"] == channel
    assert network.run(started_at + 9.0) == "solved"


def test_a_soft_rule_is_left_to_its_unsolved_cell_and_starts_no_repair():
    """The cells `c9` and `c10` have one operator, which an unsatisfiable town keeps suspended."""
    instance = build_blocked_town(blocker_count=1, blocker_neighbour_count=12)
    instance.owners = {10: 9, instance.add_clique(7, range(6))[0]: 9}
    network = instance.start_network(0, has_current=True)
    _, plans = record_regions(network)
    assert network.run(12.0) == "timeout"
    assert network.get_values()["op9"].items() >= {"c9": 50, "c10": 51}.items()
    assert network.get_total("soft_edge_count") == 1
    assert not any(map(is_repair, plans.values()))


def test_a_contradiction_that_spans_two_clusters_is_refuted_in_one_region():
    instance = Instance()
    first, second = instance.add_partite_graph(4, 4), instance.add_partite_graph(4, 4)
    instance.edges += [(cell, part[0], DIFFERENT) for cell, part in zip(first[0], second, strict=True)]
    network = instance.start_network(0, REFUTING_OPTIONS)
    members, plans = record_regions(network)
    assert network.run(90.0) == "unsatisfiable"
    assert {len(members[region]) for region, plan in plans.items() if plan.round_number} >= {32}
    check_derivations(network)


def test_a_needed_cell_brings_its_whole_result_into_the_region():
    """No cell of a town's second clique blocks a member, so the lanes invite none of them."""
    instance, towns = Instance(), []
    for first_channel in (0, 30):
        town, others = instance.add_town(first_channel, (first_channel + 18,)), instance.add_clique(6, (70,))
        for cell, channel in zip(others, range(70, 76), strict=True):
            instance.domains[cell] = (99, channel)
        instance.edges += [(cell, each, DIFFERENT) for cell in others for each in town[1:4]]
        towns.append([*town, *others])
    instance.edges.append((towns[0][0], towns[1][0], {"type": "forbidden", "tuples": [[18, 48]]}))
    network = instance.start_network(0, has_current=True)
    members, _ = record_regions(network)
    merged = []
    while not merged:
        assert network.run(network.now + 1.0) == "timeout"
        assert network.now < 60.0
        merged = [cells for cells in members.values() if cells >= {towns[0][0], towns[1][0]}]
    assert network.run(network.now + 3.0) == "timeout"
    assert any(map(merged[0].issuperset, towns))


@pytest.mark.parametrize("seed", range(2))
def test_a_contradiction_between_a_cluster_and_the_hub_cells_around_it_is_refuted(seed):
    """The first part of the town needs one channel, and a hub's cell blocks each."""
    instance = Instance()
    for channel, cell in enumerate(instance.add_partite_graph(4, 4)[0]):
        instance.add_hub_cell((channel,), [cell], [(60,)] * 12)
    network = instance.start_network(seed, REFUTING_OPTIONS)
    assert network.run(120.0) == "unsatisfiable"
    assert network.get_total("soft_edge_count") > 0
    check_derivations(network)


def test_a_hub_cell_without_a_channel_to_keep_softens_its_edges_before_they_are_heavy():
    instance = Instance()
    town = instance.add_clique(12, range(11))
    for _ in range(50):
        instance.add_cell((70,), town[:1])
    network = instance.start_network(
        0, replace(OPTIONS, regions=replace(OPTIONS.regions, cluster_heavy_weight=1e9))
    )
    assert network.run(8.0) == "timeout"
    assert network.get_total("soft_edge_count") >= 50


def test_a_duplex_partner_joins_a_cluster_without_support():
    instance = Instance()
    town = instance.add_clique(12, range(11))
    partner = instance.add_hub_cell(range(100, 111), [], [(20, 21)] * 12)
    instance.edges.append((town[0], partner, {"type": "offset", "distance": 100}))
    instance.owners[partner] = town[0]
    network = instance.start_network(0)
    assert network.run(6.0) == "timeout"
    (region,) = list_regions(network.engines[f"op{town[0]}"])
    assert region.plan.is_cluster
    assert {cell.name for cell in region.cells} == {f"c{town[0]}", f"c{partner}"}


def test_no_agent_keeps_a_record_of_a_region_that_has_ended():
    network = build_blocked_town(blocker_count=3, blocker_neighbour_count=12).start_network(
        0, has_current=True
    )
    records = []
    while sum(map(bool, records)) < 13:
        assert network.run(network.now + 0.1) == "timeout"
        searches = filter(None, (engine._attempt.hard_regions for engine in network.engines.values()))
        records = [each._locations._plans for each in searches]
    assert network.run_until_idle(60.0)
    assert not any(records)
