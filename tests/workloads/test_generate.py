import os
import subprocess
import sys
from collections import Counter
from itertools import combinations
from statistics import correlation, mean

import msgspec
import pytest
from click.testing import CliRunner

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.verify import check_relations
from chanmesh.cli.main import main
from chanmesh.model.parsing import apply_patch, parse_document
from chanmesh.testing.workloads.central import flatten_documents, solve_centrally
from chanmesh.testing.workloads.central.min_conflicts import count_greedy_failures
from chanmesh.testing.workloads.changes import CHANGE_KINDS, generate_changes
from chanmesh.testing.workloads.contradictions import (
    CONTRADICTION_KINDS,
    add_contradiction,
    generate_contradiction_changes,
)
from chanmesh.testing.workloads.generate import SCENARIO_KINDS, generate_workload
from chanmesh.testing.workloads.network import list_neighbours


def iterate_states(workload, changes):
    documents = {document.operator: document for document in workload.documents}
    for change in changes:
        documents[change.operator] = apply_patch(documents[change.operator], change.patch)
        yield list(documents.values())


@pytest.mark.parametrize("operator_count", [2, 10, 400])
@pytest.mark.parametrize("kind", SCENARIO_KINDS)
def test_scenario_is_valid_bound_and_solved_by_the_planted_solution(kind, operator_count):
    documents, solution = generate_workload(kind, operator_count, 5)
    assert len({document.operator for document in documents}) == operator_count
    assert [parse_document(msgspec.to_builtins(document)) for document in documents] == documents
    assert all(1 <= len(document.cells) <= 50 for document in documents)
    problem = flatten_documents(documents)
    channels = [solution[operator][cell] for operator, cell in problem.cells]
    assert not problem.unbound
    assert all(channel in domain for channel, domain in zip(channels, problem.domains, strict=True))
    assert list(check_relations(problem, channels)) == []


def test_reference_shape():
    documents = generate_workload("tight", 20_000, 2).documents
    degrees = [len(list_neighbours(document)) for document in documents]
    assert sum(len(document.constraints) for document in documents) == 150_000
    assert max(degrees) > 3_000
    assert sum(degree < 5 for degree in degrees) > 10_000
    assert 4.3 < mean(len(document.cells) for document in documents) < 4.7


@pytest.mark.parametrize("kind", SCENARIO_KINDS)
def test_names_order_and_domain_position_do_not_predict_the_solution(kind):
    documents, solution = generate_workload(kind, 1_500, 3)
    samples = [
        (
            cell.channels.index(solution[document.operator][name]),
            len(cell.channels),
            operator_index,
            cell_index,
        )
        for operator_index, document in enumerate(documents)
        for cell_index, (name, cell) in enumerate(document.cells.items())
    ]
    positions = [(index + 0.5) / size for index, size, _, _ in samples]
    assert mean(positions) == pytest.approx(0.5, abs=0.02)
    assert mean(size * (index == 0) for index, size, _, _ in samples) == pytest.approx(1, abs=0.2)
    for predictor in (
        [row[2] for row in samples],
        [row[3] for row in samples],
        positions[1:] + positions[:1],
    ):
        # The cells of a duplex pair are adjacent and in opposite bands, as their rule says.
        assert abs(correlation(positions, predictor)) < 0.07 or (kind, predictor[0]) == (
            "duplex",
            positions[1],
        )


@pytest.mark.parametrize(
    "kind", [kind for kind in SCENARIO_KINDS if kind not in ("loose", "medium", "many-hubs")]
)
def test_greedy_assignment_fails_on_hard_kinds(kind):
    assert count_greedy_failures(flatten_documents(generate_workload(kind, 1_000, 1).documents)) > 20


def test_duplex_has_every_rule_and_constraint_type():
    relations = flatten_documents(generate_workload("duplex", 200, 1).documents).relations
    types = {(relation.entry.split(".")[0], relation.definition["type"]) for relation in relations}
    assert Counter(section for section, _ in types) == {"rules": 6, "constraints": 4}


def test_geographic_has_cliques_that_nearly_fill_the_band():
    workload = generate_workload("geographic", 1_000, 1)
    problem = flatten_documents(workload.documents)
    neighbours = [set() for _ in problem.cells]
    for relation in problem.relations:
        for first, second in combinations(relation.cells, 2):
            neighbours[first].add(second)
            neighbours[second].add(first)
    clique_sizes = []
    for candidates in neighbours:
        clique_sizes.append(1)
        while candidates:
            candidates = max((candidates & neighbours[cell] for cell in candidates), key=len)
            clique_sizes[-1] += 1
    assert max(clique_sizes) >= len(workload.list_channels()) - 1


