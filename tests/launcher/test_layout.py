import itertools
import json
import tarfile

import pytest

from chanmesh.errors import InputError
from chanmesh.testing.launcher.layout import (
    ClusterOptions,
    choose_process_count,
    estimate_loads,
    partition_operators,
    plan_processes,
)
from chanmesh.testing.launcher.machine import Machine
from chanmesh.testing.launcher.provisioning import prepare_bundles, read_hosts
from chanmesh.testing.launcher.report import summarize_distribution
from chanmesh.testing.workloads.generate import generate_scenario


@pytest.mark.parametrize(
    ("operator_count", "requested_count", "core_count", "open_file_limit", "expected_count"),
    [
        (1, None, 32, 20_000, 1),
        (10, None, 32, 20_000, 2),
        (2000, None, 2, 20_000, 2),
        (20_000, None, 32, 20_000, 30),
        (20_000, None, 2, 20_000, 7),
        (20_000, None, 32, 1024, 157),
        (10, 64, 2, 20_000, 10),
    ],
)
def test_process_count(operator_count, requested_count, core_count, open_file_limit, expected_count):
    assert (
        choose_process_count(operator_count, requested_count, core_count, open_file_limit) == expected_count
    )


def test_too_few_processes_for_the_open_file_limit_are_refused():
    with pytest.raises(InputError, match="--processes is 1, but 20000 agents need at least 7"):
        choose_process_count(20_000, 1, 32, 20_000)


def test_partition_separates_hubs_and_balances_load():
    loads = estimate_loads(generate_scenario("medium", 2000, 1))
    groups = partition_operators(loads, 4)
    assert sorted(itertools.chain(*groups)) == sorted(loads)
    assert [group[0] for group in groups] == sorted(loads, key=lambda name: -loads[name])[:4]
    group_loads = [sum(map(loads.get, group)) for group in groups]
    assert max(group_loads) < 1.1 * min(group_loads)


def test_dedicated_group_has_its_own_process():
    documents = generate_scenario("medium", 30, 1)
    operator, ports = documents[0].operator, itertools.count(1)
    processes = plan_processes(documents, ["a"], 2, 3, lambda _: next(ports), [[operator]])
    assert [process.role for process in processes] == ["coordinator"] * 3 + ["etcd"] * 3 + ["agent"] * 3
    assert [process.operators for process in processes if operator in process.operators] == [(operator,)]


def test_bundle_holds_only_its_own_documents_and_keys(tmp_path):
    hosts = [f"host{index}.example" for index in range(8)]
    documents = generate_scenario("medium", 40, 1)
    access = prepare_bundles(documents, hosts, ClusterOptions(coordinator_count=2), 7400, tmp_path)
    for host in hosts:
        processes = [process for process in access.processes if process.host == host]
        operators = sorted(operator for process in processes for operator in process.operators)
        with tarfile.open(tmp_path / f"{host}.tar.gz") as archive:
            names = archive.getnames()
            lines = archive.extractfile("bundle/documents.jsonl").readlines()
        assert len(operators) == 5
        assert sorted(json.loads(line)["operator"] for line in lines) == operators
        assert sorted(name.split("/")[-2] for name in names if name.endswith("/identity.pem")) == operators
        authority_key_count = sum(name.endswith("/ca-key.pem") for name in names)
        assert authority_key_count == sum(process.role == "coordinator" for process in processes)


def test_host_list_allows_comments_and_blank_lines(tmp_path):
    (tmp_path / "hosts").write_bytes(b"\xef\xbb\xbf# rack 1\r\na.example  # first\r\n\r\n192.0.2.1\r\n")
    assert read_hosts(tmp_path / "hosts") == ["a.example", "192.0.2.1"]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("a\nb\na\n", "hosts:3: host 'a' already"),
        ("a:22\n", "'a:22' is not"),
        ("../a\n", "is not"),
        ("#\n", "no host"),
    ],
)
def test_bad_host_list_is_refused(tmp_path, content, message):
    (tmp_path / "hosts").write_text(content)
    with pytest.raises(InputError, match=message):
        read_hosts(tmp_path / "hosts")


def test_percentiles_use_the_nearest_rank():
    assert summarize_distribution(range(200, 0, -1)) == {"p50": 100, "p99": 198, "max": 200}
    assert summarize_distribution([]) == {"p50": None, "p99": None, "max": None}


@pytest.mark.parametrize(("host", "is_insecure"), [("host.example", True), ("127.0.0.2", False)])
def test_only_a_cluster_beyond_loopback_passes_insecure_api(tmp_path, host, is_insecure):
    prepare_bundles(generate_scenario("loose", 10, 1), [host], ClusterOptions(), 7400, tmp_path)
    with tarfile.open(tmp_path / f"{host}.tar.gz") as archive:
        archive.extractall(tmp_path / host, filter="tar")
    machine = Machine(tmp_path / host / "bundle")
    assert {"--insecure-api" in machine.build_command(name) for name in machine.processes} == {is_insecure}


def test_control_hosts_and_hubs_share_no_host_with_other_agents(tmp_path):
    documents, options = generate_scenario("loose", 30, 1), ClusterOptions(coordinator_count=2)
    access = prepare_bundles(
        documents, ["a", "b", "hubs"], options, 7400, tmp_path, control_hosts=["c"], hub_count=2
    )
    assert {each.host for each in access.processes if each.role != "agent"} == {"c"}
    sizes = sorted((each.host, len(each.operators)) for each in access.processes if each.role == "agent")
    assert sizes == [("a", 14), ("b", 14), ("hubs", 1), ("hubs", 1)]
    with pytest.raises(InputError, match="--hubs is 1"):
        prepare_bundles(documents, ["a"], options, 7400, tmp_path / "other", hub_count=1)
