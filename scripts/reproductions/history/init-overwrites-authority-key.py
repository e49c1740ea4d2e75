"""Without `ca.pem`, the coordinator advises `cooperative init`, which overwrites the intact `ca-key.pem`.

In the control, `ca.pem` is copied back from an operator instead.
"""

import asyncio
import shutil

from admin_steps import run_admin_command, start_neighbours
from client_steps import require_condition
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await start_neighbours(cluster)
    coordinator = cluster.coordinators[0]
    await coordinator.terminate()
    key_pem = (coordinator.directory / "ca-key.pem").read_bytes()
    (coordinator.directory / "ca.pem").unlink()
    start = await cluster.run_command(*coordinator.command[1:], check=False)
    cluster.print_event("start:", start.returncode, start.stderr)
    require_condition(start.returncode, "expected the coordinator to exit")
    if is_control:
        shutil.copy(cluster.get_directory("alder") / "ca.pem", coordinator.directory)
    else:
        result = await run_admin_command(cluster, "init", "--address", cluster.addresses[0], check=False)
        cluster.print_event("init:", result.returncode, result.stdout, result.stderr)
        if result.returncode:
            return False
    cluster.coordinator_token = (coordinator.directory / "api-token").read_text().strip()
    coordinator.start()
    await wait_until(cluster.get_status, "a leader")
    await asyncio.sleep(6)
    cluster.print_event((await run_admin_command(cluster, "members")).stdout)
    return (coordinator.directory / "ca-key.pem").read_bytes() != key_pem


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
