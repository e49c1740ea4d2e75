import pytest
from click.testing import CliRunner

from benchmarks.instances import DATA_DIRECTORY, INSTANCES
from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.cli.main import main
from chanmesh.errors import InputError
from chanmesh.model.rules import Forbidden, Offset, Separation
from chanmesh.testing.workloads.central import flatten_documents
from chanmesh.testing.workloads.files import read_scenario
from chanmesh.testing.workloads.importers import import_scenario, read_instance

PUBLIC_NAMES = """celar-scen04 celar-graph05 rlfap-2-f24 rlfap-2-f25 rlfap-7-w1-f5 dimacs-homer-k13
dimacs-queen5_5-k5 dimacs-queen5_5-k4 geom-GEOM30a-k27 geom-GEOM30a-k26 cost259-Tiny cost259-Swisscom
fcc-2469-2483_1582973565573889317_33""".split()  # noqa: SIM905

CELAR = {
    "DOM.TXT": "0 3 10 20 30\r\n\0",
    "VAR.TXT": "1 0\n\n2 0 20 0\n7 0 99 3\n",
    "ctr.txt": "1 2 D = 10 0\n1 7 C > 5\n7 1 L > 9 2\n",
}
COST259 = """
GENERAL_INFORMATION { ANNOTATION |a { # ;
  b|; SPECTRUM (1, 6); GLOBALLY_BLOCKED_CHANNELS 2; # comment }
  CO_SITE_SEPARATION 2; DEFAULT_CO_CELL_SEPARATION 3; HANDOVER_SEPARATION 7 6 5 4; }
CELLS { 1 { A; 1; 2; LOC (0, 0); LBC 6; } 2 { B; 1; 2; } 3 { B; 2; 1; } }
CELL_RELATIONS { 1 2 { H 1; DA 0.5; } 3 1 { S 1; } }
"""


def write_files(directory, contents):
    for name, text in contents.items():
        (directory / name).write_text(text)


@pytest.mark.skipif(not DATA_DIRECTORY.is_dir(), reason="the public instances are not present")
@pytest.mark.parametrize("name", PUBLIC_NAMES)
def test_public_instance_has_its_published_size_and_verdict(tmp_path, name):
    (instance,) = (instance for instance in INSTANCES if instance.name == name)
    outcome = CliRunner().invoke(
        main, ["import", *instance.get_import_arguments(), "-o", str(tmp_path / "s")]
    )
    assert outcome.exit_code == 0, outcome.output
    documents = read_scenario(tmp_path / "s")
    problem = flatten_documents(documents)
    assert len(documents) > 2
    assert all(1 <= len(document.cells) <= 50 for document in documents)
    assert (len(problem.cells), len(problem.relations)) == (
        instance.variable_count,
        instance.constraint_count,
    )
    assert solve_with_cadical(problem).status == instance.verdict


def test_celar(tmp_path):
    write_files(tmp_path, CELAR)
    instance = read_instance("celar", tmp_path)
    assert instance.domains == {"1": (10, 20, 30), "2": (20,), "7": (10, 20, 30)}
    assert instance.list_relations() == [Offset(("1", "2"), 10), Separation(("1", "7"), 10)]
    assert any({"1", "2"} <= set(document.cells) for document in import_scenario("celar", tmp_path))
    assert len(import_scenario("celar", tmp_path, max_cell_count=1)) == 3


def test_fcc_adjacent_channel_implies_both_co_channels_in_either_orientation(tmp_path):
    write_files(
        tmp_path,
        {
            "p.srpk": "INTERFERENCE,x\nCUTOFF,1\n1,9,5,6\n2,9,5,6\n3,9,5\n",
            "Interference_Paired.csv": "ADJ+1,5,5,2,1,8\nCO,5,5,1,3\nCO,7,7,2,3\n",
        },
    )
    assert read_instance("fcc", tmp_path / "p.srpk").list_relations() == [
        Forbidden(("1", "2"), ((5, 5), (6, 5), (6, 6))),
        Separation(("1", "3"), 1),
    ]
    # Station 3 forces 6 on station 1, which leaves station 2 nothing. A reversed table would be satisfiable.
    for seed in range(8):
        problem = flatten_documents(import_scenario("fcc", tmp_path / "p.srpk", seed))
        assert solve_with_cadical(problem).status == "unsatisfiable"


