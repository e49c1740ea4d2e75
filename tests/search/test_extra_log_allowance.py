"""A derivation log gets a bounded extra allowance while the disk has spare space."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from tests.support.derivation_logs import measure_log_bytes
from tests.support.random_instances import build_clique, check_derivations
from tests.support.search_network import BACKTRACKING_ONLY, EAGER_SPACES, SearchNetwork


def start_overfull_clique(cell_count, options, has_spare_disk_space):
    documents = build_clique([f"op{index}" for index in range(cell_count)], cell_count - 1)
    network = SearchNetwork(documents, replace(options, log_allowance_bytes=4_000))
    for fields in network.context_fields.values():
        fields["load"] = SimpleNamespace(is_cpu_busy=False, has_spare_disk_space=has_spare_disk_space)
    return network.start()


def test_proof_does_not_pause_while_the_disk_has_spare_space():
    network = start_overfull_clique(5, BACKTRACKING_ONLY, lambda: True)
    assert network.run(60) == "unsatisfiable"
    check_derivations(network)


def test_paused_proof_resumes_when_disk_space_is_freed():
    has_space = False
    network = start_overfull_clique(5, BACKTRACKING_ONLY, lambda: has_space)
    assert network.run(60) == "timeout"
    has_space = True
    assert network.run(120) == "unsatisfiable"


@pytest.mark.parametrize("options", [BACKTRACKING_ONLY, EAGER_SPACES], ids=["backtracking", "spaces"])
def test_extra_allowance_is_bounded(options):
    network = start_overfull_clique(9, replace(options, extra_log_allowance_bytes=100_000), lambda: True)
    assert network.run(100) == "timeout"
    assert 20_000 < measure_log_bytes(network) < 160_000
