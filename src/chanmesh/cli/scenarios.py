"""`chanmesh generate`, `import` and `verify`."""

import gc
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import click
import msgspec
from rich.console import Console
from rich.progress import Progress, SpinnerColumn, TextColumn, TimeElapsedColumn

from chanmesh import limits
from chanmesh.checkers.verify import DEFAULT_TIMEOUT_S, Verification, verify_results
from chanmesh.cli.parameters import DIRECTORY, FILE, NumberRange
from chanmesh.errors import ExitCode
from chanmesh.model.document import Document
from chanmesh.model.result import Result
from chanmesh.testing.workloads import changes, contradictions, files, generate, importers
from chanmesh.testing.workloads.network import MAX_CELL_COUNT, list_neighbours, set_current_channels
from chanmesh.testing.workloads.regions import kinds as region_kinds
from chanmesh.testing.workloads.regions.cache import GrowthCache

MAX_PRINTED_VIOLATION_COUNT = 20
PROGRESS_DOCUMENT_INTERVAL = 500


POSITIVE_FLOAT = NumberRange(0.001, 1e6)

add_output_option = click.option(
    "-o", "--output", type=FILE, required=True, help="Scenario to write. A name ending in .gz is compressed."
)
seed_option = click.option(
    "--seed", default=1, show_default=True, help="The same seed gives the same output."
)


@contextmanager
def show_progress() -> Iterator[Callable[[str], None]]:
    """Yield a function that sets the stage shown on a terminal.

    The garbage collector is paused meanwhile: these commands build millions of objects and no cycles.
    """
    console = Console(stderr=True)
    columns = SpinnerColumn(), TextColumn("{task.description}", markup=False), TimeElapsedColumn()
    gc.disable()
    try:
        with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as progress:
            task = progress.add_task("", total=None)
            yield lambda stage: progress.update(task, description=stage)
    finally:
        gc.enable()


def check_distinct_paths(*paths: Path | None) -> None:
    resolved_paths = [path.resolve() for path in paths if path is not None]
    for index, path in enumerate(resolved_paths):
        if path in resolved_paths[:index]:
            raise click.UsageError(f"{path} is given twice, so one file would overwrite the other.")


def describe_scenario(path: Path, documents: list[Document]) -> str:
    return (
        f"{path}: {len(documents):,} operators, "
        f"{sum(len(document.cells) for document in documents):,} cells, "
        f"{sum(len(document.rules) for document in documents):,} rules, "
        f"{sum(len(document.constraints) for document in documents):,} constraints, "
        f"at most {max(len(list_neighbours(document)) for document in documents):,} neighbours"
    )


