"""Saves or tries a change, reports it, and waits for its epoch."""

import asyncio
import contextlib
import functools
import sys
from collections.abc import Awaitable, Callable, Collection, Iterable
from dataclasses import dataclass
from typing import Any

import click
from click.core import ParameterSource
from msgspec.structs import asdict, replace

from chanmesh import limits
from chanmesh.cli.operator.connection import (
    STATUS_EXIT_CODES,
    add_timeout_option,
    add_wait_option,
    read_display_plan,
    read_unbound_causes,
    refresh_local_state,
    wait_for_revision,
)
from chanmesh.cli.operator.output import escape_controls, format_names, print_json, print_line
from chanmesh.cli.operator.radio_output import (
    print_cleared_result,
    print_edited_currents,
    read_matching_radios,
)
from chanmesh.cli.operator.verdicts import (
    WHAT_IF_EXIT_CODES,
    ContradictionError,
    check_distances,
    describe_contradiction,
    print_what_if,
)
from chanmesh.cli.parameters import Command, add_json_option
from chanmesh.client import POLL_TIMEOUT_S, AgentClient
from chanmesh.errors import (
    ChanmeshError,
    ConflictError,
    ExitCode,
    InputError,
    RevisionMismatchError,
    UndecidedError,
)
from chanmesh.model.band_plan import add_frequencies
from chanmesh.model.consent import ChangeKind, ConsentChange, ConsentChangeError, describe_recovery
from chanmesh.model.document import Document
from chanmesh.model.editing import Patch, create_patch, get_section
from chanmesh.model.glossary import FROZEN_REASON, MARKED_REASON, SECTION_NOUNS
from chanmesh.model.replies import WriteReply, describe_unconfirmed_lock
from chanmesh.model.restrictions import may_state_lock
from chanmesh.model.result import AgentStatus, Result

MAX_WRITE_ATTEMPT_COUNT = 8
VERDICT_TIMEOUT_S = 3.0
"""How long a command waits for a revision that may put an earlier withdrawal in force."""

_SAVED_KEY = "chanmesh.is_saved"
"""Set in click's context once the document has the change. Only then may the command exit with 4."""


@dataclass(frozen=True, slots=True)
class ChangeOptions:
    is_waiting: bool
    timeout_s: float
    is_dry_run: bool
    is_local: bool
    is_disclosing: bool
    is_forced: bool
    if_revision: int | None
    is_json: bool


def add_change_options(command: Command) -> Command:
    """Add the options of every writing command, passed to `command` as `options`."""

    @add_wait_option
    @add_timeout_option
    @click.option(
        "--dry-run",
        "is_dry_run",
        is_flag=True,
        help=f"Say within {POLL_TIMEOUT_S:g} s whether the change fits and what it retunes. Save nothing.",
    )
    @click.option("--local", "is_local", is_flag=True, help="With --dry-run, ask no neighbour.")
    @click.option(
        "--disclose",
        "is_disclosing",
        is_flag=True,
        help="With --dry-run, ask neighbours even if that shows them an unsaved constraint, consent or cell.",
    )
    @click.option(
        "--force",
        "--yes",
        "-y",
        "is_forced",
        is_flag=True,
        help="Save even if the document contradicts itself or changes consent.",
    )
    @click.option("--if-revision", type=click.IntRange(min=0), help="Fail unless this is the saved revision.")
    @add_json_option
    @functools.wraps(command)
    def run_command(*positional: Any, **arguments: Any) -> Any:
        timeout_source = click.get_current_context().get_parameter_source("timeout_s")
        if arguments["is_dry_run"] and timeout_source is ParameterSource.DEFAULT:
            arguments["timeout_s"] = POLL_TIMEOUT_S
        options = ChangeOptions(**{name: arguments.pop(name) for name in ChangeOptions.__dataclass_fields__})
        if (options.is_local or options.is_disclosing) and not options.is_dry_run:
            raise click.UsageError(
                f"{'--local' if options.is_local else '--disclose'} applies only to --dry-run"
            )
        try:
            return command(*positional, options=options, **arguments)
        except UndecidedError as error:
            if options.is_dry_run or click.get_current_context().meta.get(_SAVED_KEY):
                raise
            raise ChanmeshError(f"{error}; nothing was saved") from None

    return run_command


