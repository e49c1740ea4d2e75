"""`status`, `explain` and `page`: why the assignment is what it is."""

import contextlib
import html
import tempfile
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from urllib.parse import urlencode

import click

from chanmesh.cli.operator import output, radio_output
from chanmesh.cli.operator.availability import print_availability
from chanmesh.cli.operator.connection import Endpoint, pass_client, pass_endpoint
from chanmesh.cli.operator.verdicts import print_involved_entries
from chanmesh.cli.parameters import add_json_option
from chanmesh.client import AgentClient
from chanmesh.errors import EpochUnavailableError, ExitCode, InputError, UndecidedError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.explanation import Explanation
from chanmesh.model.glossary import AGENT_STATES, FROZEN_REMEDY, OTHER_KEY_ADVICE
from chanmesh.model.notation import describe_relation
from chanmesh.model.result import AgentStatus, Result

MAX_SHOWN_CONTRADICTION_COUNT = 10


def _describe_second_copy(status: AgentStatus) -> str:
    advice = "" if status.has_mirror else "; run `chanmesh backup`, or start the agent with --mirror-dir"
    if (copy := status.second_copy) is None:
        return f"none, so a lost disk loses your private entries{advice}"
    written_at = time.strftime("%Y-%m-%d %H:%M", time.localtime(copy.time))
    text = f"revision {copy.revision} in the {copy.kind} {copy.path}, written {written_at}"
    if copy.is_same_disk:
        text += "; it is on the same disk as the store"
    if count := status.uncopied_revision_count:
        text += f"; it lacks {output.format_count(count, 'later revision')}{advice}"
    return text


def _describe_status(
    status: AgentStatus, result: Result | None, explanation: Explanation | None
) -> Iterator[tuple[str, str]]:
    yield "Operator", status.operator
    yield "State", f"{status.state} ({AGENT_STATES[status.state]})"
    connectivity = status.connectivity
    if connectivity is not None and connectivity.coordinator != "connected":
        yield "Coordinator", f"{connectivity.coordinator}: {connectivity.reason}"
    verdict = "later epochs are unknown" if result is None else result.status
    yield "Epoch", f"{status.epoch if result is None else result.epoch} ({verdict})"
    is_partial = output.is_partial(status.solved_revision, status.held)
    yield (
        "Revision",
        f"{status.saved_revision} saved, {status.solved_revision}{' partly' * is_partial} in force",
    )
    if status.held:
        yield "Held", f"{output.describe_held(status.held)} (`chanmesh revert` withdraws them)"
    counts = Counter(status.neighbours.values())
    offline = sorted(name for name, state in status.neighbours.items() if state not in ("online", "unknown"))
    unknown = f", {counts['unknown']} unknown" if counts["unknown"] else ""
    suffix = f", offline, without channels or not a member: {output.format_names(offline)}" if offline else ""
    yield "Neighbours", f"{counts['online']} online{unknown}{suffix}"
    if connectivity is not None and connectivity.relayed:
        yield "Relayed", output.format_names(sorted(connectivity.relayed))
    if connectivity is not None and connectivity.unreachable:
        reasons = [f"{name} ({reason})" for name, reason in sorted(connectivity.unreachable.items())]
        yield "Unreachable", output.format_names(reasons)
    if status.waiting_for:
        yield "Waiting for", output.format_waiting_for(status.waiting_for)
    if status.lost_revisions:
        yield "Lost", "revisions {} to {}".format(*status.lost_revisions)
    if status.needs_replacement:
        yield "Remedy", f"{FROZEN_REMEDY}; `chanmesh get draft` prints what is known of it"
    elif status.is_frozen and status.waiting_for:
        yield "Remedy", "wait, or repeat `chanmesh apply` with --defer-offline and risk a conflict with them"
    elif status.is_frozen:
        yield "Frozen", "your earlier channels stay in force until a saved revision is solved"
    if status.has_other_recovery_key:
        yield "Recovery key", OTHER_KEY_ADVICE
    if status.mirror_error:
        yield "Mirror", f"saves are refused, because {status.mirror_error}"
    for text in status.copy_warnings:
        yield "Check disks", text
    if status.saved_revision and not status.needs_replacement:
        yield "Second copy", _describe_second_copy(status)
    for text in output.describe_unbound(status.unbound_causes):
        yield "Unbound", text
    for name, terms in status.earlier_terms.items():
        requirement = describe_relation(terms, status.band_plan)
        yield "Still binds", f"{name} on its accepted terms: {requirement} ({', '.join(terms.cells)})"
    if status.unverified and not status.needs_replacement:
        yield "Unverified", output.describe_unverified(status.unverified)
    if result is not None and (excluded := sorted(set(result.excluded).difference(status.unbound))):
        yield "Excluded", f"{output.format_names(excluded)} (part of an unsatisfiable change)"
    if status.is_observing:
        yield "Observation", "no cell is retuned or started before the cooperative's cut-over"
    if result is not None and result.conflicts:
        yield "Conflicts", f"{output.format_names(result.conflicts)} (run `chanmesh get conflicts`)"
    if result is not None and result.refuted_count:
        yield (
            "Left out",
            f"the unsatisfiable changes of {output.format_count(result.refuted_count, 'operator')}",
        )
    if explanation is not None and explanation.has_entries and status.state != "refuted":
        yield "Involved", "your entries take part in another operator's contradiction; run `chanmesh explain`"
    for sentence in status.pending_protections:
        yield "Not in force", sentence
    if status.what_ifs:
        authors = Counter(item.operator for item in status.what_ifs).most_common()
        yield "What-ifs", output.format_names([f"{count} from {operator}" for operator, count in authors])
    if status.band_plan is not None:
        yield "Band plan", f"{status.band_plan.describe_unit()}; {status.band_plan.describe_bands()}"
    for violation in status.band_plan_violations:
        yield "Outside plan", violation


