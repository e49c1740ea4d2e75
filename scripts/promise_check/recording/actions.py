"""What an operator does under its write lock. An action may return a patch to save."""

import asyncio
import copy
import itertools

from scripts.promise_check.model.documents import apply_write, split_reference
from scripts.promise_check.recording.patches import (
    add_cell,
    add_constraint,
    add_mirrored_constraint,
    claim_channel,
    edit_channels,
    edit_constraint,
    edit_rule,
    list_cell_pairs,
    lock_cell,
    move_town_cell,
    readd_constraint,
    remove_cell,
    remove_constraint,
    set_channel,
    set_window,
    share_cell,
    share_with_any_operator,
    unlock_cells,
    unshare_cell,
    widen_channels,
)
from scripts.promise_check.recording.workload import create_relation

LARGE_PATCH_BYTES = 4096


async def decide_consent(recorder, operator, document):
    if decision := await create_decision(recorder, operator):
        await recorder.send_write(operator, "POST", "/consent", decision)


async def create_decision(recorder, operator):
    response = await recorder.cluster.call_agent(operator, "GET", "/neighbour-constraints")
    decision = "accept" if recorder.rng.random() < 0.8 else "decline"
    states = ("waiting", "declined") if decision == "accept" else ("waiting", "accepted", "unknown_cell")
    if (
        items := [item for item in response.body if item["consent"] in states]
        if response.status == 200
        else []
    ):
        items = [
            {key: item[key] for key in ("operator", "name", "constraint")}
            for item in recorder.rng.sample(items, min(len(items), 2))
        ]
        return {"decision": decision, "constraints": items}


async def replace_document(recorder, operator, document):
    earlier = recorder.list_saved_documents(operator)
    await recorder.send_write(operator, "PUT", "/document", create_file(recorder, earlier[-4:] + earlier[:1]))


def create_file(recorder, documents):
    """Return a copy of one of `documents`, with or without its consent sections."""
    body = copy.deepcopy(recorder.rng.choice(documents))
    if recorder.rng.random() < 0.5:
        del body["accepted"], body["declined"]
    return body


