"""O13: a replica that missed `rotate-ca start` leads a lost registry, and starts a conflicting rotation.

A member that has renewed can then never connect. In the control, it does not miss the start.
"""

import asyncio
import shutil

from admin_steps import start_rotation
from history_harness import HarnessError, run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await cluster.start_coordinators(2)
    first, second = cluster.coordinators
    alder = await cluster.start_agent("alder")
    if not is_control:
        await second.terminate()
    await wait_until(cluster.get_status, "a leader")
    await cluster.wait_for_session("alder")
    await start_rotation(cluster)
    for process in (first, second, *cluster.etcd_members):
        process.kill()
    for member in cluster.etcd_members:
        shutil.rmtree(member.directory)
        member.start()
    second.start()
    await wait_until(cluster.get_status, "a leader")
    await cluster.run_command("cooperative", "rotate-ca", "start", "--data-dir", second.directory)
    first.start()
    await asyncio.sleep(20)
    await alder.terminate()
    alder.start()
    try:
        await cluster.wait_for_session("alder", 25)
    except HarnessError:
        cluster.print_event((await cluster.get_json("alder", "/status"))["connectivity"])
        return True
    finally:
        cluster.print_event((await cluster.get_status()).get("authority"))
    return False


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