@pytest.mark.parametrize("span", [5, 8, 15])
@pytest.mark.parametrize("kind", CONTRADICTION_KINDS)
def test_contradiction_needs_every_one_of_its_operators(kind, span):
    workload = generate_workload("tight", 25, span)
    documents = add_contradiction(workload, kind, 1, span)
    members = {new.operator for new, old in zip(documents, workload.documents, strict=True) if new != old}
    assert len(members) == span
    assert workload.rank_operators()[0].operator in members
    problem = flatten_documents(documents)
    assert not problem.unbound
    assert solve_with_cadical(problem).status == "unsatisfiable"
    for member in members:
        assert (
            solve_centrally(document for document in documents if document.operator != member).status
            == "solved"
        )
        # An operator can see at most its own rules and the constraints on its cells.
        visible = [
            row for row in problem.relations if any(problem.cells[cell][0] == member for cell in row.cells)
        ]
        assert solve_with_cadical(problem._replace(relations=visible)).status == "solved"


@pytest.mark.parametrize("kind", CONTRADICTION_KINDS)
def test_stream_introduces_and_retracts_a_contradiction(kind):
    workload = generate_workload("tight", 20, 1)
    changes = generate_contradiction_changes(workload, kind, 1, span=6, hold_s=7)
    problems = [flatten_documents(documents) for documents in iterate_states(workload, changes)]
    statuses = [solve_with_cadical(problem).status for problem in problems]
    assert statuses == ["solved"] * (len(changes) - 2) + ["unsatisfiable", "solved"]
    assert not any(problem.unbound for problem in problems)
    assert changes[-1].at_s - changes[-2].at_s == 7


@pytest.mark.parametrize("scenario_kind", ["very-tight", "duplex"])
@pytest.mark.parametrize("kind", CHANGE_KINDS)
def test_stream_stays_satisfiable_and_bound(scenario_kind, kind):
    workload = generate_workload(scenario_kind, 20, 1)
    changes = generate_changes(workload, kind, 1, 150, rate=2)
    assert len(changes) == 150
    assert changes == sorted(changes, key=lambda change: change.at_s)
    previous = workload.documents
    for index, documents in enumerate(iterate_states(workload, changes), 1):
        assert documents != previous
        previous = documents
        if index % 25 == 0:
            problem = flatten_documents(documents)
            assert (solve_with_cadical(problem).status, problem.unbound) == ("solved", {})


def test_stream_rates_and_skew():
    workload = generate_workload("medium", 1_000, 1)
    additions = generate_changes(workload, "additions", 1)
    assert 90 < additions[-1].at_s < 110
    operator, change_count = Counter(change.operator for change in additions).most_common(1)[0]
    assert (operator, change_count > 100) == (workload.rank_operators()[0].operator, True)
    assert sum("constraints" in change.patch for change in additions) > 950
    burst = generate_changes(workload, "burst", 1)
    assert (len({change.operator for change in burst}), burst[-1].at_s <= 1) == (300, True)


def test_output_depends_on_the_seed_but_not_on_hash_randomization(tmp_path):
    outputs = []
    for seed, hash_seed in (("1", "1"), ("1", "2"), ("2", "1")):
        arguments = f"generate geographic -n 60 --seed {seed} -o s.gz --changes c --change-kind mixed".split()
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        subprocess.run(
            [sys.executable, "-m", "chanmesh", *arguments], cwd=tmp_path, env=environment, check=True
        )
        outputs.append([(tmp_path / name).read_bytes() for name in ("s.gz", "c")])
    assert outputs[0] == outputs[1] != outputs[2]


def test_planted_solution_passes_the_verify_command(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert CliRunner().invoke(main, "generate duplex -n 50 -o s --solution r").exit_code == 0
    assert CliRunner().invoke(main, "verify s r").output.startswith("Accepted")


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("--span 5", "--span needs --contradiction"),
        ("--change-kind mixed", "need --changes"),
        ("--contradiction wheel --span 15", "span: 15 exceeds the operator count 10"),
        ("--contradiction wheel --solution r", "unsatisfiable scenario"),
        ("--changes s", "given twice"),
        ("--changes c --change-rate nan", "nan"),
    ],
)
def test_bad_options_write_nothing(tmp_path, monkeypatch, options, expected):
    monkeypatch.chdir(tmp_path)
    outcome = CliRunner().invoke(main, f"generate loose -n 10 -o s {options}")
    assert (outcome.exit_code, list(tmp_path.iterdir())) == (2, [])
    assert expected in outcome.output


def test_bounded_hubs_do_not_grow_past_the_reference_size(monkeypatch):
    monkeypatch.setattr("chanmesh.testing.workloads.scale_free.REFERENCE_OPERATOR_COUNT", 300)
    reference, bounded, unbounded = (
        len(list_neighbours(generate_workload(kind, operator_count, 1).rank_operators()[0]))
        for kind, operator_count in (("medium", 300), ("many-hubs", 3_000), ("medium", 3_000))
    )
    assert bounded < 2 * reference < unbounded / 2