@dataclass(frozen=True, slots=True)
class _Change:
    revision: int
    """The saved revision, whose document is `old`."""
    old: Document
    new: Document
    patch: Patch
    is_replacement: bool
    kept_sections: tuple[str, ...]
    reverted_to: int | None
    defers_offline: bool

    def get_replaced_sections(self) -> dict[str, Any]:
        return {name: each for name, each in asdict(self.new).items() if name not in self.kept_sections}


def _find_removed_sharing(old: Document, new: Document) -> dict[str, list[str]]:
    """Return, for the cells in both documents, the operators that only `old` lists in `shared_with`."""
    return {
        name: sorted(removed)
        for name, cell in old.cells.items()
        if name in new.cells and (removed := set(cell.shared_with) - set(new.cells[name].shared_with))
    }


def _is_only_locking(change: _Change) -> bool:
    old, new = (
        {name: replace(cell, locked=None) for name, cell in each.cells.items()}
        for each in (change.old, change.new)
    )
    return change.patch.keys() == {"cells"} and old == new


def _print_change(change: _Change, consent_changes: Iterable[ConsentChange]) -> None:
    for section, entries in change.patch.items():
        names: dict[str, list[str]] = {"Add": [], "Change": [], "Remove": []}
        existing = get_section(change.old, section)
        for name, entry in entries.items():
            names["Remove" if entry is None else "Change" if name in existing else "Add"].append(name)
        for verb, group in names.items():
            if group:
                print_line(f"{verb} {SECTION_NOUNS[section]}{'s' * (len(group) > 1)}: {format_names(group)}")
    for name, neighbours in _find_removed_sharing(change.new, change.old).items():
        print_line(f"Add to shared_with of {name}: {format_names(neighbours)}")
    for name, neighbours in _find_removed_sharing(change.old, change.new).items():
        print_line(f"Remove from shared_with of {name}: {format_names(neighbours)}")
    for consent_change in consent_changes:
        print_line(f"This change {consent_change.message}.")


async def print_pending_protections(client: AgentClient) -> bool:
    """Say which saved locks and withdrawals of consent are not in force. Return whether there are any."""
    status = await client.get_status()
    for sentence in status.pending_protections:
        print_line(sentence, is_error=True)
    if status.pending_protections and status.state in ("refuted", "blocked", "cancelled"):
        remedy = "Correct it, or run `chanmesh revert` and repeat the decisions that you still need."
        print_line(f"Revision {status.saved_revision} is {status.state}. {remedy}", is_error=True)
    return bool(status.pending_protections)


async def wait_behind_revision(client: AgentClient, status: AgentStatus, revision: int) -> bool:
    """Return whether a save before `revision` is not in force. If so, first wait briefly for a verdict."""
    if is_behind := bool(status.held) or 0 < status.solved_revision < revision - 1:
        with contextlib.suppress(UndecidedError):
            await client.wait_for_assignment(revision=revision, timeout_s=VERDICT_TIMEOUT_S)
    return is_behind


async def _wait_for_released_consent(
    client: AgentClient, result: Result, excluded: Collection[str]
) -> Result:
    """If a save has made room for a constraint of `excluded`, its held acceptance binds in a later epoch."""
    with contextlib.suppress(TimeoutError, UndecidedError):
        async with asyncio.timeout(VERDICT_TIMEOUT_S):
            while set(result.unbound).intersection(excluded).difference(result.excluded):
                result = await client.wait_for_assignment(after=result.epoch, timeout_s=VERDICT_TIMEOUT_S)
    return result


