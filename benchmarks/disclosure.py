"""Measures how much of each shared cell's list its neighbours can reconstruct in a simulated cold solve."""

import json
from collections import Counter
from pathlib import Path
from statistics import fmean

import click

from chanmesh.cli.settings import SEARCH_PRESETS
from chanmesh.core.options import AgentOptions
from chanmesh.model.document import Document
from chanmesh.testing.simulator.disclosure import AMBIGUOUS_SOURCE, DisclosureDecoder
from chanmesh.testing.simulator.scenario import ScenarioOptions, ScenarioRun
from chanmesh.testing.workloads.files import read_scenario


def measure_disclosure(documents: list[Document], options: ScenarioOptions) -> dict[str, object]:
    decoder = DisclosureDecoder()
    run = ScenarioRun(documents, options, observer=decoder)
    is_decided = run.start_agents() and run.solve()
    known, shares = decoder.collect_channels(run.documents), decoder.compute_shares(run.documents)
    reported = {operator: driver.agent.get_disclosure() for operator, driver in run.cluster.agents.items()}
    excess = [
        sum(map(AMBIGUOUS_SOURCE.__ne__, row.values())) - reported[owner].get(cell, {}).get(peer, 0)
        for (owner, cell, peer), row in known.items()
    ]
    return {
        "is_decided": is_decided,
        "simulated_s": run.scheduler.now,
        "minimum_share": round(
            fmean(1 / len(run.documents[key[0]].cells[key[1]].channels) for key in known), 3
        ),
        "mean_share": round(fmean(shares.values()), 3),
        "whole_list_share": round(fmean(share == 1 for share in shares.values()), 3),
        "first_shown_by": Counter(source for row in known.values() for source in row.values()),
        "pair_count": len(known),
        "under_reported_pair_count": sum(count > 0 for count in excess) if is_decided else None,
        "over_reported_pair_count": sum(count < 0 for count in excess) if is_decided else None,
    }


@click.command(help=__doc__)
@click.argument("scenarios", nargs=-1, type=click.Path(exists=True, path_type=Path))
@click.option(
    "--search",
    "searches",
    multiple=True,
    type=click.Choice(list(SEARCH_PRESETS)),
    default=list(SEARCH_PRESETS),
)
@click.option("--cpu-limit", "cpu_limit_s", default=120.0, help="Real CPU seconds for each solve.")
def main(scenarios: tuple[Path, ...], searches: tuple[str, ...], cpu_limit_s: float) -> None:
    for path in scenarios:
        for search in searches:
            options = ScenarioOptions(
                agent_options=AgentOptions(SEARCH_PRESETS[search]), cpu_limit_s=cpu_limit_s
            )
            figures = measure_disclosure(read_scenario(path), options)
            click.echo(json.dumps({"scenario": path.name, "search": search, **figures}))


if __name__ == "__main__":
    main()
