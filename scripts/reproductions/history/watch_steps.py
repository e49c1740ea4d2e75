"""Steps that the reproductions of a wrong refusal share."""

import asyncio
import json
import shlex

from history_harness import wait_until


async def start_replicas(cluster):
    """Start three replicas that reach each other through the proxies. Return the leader and a follower."""
    await cluster.start_coordinators(3)
    for process in cluster.coordinators:
        await process.terminate()
        process.command = [each for each in process.command if not each.startswith("--replica-port")]
    for process in cluster.coordinators:
        process.start()

    async def has_all_replicas():
        return len((await cluster.get_status()).get("replicas", ())) == 3

    await wait_until(has_all_replicas, "three replicas")
    leader = await cluster.find_leader()
    return leader, next(each for each in cluster.coordinators if each is not leader)


def prefer_replica(cluster, process, replica):
    """From its next start, the agent `process` tries `replica` first."""
    first = cluster.addresses[cluster.coordinators.index(replica)]
    process.command = [each for each in process.command if not each.startswith("--coordinator")]
    process.command += [f"--coordinator={each}" for each in dict.fromkeys([first, *cluster.addresses])]


async def start_watch(cluster, operator):
    """Return a function that lists what `watch --exec` has delivered."""
    process, path = cluster.add_process(f"watch-{operator}"), cluster.directory / "events"
    process.command = [
        cluster.executable,
        "watch",
        f"--data-dir={cluster.get_directory(operator)}",
        f"--exec=sh -c {shlex.quote(f'cat >> {path}; echo >> {path}')}",
    ]
    process.start()
    await wait_until(lambda: asyncio.to_thread(path.exists), "the first event of watch")
    return lambda: [json.loads(line) for line in path.read_text().splitlines() if line]