async def send_concurrent_writes(recorder, operator, document):
    """Several clients edit the same revision, some conditionally, and some send their request twice."""
    if operator in recorder.recoveries or recorder.may_have_regained_cells(operator):
        return
    rng, requests, in_force = recorder.rng, [], None
    actions = (
        edit_channels,
        edit_channels,
        add_cell,
        remove_cell,
        add_constraint,
        edit_constraint,
        remove_constraint,
        share_cell,
        unshare_cell,
        unlock_cells,
        lock_cell,
        edit_rule,
    )
    for create_patch in rng.choices(actions, k=rng.randint(2, 5)):
        if patch := await create_patch(recorder, operator, document):
            if rng.random() < 0.3:  # The agent applies a large patch in a thread.
                padding = {f"absent-{index:057}": None for index in range(LARGE_PATCH_BYTES // 64)}
                patch["rules"] = patch.get("rules", {}) | padding
            requests.append(("PATCH", "/document", patch, ""))
    if rng.random() < 0.2:
        requests.append(
            ("PUT", "/document", create_file(recorder, recorder.list_saved_documents(operator)[-3:]), "")
        )
    if rng.random() < 0.4 and (decision := await create_decision(recorder, operator)):
        requests.append(("POST", "/consent", decision, ""))
    if (
        rng.random() < 0.3
        and (answer := await recorder.read_assignment(operator, timeout=1))
        and not answer.get("unverified")
    ):
        in_force = await recorder.read_document(operator, is_in_force=True)
        if in_force and in_force.etag == answer.get("in_force", answer)["revision"]:
            requests.append(("POST", "/revert", None, f"&revision={in_force.etag}"))

    async def submit_request(method, path, body, query):
        if_match = recorder.revisions[operator] if rng.random() < 0.35 else None
        arguments = (
            operator,
            method,
            path,
            body,
            if_match,
            rng.random() < 0.5,
            query,
            f"key-{next(recorder.counter)}",
        )
        await asyncio.sleep(rng.uniform(0, 0.004))
        copies = await asyncio.gather(
            *(recorder.submit_write(*arguments, is_concurrent=True) for _ in range(rng.choice((1, 1, 2))))
        )
        recorder.start_task(recorder.read_document(operator))
        if len(revisions := {each["revision"] for each in copies if "revision" in each}) > 1:
            recorder.record_error(
                "A2 idempotency", f"concurrent copies of a write of {operator} saved {revisions}"
            )
        return min(copies, key=lambda each: each["status"]) | {"invoked_s": copies[0]["invoked_s"]}

    writes = await asyncio.gather(*itertools.starmap(submit_request, requests))
    for write in sorted(writes, key=lambda each: each.get("revision", 0)):
        recorder.record_write(write, in_force.body if write["path"] == "/revert" else None)


async def set_constraint(recorder, operator, name, terms):
    old = recorder.documents[operator]["constraints"].get(name, {})
    await recorder.send_patch(operator, {"constraints": {name: terms and dict.fromkeys(old) | terms}})


async def change_accepted_constraint(recorder, operator, document):
    """Edit, remove and add again an accepted constraint, with or without commits between."""
    entries = [
        (name, entry)
        for name, entry in document["constraints"].items()
        if f"{operator}/{name}" in recorder.documents[split_reference(entry["cells"][1])[0]]["accepted"]
    ]
    if entries:
        name, original = recorder.rng.choice(entries)
        edited = create_relation(recorder.rng, original["cells"], recorder.arguments)
        sequences = (
            [edited],
            [edited],
            [edited, original],
            [None, original],
            [None, edited],
            [edited, None, edited],
            [edited, None, original],
        )
        for terms in recorder.rng.choice(sequences):
            await set_constraint(recorder, operator, name, terms)
            await asyncio.sleep(recorder.rng.choice((0, 0.02, 0.4)))


async def request_acceptance(recorder, operator, document):
    """Have the neighbour of one own constraint decide on its requests."""
    if document["constraints"]:
        entry = recorder.rng.choice(list(document["constraints"].values()))
        recorder.start_task(run_action(recorder, split_reference(entry["cells"][1])[0], decide_consent))


async def revert_document(recorder, operator, document):
    if (await recorder.send_write(operator, "POST", "/revert", None))["status"] in (400, 409):
        cells = {
            name: {"channels": list(range(1, recorder.arguments.channels - 1)), "locked": None}
            for name in document["cells"]
        }
        return {"cells": cells}


async def swap_channels(recorder, operator, document):
    async def save_halves(cell, peer, peer_cell):
        own, other = recorder.channels[operator].get(cell), recorder.channels[peer].get(peer_cell)
        for first, second in ((own, other), (other, own)) if own and other else ():
            await set_channel(recorder, operator, cell, first)
            await asyncio.sleep(recorder.rng.choice((0, 0.1, 0.7)))
            await set_channel(recorder, peer, peer_cell, second)

    if pairs := list_cell_pairs(recorder, operator):
        recorder.start_task(save_halves(*recorder.rng.choice(pairs)))


async def run_what_if(recorder, operator, document):
    create_patch = recorder.rng.choice([edit_channels, claim_channel, add_cell, add_constraint])
    if (patch := await create_patch(recorder, operator, document)) and (
        before := await recorder.read_assignment(operator)
    ):
        invoked_s, query = (
            recorder.get_time(),
            recorder.rng.choice(["local=true", "disclose=true", "disclose=true"]),
        )
        response = await recorder.cluster.call_agent(
            operator, "POST", f"/what-if?timeout=3&{query}", {"patch": patch}
        )
        completed_s = recorder.get_time()
        if response.status == 200 and (after := await recorder.read_assignment(operator)):
            recorder.history["what_ifs"].append(
                {
                    "operator": operator,
                    "patch": patch,
                    "is_observed": operator in recorder.observers,
                    "regained": recorder.regained_channels[operator],
                    "document": apply_write(document, "PATCH", "/document", patch),
                    "answer": response.body,
                    "epochs": [before["epoch"], after["epoch"]],
                    "invoked_s": invoked_s,
                    "completed_s": completed_s,
                }
            )


async def repeat_write(recorder, operator, document):
    lost_s = max(
        (loss["time_s"] for loss in recorder.history["losses"] if loss["operator"] == operator), default=0
    )
    writes = [
        each
        for each in recorder.history["writes"]
        if each["operator"] == operator
        and {"revision", "target"} <= each.keys()
        and each["invoked_s"] > lost_s
    ]
    if writes:
        write = recorder.rng.choice(writes[-900:])
        response = await recorder.cluster.call_agent(
            operator, write["method"], write["target"], write["body"], write["headers"]
        )
        if response.status not in (0, 500, 503) and (
            response.status != 200 or response.body["revision"] != write["revision"]
        ):
            recorder.record_error(
                "A2 idempotency",
                f"a repeat of revision {write['revision']} of {operator} returned {response}",
            )


async def send_invalid_write(recorder, operator, document):
    if recorder.rng.random() < 0.5:
        await recorder.send_write(
            operator,
            "PATCH",
            "/document",
            await edit_channels(recorder, operator, document),
            recorder.revisions[operator] - 1,
            expected_status=412,
        )
    else:
        patch = await edit_channels(recorder, operator, document) | {
            "rules": {"x": {"type": "separation", "cells": ["y", "z"], "distance": 1}}
        }
        await recorder.send_write(operator, "PATCH", "/document", patch, expected_status=400)


async def run_action(recorder, operator, action):
    async with recorder.write_locks[operator]:
        if operator in recorder.revoked | recorder.offline:
            return
        if not recorder.revisions[operator]:
            await recorder.send_write(operator, "PUT", "/document", recorder.initial[operator])
        elif action:
            await recorder.send_patch(
                operator, await action(recorder, operator, recorder.documents[operator])
            )


ACTION_WEIGHTS = {
    edit_channels: 22,
    add_cell: 8,
    remove_cell: 5,
    add_constraint: 12,
    edit_constraint: 4,
    remove_constraint: 7,
    decide_consent: 12,
    share_cell: 5,
    share_with_any_operator: 3,
    unshare_cell: 3,
    lock_cell: 6,
    unlock_cells: 6,
    edit_rule: 4,
    set_window: 2,
    move_town_cell: 6,
    replace_document: 4,
    revert_document: 4,
    run_what_if: 8,
    claim_channel: 8,
    swap_channels: 3,
    repeat_write: 3,
    send_invalid_write: 2,
    add_mirrored_constraint: 2,
    send_concurrent_writes: 8,
    change_accepted_constraint: 9,
    readd_constraint: 3,
    request_acceptance: 6,
}
RETUNING_WEIGHTS = {
    claim_channel: 20,
    swap_channels: 6,
    widen_channels: 20,
    add_cell: 6,
    remove_cell: 4,
    add_constraint: 4,
    remove_constraint: 2,
    share_cell: 12,
    decide_consent: 6,
    request_acceptance: 10,
    lock_cell: 2,
    revert_document: 2,
    edit_rule: 2,
    send_concurrent_writes: 2,
}
MIXES = {"edits": ACTION_WEIGHTS, "retunings": RETUNING_WEIGHTS}
"""With `retunings`, most constraints bind and most changes move a cell."""
