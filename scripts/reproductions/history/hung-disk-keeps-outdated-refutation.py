"""A change stays refuted after the band plan that refuted it is widened, while a neighbour's fsync hangs.

In the control, that neighbour is killed instead, and the change is `blocked` on it. The script needs gcc.
"""

import asyncio
import subprocess

from history_harness import HarnessError, run_reproduction, wait_until
from recovery_steps import build_separation, start_agents, start_cluster, stop_agents

SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    while (access(getenv("HANG_PATH"), F_OK) == 0) usleep(20000);
    return syscall(SYS_fdatasync, descriptor);
}
"""


async def publish_plan(cluster, last_channel):
    plan = {"unit_hz": 12500, "bands": [{"first": 1, "last": last_channel}]}
    if (response := await cluster.call_coordinator("PUT", "/v1/band-plan?confirm=1", plan)).status != 200:
        raise HarnessError(f"the band plan was refused: {response}")
    await asyncio.sleep(1)


async def run_scenario(cluster, is_control):
    library, flag = cluster.directory / "hang.so", cluster.directory / "hang"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=SOURCE.encode(), check=True)
    await start_cluster(cluster, "alder", "birch")
    process = cluster.operator_processes["birch"]
    await stop_agents(cluster, "birch")
    process.command = ["env", f"LD_PRELOAD={library}", f"HANG_PATH={flag}", *process.command]
    await start_agents(cluster, "birch")
    cells = {"b": {"channels": [1, 3], "shared_with": ["alder"]}}
    await cluster.save_document("birch", "PUT", {"cells": cells})
    document = {"cells": {"a": {"channels": [2]}}, "constraints": {"k": build_separation("a", "birch/b")}}
    await cluster.save_document("alder", "PUT", document)
    await publish_plan(cluster, 2)
    result = await cluster.save_document("alder", "PATCH", {"cells": {"a": {"channels": [1]}}})
    if result["status"] != "unsatisfiable":
        raise HarnessError(f"the narrow plan does not refute the change: {result}")
    if is_control:
        process.kill()
    else:
        flag.touch()
        await cluster.call_agent("birch", "PATCH", "/document", {"rules": {}}, timeout_s=1)

    async def is_birch_down():
        status = await cluster.get_status()
        return "birch" in (*status["offline"], *status["unavailable"])

    await wait_until(is_birch_down, "birch to be offline or unavailable")
    await publish_plan(cluster, 3)
    for _ in range(60):
        if (result := await cluster.get_json("alder"))["status"] != "unsatisfiable":
            break
        await asyncio.sleep(1)
    cluster.print_event(result, (await cluster.get_json("alder", "/status"))["state"])
    flag.unlink(missing_ok=True)
    if is_control:
        await start_agents(cluster, "birch")

    async def is_solved():
        return (await cluster.get_json("alder"))["status"] == "solved"

    await wait_until(is_solved, "a solution after the return of birch")
    return result["status"] == "unsatisfiable"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
