"""`chanmesh simulate`: measure a scenario in simulated time, or check the promises on random seeds."""

import dataclasses
import json
import os
from pathlib import Path
from typing import Any

import click
import msgspec
from rich.console import Console

from chanmesh.checkers.verify import verify_results
from chanmesh.cli.parameters import EXISTING_FILE, NumberRange
from chanmesh.cli.settings import SEARCH_PRESETS
from chanmesh.core.options import AgentOptions
from chanmesh.errors import ChanmeshError, ExitCode, InputError, UndecidedError
from chanmesh.model.diagnostics import suggest_name
from chanmesh.net.conditions import NetworkConditions
from chanmesh.search.options import SearchOptions
from chanmesh.testing.simulator.cluster import Timing
from chanmesh.testing.simulator.network import REFERENCE_WAN
from chanmesh.testing.simulator.scenario import ScenarioOptions, ScenarioRun, simulate_scenario
from chanmesh.testing.workloads.files import read_changes, read_scenario, write_results

_OUTPUT_FILE = click.Path(dir_okay=False, writable=True, path_type=Path)
_POSITIVE = NumberRange(0, 1e9, min_open=True)

_FAULT_MODES = ("faults", "losses", "held", "liveness")
_SEED_MODES = (*_FAULT_MODES, "radios", "withdrawals", "observation", "forms")


@click.command(context_settings={"show_default": True})
@click.argument("scenario", type=EXISTING_FILE, required=False)
@click.option("--changes", type=EXISTING_FILE, help="Change stream to apply after the first night.")
@click.option("--output", type=_OUTPUT_FILE, help="Write every agent's result here.")
@click.option("--report", type=_OUTPUT_FILE, help="Write the JSON report here too.")
@click.option("--seed", default=0, help="Seed of the network's delays and the agents' random numbers.")
@click.option("--nightly", is_flag=True, help="End with a nightly run.")
@click.option("--timeout", "timeout_s", type=_POSITIVE, default=600.0, help="In simulated seconds.")
@click.option("--cpu-limit", "cpu_limit_s", type=_POSITIVE, help="In real CPU seconds.")
@click.option("--rtt-ms", default=float(REFERENCE_WAN.rtt_ms))
@click.option("--jitter-ms", default=float(REFERENCE_WAN.jitter_ms))
@click.option("--loss-percent", default=float(REFERENCE_WAN.loss_percent))
@click.option("--reorder-percent", default=float(REFERENCE_WAN.reorder_percent))
@click.option(
    "--first-contact-rtts",
    type=NumberRange(0, 100),
    default=1.0,
    help="Round trips before the first message to a non-neighbour: 1 for the lookup, 3 with a handshake.",
)
@click.option(
    "--step-ms",
    type=click.IntRange(1, 1000),
    default=1,
    help="Least time between an agent's steps. A larger value batches more and simulates faster.",
)
@click.option("--charge-cpu", is_flag=True, help="Add agents' CPU time to simulated time. Not reproducible.")
@click.option("--search", type=click.Choice(list(SEARCH_PRESETS)), default="default")
@click.option("--search-option", multiple=True, metavar="NAME=VALUE", help="Override one search option.")
@click.option("--seeds", metavar="FIRST..LAST", help="Check the promises on random instances instead.")
@click.option("--faults", is_flag=True, help="With --seeds: inject crashes, partitions and lost disks.")
@click.option("--losses", is_flag=True, help="With --seeds: lose disks and the registry beside outages.")
@click.option("--held", is_flag=True, help="With --seeds: go on editing the documents that are refuted.")
@click.option("--liveness", is_flag=True, help="With --seeds: keep faults, and time unrelated changes.")
@click.option("--radios", is_flag=True, help="With --seeds: retune radios, and check what is on the air.")
@click.option("--withdrawals", is_flag=True, help="With --seeds: announce band plans, with deadlines.")
@click.option("--observation", is_flag=True, help="With --seeds: enter the observation mode, and cut over.")
@click.option("--forms", is_flag=True, help="With --seeds: also draw max_separation, ranges and receivers.")
@click.option(
    "--sweep", is_flag=True, help="With --seeds: run every sequence of up to three losses for each."
)
@click.option("--script", help="Check the promises on one script that --sweep has printed.")
@click.option("--processes", type=click.IntRange(1), help="With --seeds.  [default: all cores]")
@click.option("--trace", is_flag=True, help="With --seeds or --script: print every event and message.")
def simulate_command(
    scenario: Path | None,
    seeds: str | None,
    script: str | None,
    search: str,
    search_option: tuple[str, ...],
    **flags: Any,
) -> None:
    """Run the production agents and leader in a deterministic simulator.

    With SCENARIO, solve it under the reference WAN, verify a solution and report simulated times.
    With --seeds or --script, run small instances and check every promise.
    """
    base = SEARCH_PRESETS[search]
    options = AgentOptions(search=parse_search_options(base, search_option))
    if [scenario, seeds, script].count(None) != 2:
        raise click.UsageError("expected either SCENARIO or --seeds, or else --script")
    if scenario is not None:
        _reject_flags({*_SEED_MODES, "sweep", "processes", "trace"}, "SCENARIO")
        _run_scenario(scenario, options, flags)
    elif script is not None:
        _reject_flags(flags.keys() - {"trace"}, "--script")
        _run_script(script, options, flags["trace"])
    elif seeds is not None and flags["sweep"]:
        _reject_flags(flags.keys() - {"sweep", "processes", "report"}, "--sweep")
        _run_sweep(parse_seed_range(seeds), options, flags)
    elif seeds is not None:
        _reject_flags(flags.keys() - {*_SEED_MODES, "processes", "trace", "report"}, "--seeds")
        if flags["liveness"]:
            _reject_flags(set(_SEED_MODES) - {"liveness"}, "--liveness")
        if flags["radios"] and not (flags["losses"] or flags["held"]):
            _reject_flags({"forms"}, "--radios alone")
        if flags["withdrawals"]:
            _reject_flags({"observation"}, "--withdrawals")
        _run_seeds(parse_seed_range(seeds), options, flags)


