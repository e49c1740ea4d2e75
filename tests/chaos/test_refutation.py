"""A refutation and its audit complete on real processes while every participant is killed and restarted."""

import asyncio

import msgspec
import uvloop

from chanmesh.checkers.verify import verify_results
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.workloads.contradictions import generate_contradiction_changes
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.generate import generate_workload

KILL_INTERVAL_S = 0.3


async def refute_and_audit(directory, workload, changes, conditions):
    """Return every agent's result, the audit, and the leader's status before each kill of both phases."""
    *preparation, trigger = (Change(0, change.operator, change.patch) for change in changes)
    groups = [[operator] for operator in dict.fromkeys(change.operator for change in changes)]
    options = ClusterOptions(conditions=conditions)
    async with LocalCluster(workload.documents, directory, options, dedicated_groups=groups) as cluster:
        driver, statuses = cluster.driver, []

        async def run_with_restarts(operation):
            task = asyncio.create_task(operation)
            for (operator,) in groups:
                await asyncio.sleep(KILL_INTERVAL_S)
                statuses.append(await driver.get_leader_status())
                await cluster.restart_process(cluster.get_operator_process(operator).name)
            return await cluster.supervise(task)

        await cluster.supervise(driver.solve("cold"))
        await cluster.supervise(driver.apply_changes(preparation))
        await run_with_restarts(driver.apply_changes([trigger]))
        await driver.wait_until_ready()
        audit = await run_with_restarts(driver.get_cooperative_client().audit_refutation())
        return await driver.read_results(), audit, statuses


def test_refutation_completes_and_audits_while_its_participants_restart(tmp_path):
    workload = generate_workload("medium", 20, seed=1)
    changes = generate_contradiction_changes(workload, "odd-cycle", seed=1, span=5)[:-1]
    conditions = NetworkConditions(rtt_ms=200)
    results, audit, statuses = uvloop.run(refute_and_audit(tmp_path / "run", workload, changes, conditions))
    verification = verify_results(
        *msgspec.to_builtins((workload.documents, results, changes)), timeout_s=None
    )
    assert (verification.outcome, verification.verdict) == ("accepted", "partial")
    assert (audit.state, audit.epoch) == ("verified", results[0].epoch)
    assert any(status.verdict == "solved" for status in statuses), "no kill preceded the refutation"
    assert any(status.audit and status.audit.state == "running" for status in statuses[5:])