@click.command("status")
@add_json_option
@pass_client
async def status_command(client: AgentClient, is_json: bool) -> ExitCode:
    """Show the agent's progress, what is on the air, and consent requests."""
    status, result, explanation = await client.get_status(), None, None
    if status.state not in ("connecting", "recovering", "revoked"):
        # An agent that took no part in recent epochs learns of them only by a read.
        with contextlib.suppress(UndecidedError, EpochUnavailableError):
            result = await client.get_assignment()
            explanation = await client.get_explanation() if result.refuted_count else None
        status = await client.get_status()
    radios = await radio_output.try_read_radios(client)
    if is_json:
        output.print_json(radio_output.add_radio_fields(status, radios))
        return ExitCode.DONE
    for label, text in _describe_status(status, result, explanation):
        output.print_line(f"{label:<13}{text}")
    radio_output.print_radio_status(radios, status.band_plan)
    if status.consent_requests:
        click.echo("\nThese constraints wait for your consent. Run `chanmesh accept` or `chanmesh decline`.")
        output.print_requests(status.consent_requests[: output.MAX_LISTED_NAME_COUNT], status.band_plan)
        if (count := len(status.consent_requests)) > output.MAX_LISTED_NAME_COUNT:
            click.echo(
                f"`chanmesh get requests` lists all {count}, and `chanmesh accept --all` previews them."
            )
    return ExitCode.DONE


def _print_explanation(explanation: Explanation, plan: BandPlan | None) -> None:
    click.echo(f"Epoch {explanation.epoch} leaves out an unsatisfiable change.")
    parts = explanation.contradictions or (explanation,)
    for number, each in enumerate(parts[:MAX_SHOWN_CONTRADICTION_COUNT], 1):
        if len(parts) > 1:
            owner = "your own" if each.is_own else "another operator's"
            click.echo(f"\nContradiction {number}, which refutes {owner} change")
        print_involved_entries(each, plan)
    if (hidden_count := len(parts) - MAX_SHOWN_CONTRADICTION_COUNT) > 0:
        others = output.format_count(hidden_count, "more contradiction")
        click.echo(f"\nYour entries take part in {others}. `chanmesh explain --json` has each.")
    if explanation.cells and explanation.neighbours:
        click.echo("`chanmesh explain --channels` shows what blocks each channel, and which are free.")


async def _list_refuted_cells(client: AgentClient) -> list[str]:
    """Return the saved cells that take part in a contradiction."""
    with contextlib.suppress(EpochUnavailableError):
        explanation, (_, document) = await client.get_explanation(), await client.get_document()
        if cells := [name for name in explanation.cells if name in document.cells]:
            return cells
    raise InputError("none of your cells is known to take part in a contradiction; name the cell to check")


async def _explain_channels(client: AgentClient, cells: Sequence[str], is_json: bool) -> None:
    answers = [await client.find_availability(cell) for cell in cells or await _list_refuted_cells(client)]
    if is_json:
        output.print_json(answers)
        return
    plan = await client.get_band_plan()
    for index, answer in enumerate(answers):
        click.echo("\n" * bool(index), nl=False)
        print_availability(answer, plan)


@click.command("explain")
@click.argument("cells", metavar="[CELL]...", nargs=-1)
@click.option(
    "--channels",
    "lists_channels",
    is_flag=True,
    help="List what blocks each channel of the CELLs, by default the refuted ones, and the free channels.",
)
@add_json_option
@pass_client
async def explain_command(
    client: AgentClient, cells: tuple[str, ...], lists_channels: bool, is_json: bool
) -> ExitCode:
    """Show your part in an unsatisfiable change, and the neighbours to call."""
    if lists_channels or cells:
        await _explain_channels(client, cells, is_json)
        return ExitCode.DONE
    explanation = await client.get_explanation()
    if is_json:
        output.print_json(explanation)
    else:
        _print_explanation(explanation, await client.get_band_plan())
    return ExitCode.DONE


@click.command("page")
@click.option("--open", "is_opening", is_flag=True, help="Also open the URL in the default browser.")
@pass_endpoint
def page_command(endpoint: Endpoint, is_opening: bool) -> None:
    """Print the URL of the agent's web page. It contains the token, so keep it private."""
    fragment = urlencode({"operator": endpoint.operator, "token": endpoint.token})
    url = f"{endpoint.url.rstrip('/')}/#{fragment}"
    click.echo(url)
    if is_opening:
        click.launch(_write_redirect_page(url).as_uri())


def _write_redirect_page(url: str) -> Path:
    """Return a private file that leads to `url`, since every local user can read a browser's arguments."""
    with tempfile.NamedTemporaryFile("w", prefix="chanmesh-page-", suffix=".html", delete=False) as file:
        file.write(f'<!doctype html><meta http-equiv="refresh" content="0;url={html.escape(url)}">\n')
    return Path(file.name)