def test_cost259(tmp_path):
    write_files(tmp_path, {"s": COST259})
    instance = read_instance("cost259", tmp_path / "s")
    assert (instance.domains["1-1"], instance.domains["3-0"]) == ((1, 3, 4, 5), (1, 3, 4, 5, 6))
    assert {" ".join(relation.cells): relation.distance for relation in instance.list_relations()} == {
        **{"1-0 1-1": 3, "2-0 2-1": 3, "2-0 3-0": 2, "2-1 3-0": 2, "1-0 3-0": 1, "1-1 3-0": 1},
        **{"1-0 2-0": 7, "1-0 2-1": 6, "1-1 2-0": 5, "1-1 2-1": 4},
    }


def test_operators_own_connected_regions(tmp_path):
    write_files(tmp_path, {"g": "p edge 500 499\n" + "".join(f"e {v} {v + 1}\n" for v in range(1, 500))})
    documents = import_scenario("dimacs", tmp_path / "g", 1, 2)
    assert all(len(document.rules) == len(document.cells) - 1 for document in documents)
    assert max(len(document.cells) for document in documents) > 10
    assert documents == import_scenario("dimacs", tmp_path / "g", 1, 2)
    assert documents != import_scenario("dimacs", tmp_path / "g", 2, 2)


@pytest.mark.parametrize(
    ("format_name", "contents", "expected"),
    [
        ("celar", CELAR | {"ctr.txt": "1 9 C > 5"}, r"ctr\.txt:1: variable .9. is not defined"),
        ("celar", CELAR | {"ctr.txt": "1 2 C < 5"}, r"ctr\.txt:1: comparison is '<'"),
        ("celar", CELAR | {"VAR.TXT": "1 0\n1 0"}, r"VAR\.TXT:2: variable '1' is defined twice"),
        ("celar", CELAR | {"DOM.TXT": "0 3 10 20"}, r"DOM\.TXT:1: channel_count is 3, but 2"),
        ("celar", {}, r"expected 1 file named dom"),
        ("rlfap", {"dom1.txt": "2\n0 1 5"}, r"dom1\.txt:1: row_count is 2, but 1 rows follow"),
        ("dimacs", {"f": "p edge 3 2\ne 1 2"}, "f:1: edge_count is 2, but the file has 1"),
        ("dimacs", {"f": "p band 2 1\ne 1 2 5"}, "f:2: the row is .e 1 2 5.; expected 'e u v'"),
        ("dimacs", {"f": "p edge 999999999 0"}, "f:1: vertex_count is 999999999; the limit"),
        ("dimacs", {"f": "c empty"}, "f: the instance has no variables"),
        ("geom", {"f": "p band 2 1\ne 1 2 far"}, "f:2: distance is .far."),
        ("fcc", {"f": "1,2,3", "interference_paired.csv": "ADJ+2,3,3,1,2"}, r"csv:1: type is 'ADJ\+2'"),
        ("cost259", {"f": COST259.replace("3 1 {", "9 1 {")}, "f:6: cell '9' is not defined"),
        ("cost259", {"f": COST259.replace("S 1", "X 1")}, "f:6: the row is .X 1."),
        ("cost259", {"f": COST259.rstrip()[:-1]}, "f:6: the block 'CELL_RELATIONS' is not closed"),
    ],
)
def test_error_names_file_line_and_value(tmp_path, format_name, contents, expected):
    write_files(tmp_path, contents)
    path = tmp_path / "f" if "f" in contents else tmp_path
    with pytest.raises(InputError, match=expected):
        read_instance(format_name, path, 3 if format_name in ("dimacs", "geom") else None)