@click.command(
    "generate",
    epilog=f"Planted kinds: {', '.join(generate.SCENARIO_KINDS)}.\n\n"
    f"Region kinds: {', '.join(region_kinds.REGION_KINDS)}.",
)
@click.argument(
    "kind", metavar="KIND", type=click.Choice([*generate.SCENARIO_KINDS, *region_kinds.REGION_KINDS])
)
@add_output_option
@click.option(
    "-n",
    "--operators",
    "operator_count",
    type=click.IntRange(generate.MIN_OPERATOR_COUNT, generate.MAX_OPERATOR_COUNT),
    default=20_000,
    show_default=True,
    help="Number of operators.",
)
@seed_option
@click.option("--alone", "is_alone", is_flag=True, help="Write only the regions, without a rural network.")
@click.option(
    "--regions",
    "region_count",
    type=click.IntRange(1, 1000),
    help="Number of regions, or of a country's full towns.  [default: 1 per 2,000 operators, or 1]",
)
@click.option(
    "--current", "has_current", is_flag=True, help="Write a solution as the cells' current channels."
)
@click.option(
    "--contradiction",
    type=click.Choice(list(contradictions.CONTRADICTION_KINDS)),
    help="Make the scenario unsatisfiable. With --changes, the stream adds and retracts it instead.",
)
@click.option(
    "--span",
    type=click.IntRange(region_kinds.CHAIN_SPANS[0], region_kinds.CHAIN_SPANS[-1]),
    help="Operators in the contradiction or chain, or cells in the overfull set.  "
    f"[default: {contradictions.DEFAULT_SPAN}; "
    f"{', '.join(f'{family} {span}' for family, span in region_kinds.DEFAULT_SPANS.items())}]",
)
@click.option(
    "--hold",
    "hold_s",
    type=POSITIVE_FLOAT,
    help=f"Seconds until the contradiction is retracted.  [default: {contradictions.DEFAULT_HOLD_S:g}]",
)
@click.option("--changes", "changes_path", type=FILE, help="Change stream to write.")
@click.option("--change-kind", type=click.Choice(changes.CHANGE_KINDS), help="[default: additions]")
@click.option("--change-count", type=click.IntRange(1, 10**7), help="[default: 1000; 300 for a burst]")
@click.option(
    "--change-rate", type=POSITIVE_FLOAT, help="Changes a second.  [default: 10; a burst takes 1 s]"
)
@click.option("--solution", "solution_path", type=FILE, help="Write a solution as a result file.")
@click.option("--cache-dir", "cache_directory", type=DIRECTORY, help="Keep grown towns here, and reuse them.")
@click.option("--processes", "process_count", type=click.IntRange(1), default=1, help="For growing towns.")
def generate_command(
    kind: str,
    output: Path,
    operator_count: int,
    seed: int,
    is_alone: bool,
    region_count: int | None,
    has_current: bool,
    contradiction: str | None,
    span: int | None,
    hold_s: float | None,
    changes_path: Path | None,
    change_kind: str | None,
    change_count: int | None,
    change_rate: float | None,
    solution_path: Path | None,
    cache_directory: Path | None,
    process_count: int,
) -> None:
    """Generate a scenario, and optionally a change stream for it."""
    if (change_kind or change_count or change_rate) and (contradiction or not changes_path):
        raise click.UsageError(
            "--change-kind, --change-count and --change-rate need --changes, without --contradiction."
        )
    is_region = kind in region_kinds.REGION_KINDS
    if is_region and (contradiction or change_kind or change_count):
        raise click.UsageError(f"--contradiction, --change-kind and --change-count do not apply to {kind}.")
    if (is_alone or region_count) and not is_region:
        raise click.UsageError(f"--alone and --regions do not apply to {kind}.")
    if has_current and kind.startswith(("onair-", "withdrawal-")):
        raise click.UsageError(f"--current does not apply to {kind}, which has its own current channels.")
    if span and not (contradiction or is_region):
        raise click.UsageError("--span needs --contradiction.")
    if hold_s and not (contradiction and changes_path):
        raise click.UsageError("--hold needs --contradiction and --changes.")
    if solution_path and (contradiction or region_kinds.is_contradictory(kind)) and not changes_path:
        raise click.UsageError("--solution cannot be written for an unsatisfiable scenario.")
    check_distinct_paths(output, changes_path, solution_path)
    with show_progress() as set_stage:
        set_stage(f"Generating {operator_count:,} operators")
        if is_region:
            workload, stream = region_kinds.generate_embedding(
                kind,
                None if is_alone else operator_count,
                seed,
                region_count,
                span,
                change_rate,
                GrowthCache(cache_directory, process_count),
            )
        else:
            workload, stream = generate.generate_workload(kind, operator_count, seed), []
        documents, span = workload.documents, span or contradictions.DEFAULT_SPAN
        set_stage("Generating changes")
        if stream:
            documents = documents if changes_path else changes.apply_changes(documents, stream)
        elif contradiction and changes_path:
            hold_s = hold_s or contradictions.DEFAULT_HOLD_S
            stream = contradictions.generate_contradiction_changes(
                workload, contradiction, seed, span, hold_s
            )
        elif contradiction:
            documents = contradictions.add_contradiction(workload, contradiction, seed, span)
        elif changes_path:
            stream = changes.generate_changes(
                workload, change_kind or "additions", seed, change_count, change_rate
            )
        if has_current:
            documents = set_current_channels(documents, workload.solution)
        set_stage(f"Writing {output}")
        files.write_scenario(output, documents)
        if changes_path:
            files.write_changes(changes_path, stream)
        if solution_path:
            results = (Result(name, 1, 1, "solved", channels) for name, channels in workload.solution.items())
            files.write_results(solution_path, results)
    click.echo(describe_scenario(output, documents))
    if changes_path:
        click.echo(f"{changes_path}: {len(stream):,} changes in {stream[-1].at_s if stream else 0:.1f} s")


