"""How the cost of a cold solve and of an addition grows with the network: `python -m benchmarks.scaling`.

It runs in the simulator under the reference WAN, with the agents' CPU time added to simulated time, and
prints one JSON line. The last epoch is verified.
"""

import gc
import json
import resource

import click
import msgspec

from chanmesh.checkers.verify import verify_results
from chanmesh.errors import ChanmeshError
from chanmesh.testing.simulator.cluster import Timing
from chanmesh.testing.simulator.scenario import ScenarioOptions, ScenarioRun
from chanmesh.testing.workloads.changes import generate_changes
from chanmesh.testing.workloads.generate import generate_workload

SETTLING_S = 120.0
"""Simulated time after each phase, in which its delayed acknowledgements are sent and counted."""


def count_messages(run: ScenarioRun) -> int:
    """Return all messages so far, between agents and with the leader."""
    run.scheduler.run_until(run.scheduler.now + SETTLING_S)
    report = run.build_report()
    return report["message_count"] + report["control_message_count"]


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--operators", "operator_count", default=20_000)
@click.option("--changes", "change_count", default=2000)
@click.option("--seed", default=1)
def main(operator_count: int, change_count: int, seed: int) -> None:
    gc.disable()  # A collection would be charged to the agent that happens to be stepping.
    workload = generate_workload("many-hubs", operator_count, seed)
    changes = generate_changes(workload, "additions", seed, change_count)
    run = ScenarioRun(workload.documents, ScenarioOptions(seed=seed, timing=Timing(charges_cpu=True)))
    if not (run.start_agents() and run.solve()):
        raise ChanmeshError("the cold solve is undecided")
    solve_message_count = count_messages(run)
    if not run.apply_changes(changes):
        raise ChanmeshError("an addition is undecided")
    change_message_count, report = count_messages(run) - solve_message_count, run.build_report()
    run.read_results()
    verification = verify_results(*map(msgspec.to_builtins, (workload.documents, run.results, changes)))
    if verification.outcome != "accepted":
        raise ChanmeshError(f"the result is {verification.outcome}: {verification.violations[:5]}")
    figures = {
        "operator_count": operator_count,
        "max_neighbour_count": max(len(driver.agent.links) for driver in run.cluster.agents.values()),
        "solve_s": report["solve_s"],
        "solve_messages_per_agent": round(solve_message_count / operator_count, 2),
        "latency_s": report["change_latency_s"],
        "messages_per_addition": round(change_message_count / change_count, 2),
        "peak_rss_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024,
    }
    click.echo(json.dumps(figures))


if __name__ == "__main__":
    main()
