"""Times central solvers that are given the whole scenario: `python -m benchmarks.central SCENARIO`."""

import gc
import json
from pathlib import Path

import click

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.problem import Problem
from chanmesh.checkers.verify import check_relations
from chanmesh.errors import ChanmeshError
from chanmesh.testing.workloads.central import flatten_documents
from chanmesh.testing.workloads.central.min_conflicts import count_greedy_failures, solve_with_min_conflicts
from chanmesh.testing.workloads.files import read_scenario

SOLVERS = ("cadical", "cp-sat", "min-conflicts")


def measure_solver(problem: Problem, solver: str, timeout_s: float, worker_count: int) -> dict[str, object]:
    """Run one solver and check its solution. Reading the scenario is in none of the times."""
    report: dict[str, object] = {"solver": solver, "core_count": 1, "timeout_s": timeout_s}
    if solver == "cadical":
        result = solve_with_cadical(problem, timeout_s)
    elif solver == "cp-sat":
        from chanmesh.testing.workloads.central.cp_sat import solve_with_cp_sat

        result = solve_with_cp_sat(problem, timeout_s, worker_count)
        report["core_count"] = worker_count
    else:
        result = solve_with_min_conflicts(problem, timeout_s)
        report["greedy_failure_count"] = count_greedy_failures(problem)
    if result.channels is not None:
        is_in_domains = all(
            value in domain for value, domain in zip(result.channels, problem.domains, strict=True)
        )
        if not is_in_domains or any(check_relations(problem, result.channels)):
            raise ChanmeshError(f"{solver} returned an assignment that is not a solution")
    return report | {name: value for name, value in result._asdict().items() if name != "channels"}


@click.command()
@click.argument("scenario_path", metavar="SCENARIO", type=click.Path(dir_okay=False, path_type=Path))
@click.option(
    "--solver", "solvers", type=click.Choice(SOLVERS), multiple=True, help="Repeatable.  [default: all]"
)
@click.option("--timeout", "timeout_s", type=float, default=600, show_default=True, help="For each solver.")
@click.option("--workers", "worker_count", default=8, show_default=True, help="CP-SAT threads.")
def main(scenario_path: Path, solvers: tuple[str, ...], timeout_s: float, worker_count: int) -> None:
    """Print one JSON line for each solver, with wall and CPU seconds of encoding and of search."""
    gc.disable()
    try:
        problem = flatten_documents(read_scenario(scenario_path))
        for solver in solvers or SOLVERS:
            report = measure_solver(problem, solver, timeout_s, worker_count)
            click.echo(
                json.dumps({"scenario": str(scenario_path), "cell_count": len(problem.cells), **report})
            )
    except ChanmeshError as error:
        click.echo(f"Error: {error}", err=True)
        raise SystemExit(error.exit_code) from None


if __name__ == "__main__":
    main()
