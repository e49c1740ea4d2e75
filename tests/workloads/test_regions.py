from collections import Counter
from itertools import permutations

import msgspec
import pytest
from click.testing import CliRunner

from chanmesh.checkers.problem import is_satisfied
from chanmesh.checkers.verify import check_relations, verify_results
from chanmesh.cli.scenarios import generate_command
from chanmesh.errors import InputError
from chanmesh.model.document import Document
from chanmesh.testing.workloads.central import flatten_documents, solve_centrally
from chanmesh.testing.workloads.changes import apply_changes
from chanmesh.testing.workloads.regions import country, kinds, links, metros, ports, towns
from chanmesh.testing.workloads.regions.cache import Area, GrowthCache


@pytest.fixture(autouse=True)
def use_small_towns(monkeypatch):
    monkeypatch.setattr(towns, "TOWN_SIZES", range(25, 60))
    monkeypatch.setattr(towns, "CITY_SIZES", range(40, 60))
    monkeypatch.setattr(towns, "TOWN_CONFLICT_LIMIT", 2000)
    monkeypatch.setattr(towns, "FULL_REJECTION_COUNT", 10)
    monkeypatch.setattr(metros, "SITE_COUNT", 15)
    monkeypatch.setattr(ports, "MAST_COUNT", 5)


@pytest.mark.parametrize("kind", kinds.REGION_KINDS)
def test_region_is_solved_before_its_steps_and_has_the_declared_verdict_after(kind):
    span = 7 if kind in kinds.SIZED_KINDS else None
    workload, changes = kinds.generate_embedding(kind, 200, seed=1, span=span)
    results = [
        {"operator": operator, "epoch": 1, "revision": 1, "status": "solved", "assignment": channels}
        for operator, channels in workload.solution.items()
    ]
    assert verify_results(msgspec.to_builtins(workload.documents), results).violations == []
    documents = apply_changes(workload.documents, changes)
    assert not flatten_documents(documents).unbound
    assert solve_centrally(documents).status == (
        "unsatisfiable" if kinds.is_contradictory(kind) else "solved"
    )


@pytest.mark.parametrize("model", kinds.MODELS)
def test_addition_to_a_crowded_town_has_no_free_channel(model):
    (region,) = kinds.generate_regions(f"crowded-{model}", seed=2)
    assert region.steps
    for step in region.steps:
        for channel in region.domains[step.cell]:
            assert any(
                other in region.channels and not rule.holds((channel, region.channels[other]))
                for (_, other), rule in step.relations
            )


@pytest.mark.parametrize("kind", [kind for kind in kinds.SIZED_KINDS if kind.startswith("private-")])
def test_private_contradiction_needs_every_operator(kind):
    workload, changes = kinds.generate_embedding(kind, None, seed=3, span=7)
    documents = apply_changes(workload.documents, changes)
    assert len(documents) == 7
    for index in range(7):
        assert solve_centrally(documents[:index] + documents[index + 1 :]).status == "solved"


def test_command_writes_valid_current_channels_reproducibly(tmp_path):
    paths = [tmp_path / "first.jsonl", tmp_path / "second.jsonl"]
    for path in paths:
        arguments = ["town-sectors", "--alone", "--current", "--output", str(path)]
        assert CliRunner().invoke(generate_command, arguments).exit_code == 0
    assert paths[0].read_bytes() == paths[1].read_bytes()
    documents = msgspec.json.Decoder(Document).decode_lines(paths[0].read_bytes())
    cells = [cell for document in documents for cell in document.cells.values()]
    assert all(cell.current in cell.channels for cell in cells)
    assert list(check_relations(flatten_documents(documents), [cell.current for cell in cells])) == []


def list_conflicting_cells(documents):
    problem = flatten_documents(documents)
    current = [cell.current for document in documents for cell in document.cells.values()]
    assert all(channel in domain for channel, domain in zip(current, problem.domains, strict=True))
    return {
        cell
        for _, _, cells, definition in problem.relations
        if not is_satisfied(definition, [current[cell] for cell in cells])
        for cell in cells
    }


def test_on_air_country_is_the_country_with_one_to_two_percent_of_its_cells_in_conflict():
    documents = kinds.generate_embedding("onair-disk", 1000, seed=1).workload.documents
    problem = flatten_documents(documents)
    assert problem == flatten_documents(
        kinds.generate_embedding("country-disk", 1000, seed=1).workload.documents
    )
    assert 0.01 <= len(list_conflicting_cells(documents)) / len(problem.cells) <= 0.02
    region_sets = [{name.partition("_")[0] for name in each.cells if "_" in name} for each in documents]
    assert sum(len(regions) == 5 for regions in region_sets) == len(country.HUB_SHARES)


def count_neighbour_regions(documents):
    """Return the region of each cell, "" if it is rural, and each cell's relations by the other's region."""
    problem = flatten_documents(documents)
    labels = [name.partition("_")[0] if "_" in name else "" for _, name in problem.cells]
    counts = [Counter() for _ in labels]
    for relation in problem.relations:
        for cell, other in permutations(relation.cells):
            counts[cell][labels[other]] += 1
    return labels, counts


