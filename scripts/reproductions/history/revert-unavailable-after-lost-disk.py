"""A5: `POST /revert` on a store that lost revisions gets 503 on every repeat, instead of 409.

In the control, the store is kept.
"""

from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await cluster.start_coordinators()
    process = await cluster.start_agent("alder")
    await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1]}}})
    process.kill()
    for path in () if is_control else cluster.get_directory("alder").glob("store.sqlite*"):
        path.unlink()
    process.start()
    await cluster.wait_for_session("alder")

    async def is_reported():
        return is_control or (await cluster.get_json("alder", "/status"))["lost_revisions"]

    await wait_until(is_reported, "the lost revisions")
    response = await cluster.call_agent("alder", "POST", "/revert")
    cluster.print_event("POST /revert:", response)
    return response.status != (200 if is_control else 409)


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
