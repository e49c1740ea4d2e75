"""Times retunings from their epoch until they are on the air, with instant radios under the reference WAN.

    python -m benchmarks.clearance [--pairs N] [--rounds N] [--watch]

Each pair of operators shares one constraint, and one of them keeps taking the other's channel. In a *chain*
the neighbour moves to a free channel, and in a *swap* it takes the initiator's. The clock starts when the
leader decides the epoch, and stops when a hook receives its run. A change that retunes nothing is timed from
its request to its verdict, without hooks and with them. Prints one JSON object, with times in seconds.
With --watch, each radio is a process of `chanmesh watch`, and the clock stops once its hook has run.
"""

import argparse
import asyncio
import json
import os
import random
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from chanmesh.client import AgentClient
from chanmesh.model.document import Cell, Document
from chanmesh.model.instructions import InstructionRequest
from chanmesh.model.rules import Separation
from chanmesh.testing.launcher.chaos.cluster import ChaosCluster
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.report import summarize_distribution
from chanmesh.testing.simulator.network import REFERENCE_WAN

TIMEOUT_S = 60.0
MAX_PAUSE_S = 2.0
"""Each pair waits for a random time up to this before a change, so that the pairs are independent."""


def create_pair(index: int) -> tuple[Document, Document]:
    initiator, neighbour = f"initiator{index}", f"neighbour{index}"
    channels = (1, 2) if index % 2 else (1, 2, 3)
    constraints = {"k": Separation(("x", f"{neighbour}/x"), 1)}
    return (
        Document(initiator, {"x": Cell((1,), current=1)}, constraints=dict(constraints)),
        Document(neighbour, {"x": Cell(channels, (initiator,), current=2)}),
    )


class InstantRadio:
    def __init__(self, client: AgentClient, channel: int) -> None:
        self.client = client
        self.channel = channel
        self.starts: asyncio.Queue[float] = asyncio.Queue()
        """The monotonic time of each start, once it is confirmed."""

    async def follow_agent(self) -> None:
        version, sequence = None, 0
        while True:
            request = InstructionRequest("benchmark", True, last_sequence=sequence, version=version)
            reply = await self.client.radios.request_instructions(request, TIMEOUT_S / 2)
            version, received_at = reply.version, time.monotonic()
            if reply.run is not None:
                sequence = reply.run.sequence
                await self.client.radios.finish_run(sequence)
                if (channel := reply.run.changes["x"][1]) is not None:
                    self.channel = channel
                    self.starts.put_nowait(received_at)


class WatchedRadio(InstantRadio):
    async def follow_agent(self) -> None:
        client = self.client
        endpoint = {
            "CHANMESH_URL": client.url,
            "CHANMESH_OPERATOR": client.operator,
            "CHANMESH_TOKEN": client._token,
        }
        with tempfile.TemporaryDirectory() as directory:
            watch = await asyncio.create_subprocess_exec(
                *(
                    sys.executable,
                    "-m",
                    "chanmesh",
                    "watch",
                    "--confirm",
                    "--exec=cat",
                    f"--state={directory}/state",
                ),
                env=os.environ | endpoint,
                stdout=asyncio.subprocess.PIPE,
            )
            try:
                async for line in watch.stdout:
                    changes = json.loads(line)["changes"] if line.startswith(b"{") else {}
                    if (channel := changes.get("x", (None, None))[1]) not in (None, self.channel):
                        self.channel = channel
                        self.starts.put_nowait(time.monotonic())
            finally:
                watch.kill()
                await watch.wait()


async def save_change(client: AgentClient, patch: dict[str, object]) -> int:
    """Return the epoch that covers `patch`."""
    revision = await client.patch_document(patch)
    return (await client.get_assignment(revision=revision, timeout_s=TIMEOUT_S)).epoch


