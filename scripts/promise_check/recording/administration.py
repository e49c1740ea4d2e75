"""What the cooperative does: revocations, runs, backups and the upgrade."""

import asyncio
import contextlib
import os

from scripts.promise_check.cluster.processes import wait_until
from scripts.promise_check.model.observation import get_observed
from scripts.promise_check.recording.actions import run_action
from scripts.promise_check.recording.band_plans import publish_plan, withdraw_by_deadline
from scripts.promise_check.recording.patches import restore_town_lists, scatter_town_cells
from scripts.promise_check.recording.scans import scan_epochs

TOWN_SAVE_INTERVAL_S = 12


async def revoke_member(recorder):
    operator = recorder.rng.choice(recorder.list_members()[2:])
    async with recorder.write_locks[operator]:
        if operator in recorder.recoveries or not await recorder.read_assignment(operator, timeout=1):
            return
        recorder.revoked.add(operator)
        invoked_s = recorder.get_time()
        await scan_epochs(recorder, operator, recorder.list_epochs(), timeout_s=5)
        await recorder.call_until_answered("DELETE", f"/v1/members/{operator}?force=1")
        recorder.history["revocations"].append(
            {"operator": operator, "invoked_s": invoked_s, "completed_s": recorder.get_time()}
        )


async def withdraw_town_channels(recorder):
    """All operators of the towns save longer lists at once, and then the short ones, in a shared search."""
    operators = sorted({operator for operator, _ in recorder.planted} - recorder.joiners)
    for action in (scatter_town_cells, restore_town_lists):
        await asyncio.gather(*(run_action(recorder, operator, action) for operator in operators))
        await asyncio.sleep(TOWN_SAVE_INTERVAL_S)


async def generate_administration(recorder):
    kinds = [kind for kind in recorder.arguments.administration.split(",") if kind]
    while kinds and recorder.is_loading:
        await asyncio.sleep(
            min(recorder.rng.expovariate(1 / recorder.arguments.administration_interval_s), 8)
        )
        kind = recorder.rng.choice(kinds)
        if kind == "plan":
            await publish_plan(recorder)
        elif kind == "withdrawal":
            await withdraw_by_deadline(recorder)
        elif kind == "towns":
            await withdraw_town_channels(recorder)
        elif kind == "revoke" and len(recorder.revoked) < len(recorder.operators) // 10:
            await revoke_member(recorder)
        elif kind == "cancel" and (attempts := (await recorder.cluster.get_status()).get("attempts")):
            await recorder.cluster.call_coordinator(
                "DELETE", f"/v1/attempts/{recorder.rng.choice(attempts)['id']}"
            )
        elif kind == "rotate":
            body = {"action": recorder.rng.choice(("start", "finish")), "is_forced": False}
            response = await recorder.cluster.call_coordinator("POST", "/v1/authority/rotation", body)
            recorder.history.setdefault("rotations", []).append(
                [recorder.get_time(), body["action"], response.status]
            )
        elif kind == "backup":
            await back_up_store(recorder, recorder.rng.choice(recorder.list_members()))
        elif kind in ("nightly", "cold"):
            await recorder.cluster.call_coordinator("POST", "/v1/solve", {"kind": kind})


async def set_mode(recorder, mode):
    if (response := await recorder.call_until_answered("PUT", "/v1/mode", {"mode": mode})).status != 200:
        recorder.record_error("mode_refused", str(response))


async def cut_over(recorder):
    """An operator writes again once its agent has saved by itself, so that each write's mode is known."""

    async def wait_for_save(operator):
        async def read_enforced_document():
            response = await recorder.cluster.call_agent(operator, "GET", "/document")
            is_new = response.status == 200 and response.etag > recorder.revisions[operator]
            return is_new and not get_observed(response.body) and (response.etag, response.body)

        revision, document = await wait_until(read_enforced_document, f"the cut-over of {operator}", 120)
        recorder.observers.discard(operator)
        recorder.record_observed_revision(
            operator, "AGENT", revision, document, recorder.history["cut_over_s"]
        )
        recorder.write_locks[operator].release()

    for operator in (members := recorder.list_members()):
        await recorder.write_locks[operator].acquire()
        await recorder.record_agent_revisions(operator)
    recorder.history["cut_over_s"] = recorder.get_time()
    await set_mode(recorder, "enforce")
    await asyncio.gather(*map(wait_for_save, members))


async def back_up_store(recorder, operator):
    """Overwrite the operator's backup file of its present store. Return whether that succeeded."""
    async with recorder.backup_locks[operator]:
        generation = sum(loss["operator"] == operator for loss in recorder.history["losses"])
        backup = {
            "operator": operator,
            "file": f"{operator}-{generation}.backup",
            "invoked_s": recorder.get_time(),
            "is_recovering": operator in recorder.recoveries,
            "min_revision": recorder.revisions[operator],
        }
        result = await recorder.cluster.run_operator_command(
            operator, "backup", recorder.cluster.directory / backup["file"]
        )
        recorder.history["backups"].append(
            backup | {"exit_code": result.returncode, "error": result.stderr[-300:]}
        )
        if not result.returncode:
            recorder.backups[operator] = backup
        return not result.returncode


async def upgrade_cluster(recorder):
    """Follow the steps of CHANGELOG.md while the load and the faults continue."""
    cluster, upgrade = recorder.cluster, recorder.history["upgrade"]
    await asyncio.sleep(recorder.arguments.duration_s / 3)

    async def run_administration(*arguments, exit_codes=(0,)):
        async def has_succeeded():
            directory = recorder.rng.choice(cluster.coordinators).directory
            result = await cluster.run_command(
                "cooperative", *arguments, "--data-dir", directory, check=False
            )
            upgrade["commands"].append([str(arguments), result.returncode, result.stderr[-300:]])
            return result.returncode in exit_codes

        await wait_until(has_succeeded, f"cooperative {arguments}", 120, 1)

    await run_administration("backup", cluster.directory / "upgrade.backup")
    await asyncio.gather(*(back_up_store(recorder, each) for each in recorder.list_members()))
    for processes in (
        cluster.coordinators,
        *([each] for each in recorder.rng.sample(cluster.agents, len(cluster.agents))),
    ):
        async with contextlib.AsyncExitStack() as stack:
            for process in processes:
                await stack.enter_async_context(process.fault_lock)
            await asyncio.gather(*(process.terminate() for process in processes))
            for process in processes:
                cluster.executable = process.command[0] = os.environ["CHANMESH"]
                upgrade["processes"][process.name] = recorder.get_time()
                process.start()
        if processes is cluster.coordinators:
            await run_administration("confirm-registry")
        await asyncio.sleep(recorder.rng.uniform(1, 4))
    upgrade["completed_s"] = recorder.get_time()
    await asyncio.gather(*(back_up_store(recorder, each) for each in recorder.list_members()))
