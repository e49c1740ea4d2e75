"""A10: after a lost disk, a blocked `unshare` from an offline neighbour exits with 0, and still binds.

Another neighbour was online during the recovery. In the control, that one is offline too.
"""

from history_harness import run_reproduction
from recovery_steps import delete_store, stop_agents
from unshare_steps import create_links, is_unshare_falsely_confirmed, save_blocked_document


async def run_scenario(cluster, is_control):
    await create_links(cluster)
    delete_store(cluster, "birch")
    if is_control:
        await stop_agents(cluster, "cedar")
    await save_blocked_document(cluster)
    return await is_unshare_falsely_confirmed(cluster)


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
