"""Prints the measured tables of docs/privacy.md, from simulated cold solves.

The first has the share of each shared cell's list that a neighbour can reconstruct. The second has what a
non-neighbour can decode by correlation. The exit code is 1 if the default search reveals more than textbook
ABT in a solve that both decide, or if an operator's own record lacks a channel.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from importlib import import_module
from statistics import fmean
from typing import NamedTuple

import click

from benchmarks.instances import DATA_DIRECTORY
from chanmesh.core.options import AgentOptions
from chanmesh.model.document import Document
from chanmesh.search.options import SearchOptions
from chanmesh.testing.simulator.disclosure import AMBIGUOUS_SOURCE, DisclosureDecoder
from chanmesh.testing.simulator.scenario import ScenarioOptions, ScenarioRun
from chanmesh.testing.workloads.changes import apply_changes
from chanmesh.testing.workloads.generate import SCENARIO_KINDS, generate_scenario
from chanmesh.testing.workloads.importers import import_scenario
from chanmesh.testing.workloads.regions.kinds import generate_embedding

OPERATOR_COUNT, NETWORK_SEED, REGION_SEED = 300, 7, 1
WORKLOADS = (
    *("loose", "medium", "duplex", "geographic", "tight", "very-tight", "small-operators"),
    *("town-buildings", "excess-disk", "overfull-distances:8", "overfull-subset:8"),
    *("private-sites:5", "private-tables:5"),
)
"""A kind, and after a colon its span."""
CORRELATED = ("private-graph:12", "private-graph:20", "mug88_1", "2-Insertions_3", "1-FullIns_3", "myciel3")
"""Generated kinds, and DIMACS graphs with one colour too few."""
COLOUR_COUNT = 3


class Disclosure(NamedTuple):
    is_decided: bool
    minimum_share: float
    mean_share: float
    whole_list_share: float
    unrecorded_count: int
    """The (cell, neighbour) pairs whose owner counts fewer channels than the decoder finds."""

    def format_shares(self) -> str:
        return f"{self.mean_share:.0%} ({self.whole_list_share:.0%})" + ", undecided" * (not self.is_decided)


def load_documents(name: str) -> list[Document]:
    kind, _, span = name.partition(":")
    if kind in SCENARIO_KINDS:
        return generate_scenario(kind, OPERATOR_COUNT, NETWORK_SEED)
    if name in CORRELATED and not span:
        return import_scenario("dimacs", DATA_DIRECTORY / "dimacs" / f"{name}.col", colour_count=COLOUR_COUNT)
    workload, changes = generate_embedding(kind, None, REGION_SEED, span=int(span) if span else None)
    return apply_changes(workload.documents, changes)


def cancel_attempts(run: ScenarioRun) -> None:
    """After a refuted first solve the members join as changes, which record their values when they end."""
    leader = run.cluster.leader
    while any(driver.agent.is_in_attempt for driver in run.cluster.agents.values()):
        for attempt in leader.leader.get_status(leader.read_clock()).attempts:
            leader.leader.cancel_attempt(attempt.id)
        leader.request_step()
        run.scheduler.run_until(run.scheduler.now + 0.5, lambda: False)


def measure_disclosure(documents: list[Document], options: ScenarioOptions) -> Disclosure:
    decoder = DisclosureDecoder()
    run = ScenarioRun(documents, options, observer=decoder)
    is_decided = run.start_agents() and run.solve()
    shares = decoder.compute_shares(run.documents)
    if is_decided:
        cancel_attempts(run)
    known = decoder.collect_channels(run.documents)
    reported = {operator: driver.agent.get_disclosure() for operator, driver in run.cluster.agents.items()}
    unrecorded_count = sum(
        sum(map(AMBIGUOUS_SOURCE.__ne__, row.values())) > reported[owner].get(cell, {}).get(peer, 0)
        for (owner, cell, peer), row in known.items()
    )
    return Disclosure(
        is_decided,
        fmean(1 / len(run.documents[owner].cells[cell].channels) for owner, cell, _ in known),
        fmean(shares.values()),
        fmean(share == 1 for share in shares.values()),
        unrecorded_count if is_decided else 0,  # An open attempt records its last values when it ends.
    )


def measure_workload(seed_count: int, cpu_limit_s: float, name: str) -> tuple[str, list[str]]:
    """Return the table row of `name`, and its failures. An undecided run ends the seeds of its search."""
    documents, results = load_documents(name), []
    for search in (SearchOptions(), SearchOptions.textbook()):
        runs: list[Disclosure] = []
        while len(runs) < seed_count and all(run.is_decided for run in runs):
            options = ScenarioOptions(len(runs), agent_options=AgentOptions(search), cpu_limit_s=cpu_limit_s)
            runs.append(measure_disclosure(documents, options))
        is_decided, *columns, unrecorded_counts = zip(*runs, strict=True)
        minimum, mean, whole = map(fmean, columns)
        results.append(Disclosure(all(is_decided), minimum, mean, whole, sum(unrecorded_counts)))
    default, textbook = results
    failures = [f"{name}: {default.unrecorded_count} records lack a channel"] * bool(default.unrecorded_count)
    if textbook.is_decided and default.mean_share > textbook.mean_share:
        failures.append(f"{name}: {default.mean_share:.1%} is above textbook ABT's {textbook.mean_share:.1%}")
    columns_text = (f"{default.minimum_share:.0%}", default.format_shares(), textbook.format_shares())
    return f"| {format_name(name)} | {' | '.join(columns_text)} |", failures


def measure_correlation(name: str) -> str:
    """Return the table row of `name`. The decoder and its network are shared with the tests."""
    network, correlation = map(import_module, ("tests.support.search_network", "tests.support.correlation"))
    columns = []
    for search in (SearchOptions(), network.BACKTRACKING_ONLY):
        observer = correlation.Observer(network.SearchNetwork(load_documents(name), search).start())
        suffix = "" if observer.run(600) == "unsatisfiable" else ", undecided"
        columns.append(f"{len(observer.list_decoded()):,} ({observer.compute_decoded_share():.0%}){suffix}")
    return f"| {format_name(name)} | {' | '.join(columns)} |"


def format_name(name: str) -> str:
    kind, _, span = name.partition(":")
    return f"`{kind}`" + f", span {span}" * bool(span)


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(WORKLOADS + CORRELATED))
@click.option("--seeds", "seed_count", default=3, type=click.IntRange(1), help="Runs of each search.")
@click.option("--cpu-limit", "cpu_limit_s", default=90.0, help="Real CPU seconds for each solve.")
@click.option("--processes", "process_count", default=3, type=click.IntRange(1))
def main(names: tuple[str, ...], seed_count: int, cpu_limit_s: float, process_count: int) -> None:
    workloads, correlated = (
        [each for each in group if each in (names or group)] for group in (WORKLOADS, CORRELATED)
    )
    failures = []
    with ProcessPoolExecutor(process_count, max_tasks_per_child=1) as pool:
        rows = pool.map(partial(measure_workload, seed_count, cpu_limit_s), workloads)
        correlation_rows = pool.map(measure_correlation, correlated)
        click.echo("| Workload | Minimum | Default | Textbook ABT |\n| --- | ---: | --- | --- |")
        for row, row_failures in rows:
            click.echo(row)
            failures += row_failures
        click.echo("\n| Instance | Default | Backtracking alone |\n| --- | ---: | ---: |")
        for row in correlation_rows:
            click.echo(row)
    if failures:
        raise click.ClickException("; ".join(failures))


if __name__ == "__main__":
    main()
