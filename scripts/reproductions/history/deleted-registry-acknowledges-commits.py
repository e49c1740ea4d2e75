"""O11: a coordinator whose registry's WAL file is deleted acknowledges an invitation that a crash loses.

In the control, nothing is deleted.
"""

from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await cluster.start_coordinators()
    coordinator = cluster.coordinators[0]
    if not is_control:
        (coordinator.directory / "registry.sqlite-wal").unlink()
    reply = await cluster.call_coordinator("POST", "/v1/invitations", {"operators": ["alder"]})
    coordinator.kill()
    coordinator.start()
    await wait_until(cluster.get_status, "a leader")
    members = (await cluster.call_coordinator("GET", "/v1/members")).body
    cluster.print_event("the invitation got", reply.status, "and the members are", members)
    return reply.status == 200 and "alder" not in str(members)


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
