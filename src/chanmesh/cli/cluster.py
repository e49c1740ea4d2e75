"""`chanmesh cluster`: a test cluster that keeps running, on this machine or on a list of hosts."""

import asyncio
import contextlib
import shlex
import shutil
from pathlib import Path
from typing import Any, Literal

import click
import msgspec
from rich.console import Console
from rich.table import Table

from chanmesh.cli.parameters import DIRECTORY, EXISTING_FILE, add_json_option
from chanmesh.cli.run import (
    add_cluster_options,
    add_timeout_option,
    add_workload_options,
    check_output_paths,
    finish_workload,
    run_with_timeout,
)
from chanmesh.errors import ExitCode, InputError
from chanmesh.model.result import Result
from chanmesh.testing.launcher.driver import ClusterDriver, SolveOutcome
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.machine import Machine
from chanmesh.testing.launcher.manifests import ACCESS_FILE, BUNDLE_FILE, Access, read_manifest
from chanmesh.testing.launcher.progress import ProgressCallback, display_progress
from chanmesh.testing.launcher.provisioning import prepare_bundles, read_hosts
from chanmesh.testing.launcher.report import Report, get_verdict, run_workload
from chanmesh.testing.workloads.files import read_changes, read_scenario

STATUS_TIMEOUT_S = 5.0

add_directory_option = click.option(
    "--data-dir",
    "directory",
    type=DIRECTORY,
    default=Path("chanmesh-cluster"),
    envvar="CHANMESH_CLUSTER_DIR",
    show_default=True,
    show_envvar=True,
    help="The cluster's directory.",
)


@click.group("cluster")
def cluster_command() -> None:
    """Keep a test cluster running, on this machine or on a list of hosts."""


@cluster_command.command("up")
@click.argument("scenario_path", metavar="[SCENARIO]", type=EXISTING_FILE, required=False)
@add_directory_option
@add_timeout_option
@add_cluster_options
def up_command(
    scenario_path: Path | None, directory: Path, timeout_s: float | None, options: ClusterOptions
) -> None:
    """Start a local cluster for SCENARIO in the background, and wait for every operator's first verdict.

    Without SCENARIO, start the processes that are not running: of a stopped cluster, or of a bundle from
    `cluster prepare`.
    """
    if scenario_path is None:
        if options != ClusterOptions():
            raise InputError("a cluster's options are set when it is created; pass SCENARIO or omit them")
        machine = Machine(directory, is_detached=True)
        run_with_timeout(machine.start, timeout_s)
        click.echo(f"{len(machine.processes)} processes are running.")
        return
    if (directory / BUNDLE_FILE).exists():
        raise InputError(
            f"{directory} already holds a cluster; resume it with `chanmesh cluster up` without SCENARIO, "
            "or remove it with `chanmesh cluster down --delete`"
        )
    documents = read_scenario(scenario_path)

    async def start_cluster(on_progress: ProgressCallback) -> SolveOutcome:
        async with LocalCluster(documents, directory, options, on_progress, is_detached=True) as cluster:
            return await cluster.supervise(cluster.driver.run_first_night())

    outcome = run_with_timeout(start_cluster, timeout_s)
    click.echo(f"The cluster in {directory} is running. Stop it with `chanmesh cluster down`.")
    _finish_solve(outcome)


@cluster_command.command("down")
@add_directory_option
@click.option("--delete", "is_deleting", is_flag=True, help="Also delete the directory, with every store.")
def down_command(directory: Path, is_deleting: bool) -> None:
    """Stop this machine's processes of the cluster."""
    machine = Machine(directory)
    running_count = sum(map(machine.is_running, machine.processes))
    asyncio.run(machine.stop())
    if is_deleting:
        shutil.rmtree(directory)
    click.echo(f"Stopped {running_count} processes and {'deleted' if is_deleting else 'kept'} {directory}.")


@cluster_command.command("status")
@add_directory_option
@add_json_option
def status_command(directory: Path, is_json: bool) -> None:
    """Show this machine's processes and the latest epoch. Exit with code 1 if a process is not running."""
    machine = Machine(directory)
    usages = machine.measure_usage()
    status: dict[str, Any] = {"epoch": None, "verdict": None, "online_count": None, "leader": None}
    if usages and (directory / ACCESS_FILE).exists():
        status |= asyncio.run(_read_leader_status(read_manifest(directory / ACCESS_FILE, Access)))
    status["processes"] = [
        {
            "name": name,
            "pid": running.pid if (running := machine.table.find_process(name)) else None,
            "api_address": process.api_address,
            "operator_count": len(process.operators),
            "cpu_s": round(usages[name].cpu_s, 2) if name in usages else None,
            "peak_rss_mib": round(usages[name].peak_rss_mib, 1) if name in usages else None,
        }
        for name, process in machine.processes.items()
    ]
    if is_json:
        click.echo(msgspec.json.encode(status))
    else:
        table = Table("Process", "PID", "API", "Operators", "CPU s", "Peak MiB", box=None)
        for row in status["processes"]:
            table.add_row(*("-" if value is None else str(value) for value in row.values()))
        Console(markup=False).print(table)
        click.echo(f"{len(usages)} of {len(machine.processes)} processes are running.")
        if status["leader"] is not None:
            click.echo(
                "Epoch {epoch}: {verdict}. {online_count} agents online; {leader} leads.".format(**status)
            )
    if len(usages) < len(machine.processes):
        raise click.exceptions.Exit(ExitCode.FAILURE)


