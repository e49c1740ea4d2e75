"""Times the commands about what is on the air, at a hub with 5,000 constraints and 3,000 neighbours.

    python -m benchmarks.radio_commands [--repeats N] [--scale N]

The hub is that of `client_paths`, on real processes over loopback. A command's time includes the start of its
process. Prints one JSON object, with the median and the maximum of each path in milliseconds.
"""

import argparse
import asyncio
import json
import os
import statistics
import sys
import tempfile
from pathlib import Path

from benchmarks.client_paths import CHANNELS, HUB, TIMEOUT_S, Stopwatch, create_documents
from chanmesh.client import AgentClient
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster

COMMANDS = ("--version", "get", "get cells", "export", "status", "mode", "get instructions")
SPARE_CELL = "spare"


async def start_command(client: AgentClient, *arguments: str) -> asyncio.subprocess.Process:
    endpoint = {"CHANMESH_URL": client.url, "CHANMESH_OPERATOR": HUB, "CHANMESH_TOKEN": client._token}
    return await asyncio.create_subprocess_exec(
        sys.executable,
        "-m",
        "chanmesh",
        *arguments,
        env=os.environ | endpoint,
        stdout=asyncio.subprocess.DEVNULL,
    )


async def time_command(stopwatch: Stopwatch, client: AgentClient, name: str, line: str) -> None:
    with stopwatch.measure(name):
        exit_code = await (await start_command(client, *line.split())).wait()
    assert exit_code == 0, line


async def wait_until_on_air(client: AgentClient, channel: int) -> None:
    while (
        cell := (await client.radios.get_status()).cells.get(SPARE_CELL)
    ) is None or cell.on_air != channel:
        await asyncio.sleep(0.005)


async def measure_hub(stopwatch: Stopwatch, client: AgentClient, repeat_count: int, directory: Path) -> None:
    epoch = (await client.wait_for_assignment(timeout_s=TIMEOUT_S)).epoch
    with stopwatch.measure("first_read_of_cells"):
        await client.radios.get_status()
    while any(not cell.may_transmit for cell in (await client.radios.get_status()).cells.values()):
        await asyncio.sleep(0.1)
    for _ in range(repeat_count):
        await client.radios.set_manual_mode()
        with stopwatch.measure("read_of_cells"):
            await client.radios.get_status()
        await time_command(stopwatch, client, "confirm --all --off", "confirm --all --off")
        await time_command(stopwatch, client, "confirm --all --epoch", f"confirm --all --epoch {epoch}")
        for line in COMMANDS:
            await time_command(stopwatch, client, line, line)
    state_option = f"--state={directory / 'watch.json'}"
    watch = await start_command(client, "watch", "--exec=true", "--confirm", "--per-cell", state_option)
    try:
        for index in range(repeat_count + 1):
            channel = CHANNELS[index % len(CHANNELS)]
            revision = await client.patch_document({"cells": {SPARE_CELL: {"channels": [channel]}}})
            await client.wait_for_assignment(revision=revision, timeout_s=TIMEOUT_S)
            with stopwatch.measure("epoch_to_confirmation" if index else "start_of_watch"):
                await wait_until_on_air(client, channel)
    finally:
        watch.terminate()
        await watch.wait()


async def measure_scale(scale: int, repeat_count: int) -> dict[str, tuple[float, float]]:
    stopwatch = Stopwatch()
    with tempfile.TemporaryDirectory() as directory:
        documents, options = create_documents(scale), ClusterOptions(process_count=4)
        async with LocalCluster(documents, Path(directory), options, dedicated_groups=[[HUB]]) as cluster:
            await cluster.supervise(asyncio.wait_for(cluster.driver.solve("cold"), TIMEOUT_S))
            client = cluster.driver.get_agent_client(HUB)
            await asyncio.wait_for(measure_hub(stopwatch, client, repeat_count, Path(directory)), TIMEOUT_S)
    return {
        path: (round(statistics.median(samples), 1), round(max(samples), 1))
        for path, samples in stopwatch.samples_ms.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--scale", type=int, default=10, help="1 gives a hub of a tenth of that size")
    arguments = parser.parse_args()
    print(json.dumps(asyncio.run(measure_scale(arguments.scale, arguments.repeats))))


if __name__ == "__main__":
    main()
