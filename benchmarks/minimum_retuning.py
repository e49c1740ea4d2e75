"""The least retuning of each change: `python -m benchmarks.minimum_retuning SCENARIO STREAM`."""

import gc
import json
from pathlib import Path

import click

from chanmesh.cli.parameters import FILE
from chanmesh.testing.workloads.central import flatten_documents
from chanmesh.testing.workloads.central.cp_sat import DEFAULT_WORKER_COUNT, compute_minimum_retuning
from chanmesh.testing.workloads.changes import apply_changes
from chanmesh.testing.workloads.files import read_changes, read_scenario


@click.command(context_settings={"show_default": True})
@click.argument("scenario_path", metavar="SCENARIO", type=FILE)
@click.argument("changes_path", metavar="STREAM", type=FILE)
@click.option("--timeout", "timeout_s", default=60.0, help="Seconds for each change.")
@click.option("--workers", "worker_count", default=DEFAULT_WORKER_COUNT)
def main(scenario_path: Path, changes_path: Path, timeout_s: float, worker_count: int) -> None:
    """Print the fewest cells that must leave their current channels if each change is applied alone.

    After a timeout, is_exact is false and cell_count is a lower bound.
    """
    documents = read_scenario(scenario_path)
    gc.freeze()
    current = {
        document.operator: {name: cell.current for name, cell in document.cells.items()}
        for document in documents
    }
    if any(None in channels.values() for channels in current.values()):
        raise click.UsageError(f"{scenario_path} has a cell without a current channel.")
    for change in read_changes(changes_path, documents):
        cells = current[change.operator].keys() | change.patch.get("cells", {}).keys()
        rules = change.patch.get("rules", {}).items()
        # A rule on a cell that an earlier change adds does not apply to this change alone.
        change.patch["rules"] = {
            name: rule for name, rule in rules if cells >= {*(rule or {}).get("cells", ())}
        }
        problem = flatten_documents(apply_changes(documents, [change]))
        retuning = compute_minimum_retuning(problem, current, timeout_s, worker_count)
        click.echo(json.dumps({"at_s": change.at_s, "operator": change.operator, **retuning._asdict()}))


if __name__ == "__main__":
    main()