async def _has_pending_withdrawal(client: AgentClient, change: _Change, revision: int) -> bool:
    """Return whether a withdrawal is not in force, after the verdict on `revision` if that can decide it."""
    status = await client.get_status()
    is_saved = change.revision < revision
    if status.pending_withdrawals and is_saved and await wait_behind_revision(client, status, revision):
        status = await client.get_status()
    return bool(status.pending_withdrawals)


def is_interactive() -> bool:
    return sys.stdin is not None and sys.stdin.isatty()


def _ask_to_save(warning: str) -> bool:
    """Return whether a person at the terminal wants to save despite `warning`."""
    return is_interactive() and click.confirm(f"{escape_controls(warning)} Save it?", err=True)


async def _verify_server(client: AgentClient) -> None:
    """Raise unless the server has the token. Another program can take the agent's port during a prompt."""
    await client.get_band_plan()


async def read_settled_status(client: AgentClient) -> AgentStatus:
    """Return the status, after a short wait if the store is not yet compared with the registry."""
    status = await client.get_status()
    if status.state in ("connecting", "recovering"):
        await refresh_local_state(client)
        status = await client.get_status()
    return status


async def _require_whole_document(client: AgentClient) -> AgentStatus:
    """Raise if the document that the agent shows may not be the saved one."""
    status = await read_settled_status(client)
    if status.needs_replacement:
        raise ConflictError(f"{FROZEN_REASON}, which needs --replace for tables")
    if status.is_restored:
        raise ConflictError(f"{MARKED_REASON}, so it may lack revisions; nothing was saved")
    return status


def _require_mirrored(status: AgentStatus) -> None:
    """A command that finds its change already saved acknowledges it, so the mirror must have it too."""
    if status.mirror_error and status.uncopied_revision_count:
        raise ChanmeshError(
            f"{status.mirror_error}; revision {status.saved_revision} may be only on one disk"
        )


async def _confirm_locks(client: AgentClient, revision: int) -> str:
    """Wait as a write of `revision` would for votes that move a locked cell, and return its warning."""
    status = await client.get_status()
    if status.has_unconfirmed_lock:
        try:
            await client.get_assignment()
        except UndecidedError:
            raise UndecidedError(describe_unconfirmed_lock(revision)) from None
        status = await client.get_status()
    return " ".join(status.pending_protections)


async def _is_saved(client: AgentClient, change: _Change) -> bool:
    """Return whether the document is known to have `change`, after a write that got 503."""
    try:
        revision, saved = await client.get_document()
    except ChanmeshError:
        return False
    return revision > change.revision and create_patch(saved, change.new).keys() <= {*change.kept_sections}