@click.command("import")
@click.argument("format_name", type=click.Choice(importers.FORMATS, case_sensitive=False))
@click.argument("path", type=click.Path(exists=True, path_type=Path))
@add_output_option
@seed_option
@click.option(
    "--colours",
    "--colors",
    "colour_count",
    type=click.IntRange(1, limits.MAX_CHANNEL_COUNT),
    help="Number of channels. Required for dimacs and geom.",
)
@click.option(
    "--interference",
    "interference_path",
    type=FILE,
    help="For fcc.  [default: Interference_Paired.csv beside PATH]",
)
@click.option(
    "--max-cells",
    "max_cell_count",
    type=click.IntRange(1, limits.MAX_CELL_COUNT),
    default=MAX_CELL_COUNT,
    show_default=True,
    help="The most cells that one operator gets.",
)
def import_command(
    format_name: str,
    path: Path,
    output: Path,
    seed: int,
    colour_count: int | None,
    interference_path: Path | None,
    max_cell_count: int,
) -> None:
    """Convert a public benchmark instance to a scenario.

    PATH is a directory for celar and rlfap, and a file for the other formats.
    """
    check_distinct_paths(path, interference_path, output)
    with show_progress() as set_stage:
        set_stage(f"Importing {path}")
        documents = importers.import_scenario(
            format_name, path, seed, colour_count, interference_path, max_cell_count
        )
        set_stage(f"Writing {output}")
        files.write_scenario(output, documents)
    click.echo(describe_scenario(output, documents))


@click.command("verify")
@click.argument("scenario_path", metavar="SCENARIO", type=FILE)
@click.argument("result_path", metavar="RESULT", type=FILE)
@click.option("--changes", "changes_path", type=FILE, help="The change stream that was applied.")
@click.option(
    "--timeout",
    "timeout_s",
    type=POSITIVE_FLOAT,
    default=DEFAULT_TIMEOUT_S,
    show_default=True,
    help="Seconds for the central search that confirms an unsatisfiable result.",
)
@click.option(
    "--allow-earlier-revisions",
    is_flag=True,
    help="Accept an epoch that covers only part of the change stream.",
)
@click.option("--json", "is_json", is_flag=True, help="Print the outcome and every violation as JSON.")
def verify_command(
    scenario_path: Path,
    result_path: Path,
    changes_path: Path | None,
    timeout_s: float,
    allow_earlier_revisions: bool,
    is_json: bool,
) -> None:
    """Check a result against its scenario.

    Exits with 0 if the result is correct, 1 if it is wrong, and 4 if the check of an unsatisfiable result
    timed out.
    """
    with show_progress() as set_stage:
        documents, plain_documents = [], []
        for index, (document, data) in enumerate(files.iterate_scenario(scenario_path)):
            if index % PROGRESS_DOCUMENT_INTERVAL == 0:
                set_stage(f"Reading {scenario_path}: {index:,} operators")
            plain_documents.append(data)
            if changes_path:
                documents.append(document)
        set_stage(f"Reading {result_path}")
        stream = files.read_changes(changes_path, documents) if changes_path else []
        results = files.read_results(result_path)
        is_refutation = any(result.status == "unsatisfiable" or result.held for result in results)
        set_stage(f"Searching centrally, for at most {timeout_s:g} s" if is_refutation else "Checking")
        verification = verify_results(
            plain_documents,
            msgspec.to_builtins(results),
            msgspec.to_builtins(stream),
            timeout_s,
            allow_earlier_revisions,
        )
    if is_json:
        click.echo(msgspec.json.encode(verification._asdict()).decode())
    else:
        click.echo(describe_verification(verification, timeout_s))
    exit_codes = {"accepted": ExitCode.DONE, "rejected": ExitCode.FAILURE, "undecided": ExitCode.UNDECIDED}
    click.get_current_context().exit(exit_codes[verification.outcome])


def describe_verification(verification: Verification, timeout_s: float) -> str:
    if verification.outcome == "undecided":
        return f"Undecided: the central solver reached no verdict in {timeout_s:g} s."
    if verification.outcome == "accepted":
        return (
            f"Accepted: epoch {verification.epoch} is {verification.verdict} "
            f"({verification.operator_count:,} operators, {verification.cell_count:,} cells, "
            f"{verification.relation_count:,} rules and binding constraints)."
        )
    violation_count = len(verification.violations)
    lines = [f"Rejected: {violation_count:,} violation{'s' if violation_count > 1 else ''}."]
    lines += verification.violations[:MAX_PRINTED_VIOLATION_COUNT]
    if violation_count > MAX_PRINTED_VIOLATION_COUNT:
        lines.append(f"... and {violation_count - MAX_PRINTED_VIOLATION_COUNT:,} more (--json lists all)")
    return "\n  ".join(lines)
