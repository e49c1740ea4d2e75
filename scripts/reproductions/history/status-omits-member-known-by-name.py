"""O17, O20: after a restore, `status`, the nightly run and the metrics omit an offline member.

cedar joined after the backup, and has channels. In the control, the backup is taken after it joined.
"""

import asyncio

from admin_steps import run_admin_command, start_neighbours
from client_steps import publish_plan, require_condition
from history_harness import run_reproduction
from recovery_steps import replace_registry, stop_agents


async def run_scenario(cluster, is_control):
    await start_neighbours(cluster)
    backup_path = cluster.directory / "registry.backup"
    await run_admin_command(cluster, "backup", backup_path)
    await cluster.start_agent("cedar")
    await cluster.save_document("cedar", "PUT", {"cells": {"west": {"channels": [9]}}})
    if is_control:
        await run_admin_command(cluster, "backup", backup_path)
    await stop_agents(cluster, "cedar")
    await asyncio.sleep(2)
    await replace_registry(cluster, backup_path)
    await asyncio.gather(*map(cluster.wait_for_session, ("alder", "birch")))
    await publish_plan(cluster, {"unit_hz": 12500, "bands": [{"first": 1, "last": 5}]})
    for arguments in (("solve", "--wait"), ("status",), ("members",)):
        cluster.print_event(*arguments, "\n" + (await run_admin_command(cluster, *arguments)).stdout)
    members = (await cluster.call_coordinator("GET", "/v1/members?name=cedar")).body
    require_condition([each["state"] for each in members] == ["offline"], f"cedar is listed as {members}")
    metrics = (await cluster.call_coordinator("GET", "/metrics")).body.splitlines()
    cluster.print_event(
        [line for line in metrics if line[0] != "#" and ("members " in line or "old_b" in line)]
    )
    status = await cluster.get_status()
    return "cedar" not in status["offline"] or "cedar" not in status["conditions"].get("old_band_plan", ())


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