async def _save_change(
    client: AgentClient, change: _Change, options: ChangeOptions, confirmed: tuple[ChangeKind, ...]
) -> WriteReply:
    async def write_change(is_forced: bool) -> WriteReply:
        await _verify_server(client)
        if change.reverted_to is not None:
            return await client.write_document(
                "POST", "revert", {}, change.revision, is_forced=is_forced, reverted_to=change.reverted_to
            )
        if change.is_replacement:
            return await client.write_document(
                "PUT",
                "document",
                change.get_replaced_sections(),
                change.revision,
                is_forced=is_forced,
                defers_offline=change.defers_offline,
            )
        return await client.write_document(
            "PATCH", "document", change.patch, change.revision, is_forced=is_forced
        )

    if change.is_replacement:
        status = await client.get_status()
        if (await read_settled_status(client) if status.is_restored else status).needs_replacement:
            print_line(describe_recovery(change.new), is_error=True)
    may_contradict = any(any(change.patch.get(section, {}).values()) for section in ("cells", "rules"))
    saved = None if change.is_replacement else change.old
    reason = describe_contradiction(change.new, saved) if may_contradict and not options.is_forced else None
    # A lock is most needed while the saved revision is refuted.
    if reason and _is_only_locking(change) and describe_contradiction(change.old):
        reason = None
    if reason and not _ask_to_save(f"The document contradicts itself: {reason}."):
        raise ContradictionError(f"the document contradicts itself: {reason}; pass --force to save it anyway")
    shown: set[ConsentChange] = set()
    while True:  # A neighbour's change during a prompt can add effects.
        try:
            return await write_change(options.is_forced)
        except ConsentChangeError as error:
            # The agent may have become frozen during the write. No option but --force confirms a recovery.
            is_recovery = change.is_replacement and (await client.get_status()).needs_replacement
            kinds = () if is_recovery else confirmed
            unconfirmed = [item for item in error.changes if item.kind not in kinds and item not in shown]
        if all(item.kind == "drop" for item in unconfirmed):
            return await write_change(is_forced=True)
        if is_recovery:  # The confirmation is final, so no effect is left out.
            for item in unconfirmed:
                print_line(f"This change {item.message}.", is_error=True)
            if not _ask_to_save("The confirmed document is final."):
                raise InputError("nothing was saved; check the list above, and pass --force to confirm")
        elif not _ask_to_save(f"This change {format_names([item.message for item in unconfirmed])}."):
            raise ConsentChangeError(unconfirmed, "pass --force to confirm")
        shown.update(unconfirmed)


async def _try_change(client: AgentClient, change: _Change, options: ChangeOptions) -> ExitCode:
    run_what_if = functools.partial(
        client.run_what_if,
        document=change.get_replaced_sections() if change.is_replacement else None,
        patch=None if change.is_replacement else change.patch,
        local=options.is_local,
        timeout_s=min(options.timeout_s, limits.MAX_POLL_TIMEOUT_S),
    )
    answer = await run_what_if(disclose=options.is_disclosing)
    if answer.disclosures and is_interactive() and not options.is_local:
        question = f"Asking the neighbours shows {'; '.join(answer.disclosures)}. Ask them?"
        if click.confirm(escape_controls(question), err=True):
            await _verify_server(client)
            answer = await run_what_if(disclose=True)
    if options.is_json:
        summary = {"operator": client.operator, "revision": change.revision, "saved": False}
        print_json({**summary, "patch": change.patch, "what_if": answer})
    else:
        _print_change(change, answer.consent_changes)
        added_cells = [name for name in change.new.cells if name not in change.old.cells]
        print_what_if(answer, added_cells, await client.get_band_plan())
        print_line(f"Dry run: revision {change.revision} stays.")
    return WHAT_IF_EXIT_CODES[answer.status]


