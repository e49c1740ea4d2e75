"""Waits for every verdict after the faults have ended, and records the listings."""

import asyncio

from scripts.promise_check.model.documents import normalize_document
from scripts.promise_check.recording.radio_clients import record_cells

LOST_STATE_TIMEOUT_S = 15
PINNED_CELL_TIMEOUT_S = 6


async def relax_document(recorder, operator):
    """A frozen member or a pending withdrawal blocks changes until a satisfiable document is saved."""
    async with recorder.write_locks[operator]:
        await recorder.record_agent_revisions(operator)
        status = await recorder.read_status(operator)
        cells = {
            name: {"channels": list(range(1, recorder.arguments.channels - 1))}
            for name in recorder.documents[operator]["cells"]
        }
        body = normalize_document({"operator": operator, "cells": cells})
        query = "&defer_offline=true" if status and status["is_frozen"] else ""
        recorder.record_write(
            await recorder.submit_write(
                operator, "PUT", "/document", body, is_forced=True, query=query, earlier_status=status
            )
        )


async def release_pinned_cells(recorder, members, epoch):
    """Record the changes that a pending withdrawal blocks, and relax the documents that withdraw."""
    statuses = dict(zip(members, await asyncio.gather(*map(recorder.read_status, members)), strict=True))
    withdrawing = {name for name, status in statuses.items() if status and status["pending_withdrawals"]}
    blocked = {
        name: status
        for name, status in statuses.items()
        if status and status["state"] == "blocked" and not withdrawing.isdisjoint(status["waiting_for"])
    }
    if blocked and (await recorder.record_epochs()).get("epoch") == epoch:
        recorder.history["outages"].append(
            {"time_s": recorder.get_time(), "epoch": epoch, "offline": [], "statuses": blocked}
        )
        for operator in withdrawing & {name for each in blocked.values() for name in each["waiting_for"]}:
            await relax_document(recorder, operator)


async def record_checkpoint(recorder):
    """Record all listings once every revision has a verdict and no epoch follows for --quiet-s."""
    members, healed_s, epoch, changed_s = (
        recorder.list_members(),
        recorder.get_time(),
        None,
        recorder.get_time(),
    )
    relaxed, last_epoch, last_epoch_s, stalls = set(), None, healed_s, []
    while True:
        answers = await asyncio.gather(*map(recorder.read_assignment, members))
        status = await recorder.record_epochs()
        stateless = recorder.revoked | {
            name
            for name, each in zip(members, answers, strict=False)
            if each and not {"assignment", "in_force"} & each.keys()
        }
        is_decided = (
            status
            and not status["attempts"]
            and all(
                each
                and (each["status"] != "pending" or not each.get("saved_revision"))
                and each["epoch"] == status["epoch"]
                and (
                    each["status"] == "unsatisfiable"
                    or set(each.get("unverified", ())) <= stateless | recorder.refuted
                )
                for each in answers
            )
        )
        if not is_decided and recorder.get_time() - healed_s > LOST_STATE_TIMEOUT_S:
            for operator in (stateless & recorder.recoveries.keys()) - relaxed:
                if (
                    operator in recorder.refuted
                    or (await recorder.read_status(operator) or {}).get("state") == "blocked"
                ):
                    relaxed.add(operator)
                    await relax_document(recorder, operator)
        if is_decided or status.get("epoch") != last_epoch:
            last_epoch, last_epoch_s = status.get("epoch"), recorder.get_time()
        elif last_epoch and recorder.get_time() - last_epoch_s > PINNED_CELL_TIMEOUT_S:
            last_epoch_s = recorder.get_time()
            await release_pinned_cells(recorder, members, last_epoch)
        if not is_decided or status["epoch"] != epoch:
            epoch, changed_s = status.get("epoch"), recorder.get_time()
        if any(each["state"] == "cancelled" for each in status.get("changes", ())):
            await recorder.cluster.call_coordinator("POST", "/v1/solve", {"kind": "nightly"})
        if not is_decided and recorder.get_time() - healed_s > LOST_STATE_TIMEOUT_S * (len(stalls) + 1):
            statuses = await asyncio.gather(*map(recorder.read_status, members))
            stalls.append({"time_s": recorder.get_time(), "status": status, "/status": statuses})
        is_converged = recorder.get_time() - changed_s > recorder.arguments.quiet_s
        if is_converged or recorder.get_time() - healed_s > recorder.arguments.recovery_timeout_s:
            break
        await asyncio.sleep(0.5)
    checkpoint = {
        "time_s": recorder.get_time(),
        "is_converged": is_converged,
        "recovery_s": changed_s - healed_s,
        "status": status,
        "stalls": stalls,  # Only for the reader of a slow recovery.
        "answers": dict(zip(members, answers, strict=False)),
    }
    for resource in ("status", "neighbour-constraints", "retunings", "explanation", "band-plan"):
        responses = await asyncio.gather(
            *(recorder.cluster.call_agent(each, "GET", f"/{resource}") for each in members)
        )
        checkpoint[f"/{resource}"] = {
            name: each.body for name, each in zip(members, responses, strict=False) if each.status == 200
        }
    await asyncio.gather(*map(recorder.read_document, members))
    if is_converged:
        checkpoint["members"] = {
            each["operator"]: each for each in (await recorder.call_until_answered("GET", "/v1/members")).body
        }
        audit = await recorder.cluster.run_command(
            "audit", "--data-dir", recorder.cluster.coordinators[0].directory, check=False
        )
        checkpoint["audit"] = [audit.returncode, audit.stdout[-600:], audit.stderr[-600:]]
        air = await record_cells(recorder) | {"time_s": recorder.get_time()}
        if (await recorder.record_epochs()).get("epoch") == status["epoch"]:
            checkpoint["air"] = air

    recorder.history["checkpoints"].append(checkpoint)
    return is_converged


async def record_outage(recorder, process):
    """With `process` down, record the changes that stay undecided for --outage-s after the last epoch."""
    members, epoch, changed_s = (
        [each for each in recorder.list_members() if each not in process.operators],
        None,
        recorder.get_time(),
    )
    while recorder.get_time() - changed_s < recorder.arguments.outage_s:
        if (latest := (await recorder.record_epochs()).get("epoch")) != epoch or not latest:
            epoch, changed_s = latest, recorder.get_time()
        await asyncio.sleep(0.5)
    answers = await asyncio.gather(*map(recorder.read_assignment, members))
    statuses = {
        each["operator"]: await recorder.cluster.get_json(each["operator"], "/status")
        for each in answers
        if each and each.get("saved_revision") and each["epoch"] == epoch
    }
    statuses = {operator: status for operator, status in statuses.items() if status["state"] != "cancelled"}
    recorder.history["outages"].append(
        {"time_s": recorder.get_time(), "epoch": epoch, "offline": process.operators, "statuses": statuses}
    )