def _replace_option(options: Any, name: str, text: str) -> Any:
    """Return the dataclass `options` with the field at the dotted path `name` parsed from `text`."""
    fields = {field.name: field.type for field in dataclasses.fields(options)}
    group, _, rest = name.partition(".")
    if rest and dataclasses.is_dataclass(fields.get(group)):
        return dataclasses.replace(options, **{group: _replace_option(getattr(options, group), rest, text)})
    if name not in fields:
        raise InputError(f"--search-option: unknown option {name!r}{suggest_name(name, fields)}")
    try:
        return dataclasses.replace(options, **{name: msgspec.convert(text, fields[name], strict=False)})
    except msgspec.ValidationError as error:
        raise InputError(f"--search-option: {name} is {text!r}: {error}") from error


def parse_search_options(base: SearchOptions, assignments: tuple[str, ...]) -> SearchOptions:
    for assignment in assignments:
        name, _, text = assignment.partition("=")
        base = _replace_option(base, name.replace("-", "_"), text)
    return base


def parse_seed_range(text: str) -> range:
    first, separator, last = text.partition("..")
    last = last if separator else first
    if not (first.isdecimal() and last.isdecimal() and int(first) <= int(last)):
        raise InputError(f"--seeds is {text!r}, expected one seed or FIRST..LAST, such as 1..1000")
    return range(int(first), int(last) + 1)


def _reject_flags(names: set[str], mode: str) -> None:
    context = click.get_current_context()
    for parameter in context.command.params:
        name = parameter.name or ""
        if name in names and context.get_parameter_source(name) is not click.core.ParameterSource.DEFAULT:
            raise click.UsageError(f"{parameter.opts[0]} does not apply with {mode}")


