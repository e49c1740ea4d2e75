import msgspec
import pytest
from click.testing import CliRunner

from chanmesh.checkers.verify import check_relations, verify_results
from chanmesh.cli.scenarios import generate_command
from chanmesh.model.document import Document
from chanmesh.testing.workloads.central import flatten_documents, solve_centrally
from chanmesh.testing.workloads.changes import apply_changes
from chanmesh.testing.workloads.regions import kinds, towns


@pytest.fixture(autouse=True)
def use_small_towns(monkeypatch):
    monkeypatch.setattr(towns, "TOWN_SIZES", range(25, 60))
    monkeypatch.setattr(towns, "CITY_SIZES", range(40, 60))
    monkeypatch.setattr(towns, "TOWN_CONFLICT_LIMIT", 2000)
    monkeypatch.setattr(towns, "FULL_REJECTION_COUNT", 10)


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