def test_first_night_has_hub_cells_in_and_between_its_towns_and_an_imperfect_plan():
    documents = kinds.generate_embedding("firstnight-disk", 1000, seed=1).workload.documents
    labels, counts = count_neighbour_regions(documents)
    cells = list(zip(labels, counts, strict=True))
    assert len({label for label, count in cells if label and count[""] >= links.HUB_CELL_DEGREE}) == 2
    assert (
        sum(not label and count[""] >= links.HUB_CELL_DEGREE and len(count) > 2 for label, count in cells)
        >= 10
    )
    assert 0.01 <= len(list_conflicting_cells(documents)) / len(labels) <= 0.02
    cold_documents = kinds.generate_embedding("hubs-disk", 1000, seed=1).workload.documents
    assert flatten_documents(documents) == flatten_documents(cold_documents)


def test_each_linked_town_has_constraints_with_several_others():
    labels, counts = count_neighbour_regions(
        kinds.generate_embedding("linked-disk", 400, 1).workload.documents
    )
    town_labels = set(labels) - {""}
    assert len(town_labels) == country.LINKED_TOWNS_PER_FULL_TOWN
    for town in town_labels:
        total = sum((count for label, count in zip(labels, counts, strict=True) if label == town), Counter())
        others = total.keys() - {"", town}
        assert len(others) >= 4
        assert sum(total[other] for other in others) >= links.REGION_LINK_COUNTS[0]


@pytest.mark.parametrize("model", ["sectors", "buildings"])
def test_withdrawal_takes_three_channels_in_use_from_every_operator(model):
    workload, changes = kinds.generate_embedding(f"withdrawal-{model}", 200, seed=1)
    assert not list_conflicting_cells(workload.documents)
    cells = [(name, cell) for each in workload.documents for name, cell in each.cells.items()]
    assert {cell.current for name, cell in cells if "_" in name} >= set(country.WITHDRAWN_CHANNELS)
    assert len({change.operator for change in changes}) == 200
    assert changes[-1].at_s <= 30
    remaining = workload._replace(documents=apply_changes(workload.documents, changes)).list_channels()
    assert set(workload.list_channels()) - set(remaining) == set(country.WITHDRAWN_CHANNELS)


def test_additions_arrive_within_two_minutes_and_none_has_a_free_channel():
    workload, changes = kinds.generate_embedding("additions-disk", 300, seed=1, region_count=3)
    assert 3 <= len(changes) <= 9
    assert changes[-1].at_s <= 120
    problem = flatten_documents(apply_changes(workload.documents, changes))
    channels = [workload.solution[operator].get(name) for operator, name in problem.cells]
    for cell in (cell for cell, channel in enumerate(channels) if channel is None):
        for channel in problem.domains[cell]:
            assert any(check_relations(problem, [*channels[:cell], channel, *channels[cell + 1 :]]))


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("kind", [kind for kind in kinds.SIZED_KINDS if kind.startswith("chain-")])
def test_shorter_side_of_a_chain_is_the_least_retuning(kind, seed):
    cp_sat = pytest.importorskip("chanmesh.testing.workloads.central.cp_sat")
    (region,) = kinds.generate_regions(kind, seed, span=8)
    (step,) = region.steps
    for cells, rule in region.relations + step.relations:
        assert rule.holds([region.final_channels[cell] for cell in cells])
    moved = [cell for cell, channel in region.channels.items() if region.final_channels[cell] != channel]
    assert len({region.owners[cell] for cell in moved}) >= 8
    workload, changes = kinds.generate_embedding(kind, None, seed, span=8)
    problem = flatten_documents(apply_changes(workload.documents, changes))
    assert cp_sat.compute_minimum_retuning(problem, workload.solution, 60, 1) == (len(moved), True)


def test_ring_with_an_even_site_count_is_refused():
    with pytest.raises(InputError, match=r"span: 8 .* is even"):
        kinds.generate_embedding("ring-halves", None, seed=1, span=8)


def test_cached_area_equals_the_grown_one_and_is_not_grown_again(tmp_path, monkeypatch):
    areas = [Area(towns.grow_corridor, "disk", 1, number, (20,)) for number in (0, 1)]
    expected = [growth.build_region() for growth in GrowthCache().grow_areas(areas)]
    assert expected[0] != expected[1]
    assert [growth.build_region() for growth in GrowthCache(tmp_path, 2).grow_areas(areas)] == expected
    monkeypatch.delattr(towns, "_grow_area")
    assert [growth.build_region() for growth in GrowthCache(tmp_path).grow_areas(areas)] == expected


@pytest.mark.parametrize("model", kinds.SITE_MODELS)
def test_on_air_metro_or_port_is_the_same_network_with_conflicts_inside_its_area(model):
    documents = kinds.generate_embedding(f"onair-{model}", None, seed=1).workload.documents
    problem = flatten_documents(documents)
    assert problem == flatten_documents(kinds.generate_embedding(model, None, seed=1).workload.documents)
    assert list_conflicting_cells(documents)
    types = {relation.definition["type"] for relation in problem.relations}
    assert types == {"forbidden"} if model.startswith("metro-") else types >= {"offset", "intermodulation"}
