"""A10: after a readmission and a lost registry, a blocked `unshare` exits with 0, and stays listed as bound.

In the control, the registry is kept.
"""

import asyncio

from history_harness import run_reproduction
from recovery_steps import replace_registry
from unshare_steps import create_links, is_unshare_falsely_confirmed, save_blocked_document


async def run_scenario(cluster, is_control):
    await create_links(cluster)
    await cluster.call_coordinator("DELETE", "/v1/members/birch?force=1")
    await asyncio.sleep(1)
    await cluster.enrol_operators(cluster.operator_processes["birch"], ["birch"], is_replacement=True)
    if not is_control:
        await replace_registry(cluster)
    await save_blocked_document(cluster)
    return await is_unshare_falsely_confirmed(cluster)


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
