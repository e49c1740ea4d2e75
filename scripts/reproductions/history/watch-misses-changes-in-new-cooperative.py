"""C5: with a state file from an earlier cooperative, `watch` polls above an epoch that the new one lacks.

The command misses retunings, or gets them up to 30 s late. The control deletes the state file.
"""

import asyncio
import json
import shutil

from admin_steps import run_admin_command, start_neighbours
from client_steps import build_separation, restart_agent
from history_harness import run_reproduction, wait_until


async def replace_cooperative(cluster):
    """Follow the manual's remedy for a stolen authority key."""
    coordinator = cluster.coordinators[0]
    for process in (*cluster.agents, coordinator):
        await process.terminate()
    shutil.rmtree(coordinator.directory)
    await run_admin_command(cluster, "init", "--address", cluster.addresses[0])
    cluster.coordinator_token = (coordinator.directory / "api-token").read_text().strip()
    coordinator.start()
    for operator, process in cluster.operator_processes.items():
        shutil.rmtree(cluster.get_directory(operator))
        await cluster.enrol_operators(process, [operator])
        await restart_agent(cluster, operator)
    cells = {"north": {"channels": [1, 2], "shared_with": ["birch"]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    constraints = {"k": build_separation("east", "alder/north")}
    await cluster.save_document(
        "birch", "PUT", {"cells": {"east": {"channels": [3]}}, "constraints": constraints}
    )


async def run_scenario(cluster, is_control):
    await start_neighbours(cluster)
    for index in range(20):
        await cluster.save_document("birch", "PATCH", {"cells": {"east": {"channels": [3 + index]}}})
    watch = cluster.add_process("watch")
    events_path, state_path = cluster.directory / "events", cluster.directory / "state.json"
    watch.command = [cluster.executable, "watch", f"--data-dir={cluster.get_directory('alder')}"]
    watch.command += [f"--state={state_path}", f"--exec=cat >> {events_path}; echo >> {events_path}"]
    watch.start()
    await wait_until(lambda: asyncio.to_thread(events_path.exists), "the first event of watch")
    await watch.terminate()
    await replace_cooperative(cluster)
    if is_control:
        state_path.unlink()
    watch.start()
    await asyncio.sleep(8)
    events_path.write_text("")
    expected = []
    for _ in range(3):
        channel = (await cluster.get_json("alder"))["assignment"]["north"]
        cluster.print_event(
            await cluster.save_document("birch", "PATCH", {"cells": {"east": {"channels": [channel]}}})
        )
        expected.append((await cluster.get_json("alder"))["assignment"]["north"])
        await asyncio.sleep(4)
    await asyncio.sleep(35)
    delivered = [json.loads(line)["assignment"]["north"] for line in events_path.read_text().split()]
    cluster.print_event("alder's channels were", expected, "and its command got", delivered)
    return delivered != expected


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