def _run_scenario(path: Path, agent_options: AgentOptions, flags: dict[str, Any]) -> None:
    options = ScenarioOptions(
        seed=flags["seed"],
        conditions=NetworkConditions(
            flags["rtt_ms"], flags["jitter_ms"], flags["loss_percent"], flags["reorder_percent"]
        ),
        agent_options=agent_options,
        timing=Timing(step_s=(flags["step_ms"] - 0.1) / 1000, charges_cpu=flags["charge_cpu"]),
        first_contact_rtt_count=flags["first_contact_rtts"],
        timeout_s=flags["timeout_s"],
        cpu_limit_s=flags["cpu_limit_s"],
    )
    documents = read_scenario(path)
    changes = read_changes(flags["changes"], documents) if flags["changes"] else []
    with Console(stderr=True).status("starting") as display:

        def show_progress(run: ScenarioRun) -> None:
            display.update(f"{run.phase}: {run.scheduler.now:.1f} simulated seconds")

        outcome = simulate_scenario(documents, changes, options, flags["nightly"], show_progress)
    _print_report(outcome.report, flags["report"])
    status = outcome.report["status"]
    if status == "undecided":
        raise UndecidedError(f"no epoch after {outcome.report['simulated_s']} simulated seconds")
    if flags["output"]:
        write_results(flags["output"], outcome.results)
    if status == "unsatisfiable":
        raise click.exceptions.Exit(ExitCode.UNSATISFIABLE)
    verification = verify_results(*map(msgspec.to_builtins, (documents, outcome.results, changes)))
    if verification.violations:
        raise ChanmeshError("the result is invalid: " + "; ".join(verification.violations[:5]))
    if status == "incomplete":
        raise click.exceptions.Exit(ExitCode.INCOMPLETE)


def _run_seeds(seeds: range, agent_options: AgentOptions, flags: dict[str, Any]) -> None:
    from chanmesh.testing.simulator.seeds import run_seeds

    process_count = 1 if flags["trace"] else flags["processes"] or os.cpu_count() or 1
    trace = click.echo if flags["trace"] else None
    with Console(stderr=True).status("starting") as display:
        summary = run_seeds(
            seeds,
            any(flags[name] for name in _FAULT_MODES),
            agent_options,
            process_count,
            trace,
            lambda count: display.update(f"{count} of {len(seeds)} seeds"),
            flags["liveness"],
            flags["losses"],
            flags["radios"],
            flags["held"],
            flags["withdrawals"],
            flags["observation"],
            flags["forms"],
        )
    _print_report(summary.build_report(), flags["report"])
    if summary.failures:
        seed, message = next(iter(summary.failures.items()))
        mode = "".join(f" --{name}" for name in _SEED_MODES if flags[name])
        command = f"chanmesh simulate --seeds {seed}{mode} --trace"
        raise ChanmeshError(f"{len(summary.failures)} seeds failed. `{command}` reproduces this: {message}")


def _run_sweep(seeds: range, agent_options: AgentOptions, flags: dict[str, Any]) -> None:
    from chanmesh.testing.simulator.sweep.cases import iterate_cases
    from chanmesh.testing.simulator.sweep.driver import run_sweep

    cases, process_count = list(iterate_cases(seeds)), flags["processes"] or os.cpu_count() or 1
    with Console(stderr=True).status("starting") as display:
        summary = run_sweep(
            cases,
            agent_options,
            process_count,
            lambda count: display.update(f"{count} of {len(cases)} scripts"),
        )
    _print_report(summary.build_report(), flags["report"])
    if summary.failures:
        script, message = next(iter(summary.failures.items()))
        command = f"chanmesh simulate --script '{script}' --trace"
        failure_count = summary.failure_counts.total()
        raise ChanmeshError(f"{failure_count} scripts failed. `{command}` reproduces this: {message}")


def _run_script(text: str, agent_options: AgentOptions, has_trace: bool) -> None:
    from chanmesh.testing.simulator.sweep.driver import run_script
    from chanmesh.testing.simulator.sweep.scripts import parse_script

    violations = run_script(parse_script(text), agent_options, click.echo if has_trace else None).violations
    click.echo(json.dumps({"violations": violations}, indent=2))
    if violations:
        raise ChanmeshError(f"the script failed: {violations[0]}")


def _print_report(report: dict[str, Any], path: Path | None) -> None:
    text = json.dumps(report, indent=2)
    click.echo(text)
    if path is not None:
        try:
            path.write_text(text + "\n")
        except OSError as error:
            raise InputError(f"{path}: cannot write: {error.strerror}") from error