async def time_quiet_changes(client: AgentClient, round_count: int) -> list[float]:
    durations_s = []
    for index in range(round_count):
        await asyncio.sleep(MAX_PAUSE_S * random.random())
        started_at = time.monotonic()
        await save_change(client, {"cells": {"x": {"retune_cost": 2 + index % 2}}})
        durations_s.append(time.monotonic() - started_at)
    return durations_s


async def time_retunings(
    initiator: InstantRadio, neighbour: InstantRadio, is_chain: bool, round_count: int
) -> list[tuple[float, float, float]]:
    """Return the times of each round's request, and of the neighbour's and the initiator's starts."""
    rounds = []
    for _ in range(round_count):
        if is_chain:  # Otherwise the neighbour may take the initiator's channel.
            (free_channel,) = {1, 2, 3} - {initiator.channel, neighbour.channel}
            await save_change(
                neighbour.client, {"cells": {"x": {"channels": [neighbour.channel, free_channel]}}}
            )
        await asyncio.sleep(MAX_PAUSE_S * random.random())
        requested_at, patch = time.monotonic(), {"channels": [neighbour.channel]}
        await save_change(initiator.client, {"cells": {"x": patch}})
        rounds.append((requested_at, await neighbour.starts.get(), await initiator.starts.get()))
    return rounds


async def measure_cluster(
    cluster: ChaosCluster,
    pairs: list[tuple[Document, Document]],
    round_count: int,
    radio_type: type[InstantRadio],
) -> dict[str, list[float]]:
    await cluster.driver.solve("cold")
    radios = [
        [
            radio_type(cluster.driver.get_agent_client(each.operator), channel)
            for channel, each in enumerate(pair, 1)
        ]
        for pair in pairs
    ]
    samples: dict[str, list[float]] = defaultdict(list)

    async def add_quiet_changes(name: str) -> None:
        for durations_s in await asyncio.gather(
            *(time_quiet_changes(each.client, round_count) for each, _ in radios)
        ):
            samples[name] += durations_s

    await add_quiet_changes("quiet_change_without_hooks")
    hooks = [asyncio.create_task(radio.follow_agent()) for pair in radios for radio in pair]
    await add_quiet_changes("quiet_change_with_hooks")
    rounds = await asyncio.gather(
        *(
            time_retunings(first, second, not index % 2, round_count)
            for index, (first, second) in enumerate(radios)
        )
    )
    for hook in hooks:
        hook.cancel()
    await asyncio.gather(*hooks, return_exceptions=True)
    decisions = list(cluster.read_decisions())
    for index, (document, _) in enumerate(pairs):
        kind, times = (
            "swap" if index % 2 else "chain",
            [each.at for each in decisions if document.operator in each.members],
        )
        for requested_at, neighbour_at, initiator_at in rounds[index]:
            decided_at = min(each for each in times if each > requested_at)
            samples[f"{kind}_neighbour"].append(neighbour_at - decided_at)
            samples[f"{kind}_initiator"].append(initiator_at - decided_at)
            samples[f"{kind}_request_to_last_start"].append(max(neighbour_at, initiator_at) - requested_at)
    return samples


async def measure_pairs(
    pair_count: int, round_count: int, radio_type: type[InstantRadio]
) -> dict[str, list[float]]:
    pairs = [create_pair(index) for index in range(pair_count)]
    documents, options = (
        [each for pair in pairs for each in pair],
        ClusterOptions(process_count=2, conditions=REFERENCE_WAN),
    )
    with tempfile.TemporaryDirectory() as directory:
        async with ChaosCluster(documents, Path(directory), options) as cluster:
            return await cluster.supervise(measure_cluster(cluster, pairs, round_count, radio_type))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--pairs", type=int, default=20)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--watch", action="store_true")
    arguments = parser.parse_args()
    radio_type = WatchedRadio if arguments.watch else InstantRadio
    samples = asyncio.run(measure_pairs(arguments.pairs, arguments.rounds, radio_type))
    print(json.dumps({name: summarize_distribution(values) for name, values in samples.items()}))


if __name__ == "__main__":
    main()
