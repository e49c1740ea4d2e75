"""A machine reports a store to the recorder before it loses it."""

import pytest
import uvloop

from chanmesh.errors import ChanmeshError, InputError
from chanmesh.testing.history.format import AssignmentRead, Fault, Write, read_history
from chanmesh.testing.launcher.chaos.clients import ClientLoad
from chanmesh.testing.launcher.chaos.recorder import Recorder
from chanmesh.testing.launcher.chaos.remote_losses import lose_store, serve_loss_reports
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.workloads.generate import generate_workload


def test_lost_store_is_recorded_and_its_document_is_applied_again(tmp_path):
    documents, path = generate_workload("loose", 8, seed=1).documents, tmp_path / "history.jsonl"
    operator = documents[0].operator

    async def run_loss(cluster):
        await cluster.driver.run_first_night()
        clients = {name: cluster.driver.get_agent_client(name) for name in cluster.driver.urls}
        name, store_path = cluster.get_operator_process(operator).name, cluster.list_store_paths(operator)[0]
        with Recorder(clients, documents, path) as recorder:
            load, address = ClientLoad(recorder, documents, 1), f"127.0.0.1:{cluster._reserve_port('')}"
            with pytest.raises(InputError, match="still running"):
                await lose_store(cluster, operator, address, loses_key=False)
            await cluster.kill_process(name)
            async with serve_loss_reports(address, load, {operator: "another token"}):
                with pytest.raises(ChanmeshError, match="401"):
                    await lose_store(cluster, operator, address, loses_key=False)
            assert store_path.exists()
            async with serve_loss_reports(address, load, cluster.access.operator_tokens) as reported:
                await lose_store(cluster, operator, address, loses_key=False)
            assert reported == {operator} and not store_path.exists()
            cluster.start_process(name)
            await load._writers[operator].task
            await load.close()

    async def run_cluster():
        async with LocalCluster(documents, tmp_path / "cluster", ClusterOptions(process_count=2)) as cluster:
            await cluster.supervise(run_loss(cluster))

    uvloop.run(run_cluster())
    events = list(read_history(path))
    (fault,) = (each for each in events if isinstance(each, Fault))
    assert (fault.lost_disks, fault.is_silent) == ((operator,), False)
    assert any(isinstance(each, AssignmentRead) and each.result for each in events[: events.index(fault)])
    assert [each.method for each in events if isinstance(each, Write) and each.revision] == ["PUT"]