async def submit_change(
    client: AgentClient,
    options: ChangeOptions,
    edit: Callable[[Document], Document],
    is_replacement: bool = False,
    confirmed: tuple[ChangeKind, ...] = (),
    kept_sections: tuple[str, ...] = (),
    refresh_input: Callable[[], Awaitable[bool]] | None = None,
    reverted_to: int | None = None,
    may_withdraw: bool = False,
    defers_offline: bool = False,
    on_saved: Callable[[], Awaitable[None]] | None = None,
) -> ExitCode:
    """Save `edit` of the current document. If another client writes in between, edit its revision instead.

    A replacement is saved even if it changes nothing: a frozen agent waits for one.
    `confirmed` are the kinds of consent change that the command itself asks for. A replacement leaves
    its `kept_sections` to the agent, which takes them from its draft if it is frozen.
    After a save with a warning, `refresh_input` returns whether `edit` was outdated and has to be repeated.
    With `reverted_to`, `edit` returns that revision's document, which is saved only while it is in force.
    With `may_withdraw`, `edit` can repeat a saved withdrawal, so any that is not in force is reported.
    `on_saved` runs before the wait for a verdict, which then covers any revision that it causes.
    """
    consent_changes: tuple[ConsentChange, ...] = ()
    if_revision, context = options.if_revision, click.get_current_context()
    for attempt_number in range(1, MAX_WRITE_ATTEMPT_COUNT + 1):
        revision, old = await client.get_document()
        if if_revision not in (None, revision):
            raise RevisionMismatchError(f"the saved revision is {revision}, not {if_revision}")
        try:
            new = edit(old)
        except InputError as error:
            add_frequencies(error, await client.get_band_plan())
            if may_withdraw and (await client.get_status()).pending_withdrawals:
                await print_pending_protections(client)
            raise
        change = _Change(
            revision,
            old,
            new,
            create_patch(old, new),
            is_replacement,
            kept_sections,
            reverted_to,
            defers_offline,
        )
        if not (options.is_forced or reverted_to) and (names := change.patch.get("constraints")):
            changed = {name: entry for name, entry in new.constraints.items() if name in names}
            check_distances(changed, await client.get_band_plan())
        if options.is_dry_run:
            return await _try_change(client, change, options)
        is_saving = is_replacement or bool(change.patch)
        excluded = (await client.get_status()).excluded if options.is_waiting else ()
        try:
            if is_saving:
                reply = await _save_change(client, change, options, confirmed)
                revision, consent_changes, warning = reply.revision, reply.changes, reply.warning
            else:
                _require_mirrored(await _require_whole_document(client))
                warning = ""
            context.meta[_SAVED_KEY] = True
            # The patch lacks a lock that is already saved.
            if (warning or not is_saving) and may_state_lock(edit, old):
                warning = await _confirm_locks(client, revision)
            if warning and refresh_input is not None and await refresh_input():
                if attempt_number == MAX_WRITE_ATTEMPT_COUNT:
                    raise UndecidedError(f"revision {revision} is saved. {warning}")
                if_revision = None if if_revision is None else revision
                continue
            break
        except RevisionMismatchError:
            if attempt_number == MAX_WRITE_ATTEMPT_COUNT or reverted_to is not None:
                raise
        except ConflictError:
            if not is_replacement:
                await _require_whole_document(client)
            raise
        except UndecidedError as error:
            if not (context.meta.get(_SAVED_KEY) or await _is_saved(client, change)):
                raise ChanmeshError(str(error)) from None
            context.meta[_SAVED_KEY] = True
            raise
    if not options.is_json:
        _print_change(change, consent_changes)
        print_line(f"Saved revision {revision}." if is_saving else f"No change: revision {revision} stays.")
    else:
        for item in consent_changes:
            print_line(f"This change {item.message}.", is_error=True)
        if not options.is_waiting:
            print_json(
                {"operator": client.operator, "revision": revision, "saved": is_saving, "patch": change.patch}
            )
    if on_saved is not None:
        await on_saved()
    elif reverted_to is None:
        await print_edited_currents(client, old, new)
    is_withdrawal = "unbind" in confirmed or any(item.kind == "unbind" for item in consent_changes)
    is_withdrawal |= bool(_find_removed_sharing(old, new) or old.accepted.keys() - new.accepted.keys())
    if not options.is_waiting:
        if is_withdrawal or may_withdraw:
            is_withdrawal |= await _has_pending_withdrawal(client, change, revision)
        is_pending = is_withdrawal and await print_pending_protections(client)
        return ExitCode.UNDECIDED if is_pending else ExitCode.DONE
    result = await wait_for_revision(client, revision, options.timeout_s)
    result = await _wait_for_released_consent(client, result, excluded)
    plan, causes = await read_display_plan(client, options.is_json), await read_unbound_causes(client, result)
    radios = None if options.is_json else await read_matching_radios(client, result)
    print_cleared_result(result, radios, options.is_json, plan, causes)
    if is_withdrawal or (may_withdraw and (await client.get_status()).pending_withdrawals):
        await print_pending_protections(client)
    return STATUS_EXIT_CODES[result.status]