@cluster_command.command("solve")
@click.option(
    "--cold/--nightly", "is_cold", help="Start from no values, or keep what is valid (the default)."
)
@add_directory_option
@add_timeout_option
def solve_command(is_cold: bool, directory: Path, timeout_s: float | None) -> None:
    """Request a solve of the whole network, and wait until every agent reports its epoch."""
    access = read_manifest(directory / ACCESS_FILE, Access)
    kind: Literal["cold", "nightly"] = "cold" if is_cold else "nightly"

    async def solve_network(on_progress: ProgressCallback) -> SolveOutcome:
        async with ClusterDriver(access, on_progress) as driver:
            await driver.wait_until_ready()
            return await driver.solve(kind)

    _finish_solve(run_with_timeout(solve_network, timeout_s))


@cluster_command.command("env")
@click.argument("operator", required=False)
@add_directory_option
def env_command(operator: str | None, directory: Path) -> None:
    """Print the setting that points the operator's commands at OPERATOR, or else the cooperative's.

    \b
    eval "$(chanmesh cluster env op17)"
    chanmesh get
    """
    machine = Machine(directory)
    if operator is not None:
        variable, path = "CHANMESH_DATA_DIR", machine.get_operator_directory(operator)
    elif coordinators := machine.list_names("coordinator"):
        variable, path = "CHANMESH_COOPERATIVE_DIR", machine.directory / coordinators[0]
    else:
        raise InputError(f"{directory} has no coordinator; name an operator")
    click.echo(f"export {variable}={shlex.quote(str(path))}")


@cluster_command.command("prepare")
@click.argument("scenario_path", metavar="SCENARIO", type=EXISTING_FILE)
@click.option(
    "--hosts", "hosts_path", type=EXISTING_FILE, required=True, help="One host name or IP per line."
)
@click.option(
    "--control-hosts",
    "control_hosts_path",
    type=EXISTING_FILE,
    help="Hosts for the coordinators and etcd. Default: the first of --hosts.",
)
@click.option(
    "--hubs",
    "hub_count",
    type=click.IntRange(0),
    default=0,
    help="This many of the largest operators get a process each, alone on the last host.",
)
@click.option("--first-port", type=click.IntRange(1, 65_535), default=7400, show_default=True)
@add_directory_option
@add_cluster_options
def prepare_command(
    scenario_path: Path,
    hosts_path: Path,
    control_hosts_path: Path | None,
    hub_count: int,
    first_port: int,
    directory: Path,
    options: ClusterOptions,
) -> None:
    """Write HOST.tar.gz for each host, with the documents and keys of that host's operators only.

    Unpack each on its host and run `chanmesh cluster up --data-dir bundle` there. Each process uses two
    ports, from --first-port up. The APIs have tokens and no TLS, so use a private network.
    """
    hosts, documents = read_hosts(hosts_path), read_scenario(scenario_path)
    control_hosts = read_hosts(control_hosts_path) if control_hosts_path else []
    with display_progress() as on_progress:
        access = prepare_bundles(
            documents, hosts, options, first_port, directory, on_progress, control_hosts, hub_count
        )
    host_count = len({process.host for process in access.processes})
    click.echo(f"Wrote {host_count} bundles with {len(access.processes)} processes to {directory}.")


@cluster_command.command("drive")
@add_workload_options
@add_directory_option
def drive_command(
    output_path: Path,
    changes_path: Path | None,
    report_path: Path | None,
    timeout_s: float | None,
    directory: Path,
) -> None:
    """Do what `chanmesh run` does, with a cold solve in place of the first night, on the running cluster."""
    check_output_paths([output_path, report_path], [changes_path, directory / ACCESS_FILE])
    access = read_manifest(directory / ACCESS_FILE, Access)
    changes = read_changes(changes_path) if changes_path else []
    for change in changes:
        if change.operator not in access.operator_tokens:
            raise InputError(f"{changes_path}: operator: {change.operator!r} is not in the cluster")

    async def drive_cluster(on_progress: ProgressCallback) -> tuple[list[Result], Report]:
        async with ClusterDriver(access, on_progress) as driver:
            await driver.wait_until_ready()
            return await run_workload(driver, changes)

    finish_workload(*run_with_timeout(drive_cluster, timeout_s, changes), output_path, report_path)


async def _read_leader_status(access: Access) -> dict[str, Any]:
    with contextlib.suppress(TimeoutError):
        async with ClusterDriver(access) as driver, asyncio.timeout(STATUS_TIMEOUT_S):
            status = await driver.get_leader_status()
            return {
                "epoch": status.epoch,
                "verdict": status.verdict,
                "online_count": status.online_count,
                "leader": await driver.find_leader(),
            }
    return {}


def _finish_solve(outcome: SolveOutcome) -> None:
    verdict, exit_code = get_verdict(outcome.results)
    epoch = max(result.epoch for result in outcome.results)
    click.echo(
        f"Epoch {epoch} is {verdict} at {len(outcome.results)} operators after {outcome.duration_s:.2f} s."
    )
    raise click.exceptions.Exit(exit_code)
