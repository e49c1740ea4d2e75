"""The three ways in which radios get their channels: `watch --exec`, the HTTP API, and a person."""

import asyncio
import contextlib
import json
import os
import shlex
from functools import partial

from scripts.promise_check.cluster.processes import HOST, Process
from scripts.promise_check.model.waits import list_stuck_cells

HOOK_SCRIPT = """read -r event && exec 3<>/dev/tcp/$0/$1 && printf '%s\\n' "$event" >&3 || exit 9
read -r outcome <&3 || exit 9
case $outcome in done) exit 0;; crashed) kill -9 $$;; *) exit 1;; esac"""
"""It passes the event to the recorder, which simulates the radios and replies with the outcome."""


async def send_confirmation(recorder, operator, body):
    while (await recorder.cluster.call_agent(operator, "POST", "/confirm", body)).status in (0, 429, 503):
        await asyncio.sleep(0.3)


async def read_cells(recorder, operator):
    response = await recorder.cluster.call_agent(operator, "GET", "/cells")
    return response.body if response.status == 200 else None


async def read_instructions(recorder, operator):
    response = await recorder.cluster.call_agent(operator, "POST", "/instructions?timeout=0.5", {})
    return response.body["status"] if response.status == 200 else None


async def confirm_unknown_cells(recorder, operator, cells):
    """After a loss, the operator looks at each radio, and switches off those that the agent has forgotten."""
    radios = recorder.radios
    unknown = [name for name, cell in cells.items() if cell["state"] == "unknown"]
    if radios.run_counts[operator]:
        return
    if unknown and all(cells[name]["target"] is not None for name in unknown):
        for name in radios.get_channels(operator).keys() - cells.keys():
            radios.set_use(operator, name, None)
    if unknown:
        channels = {name: radios.get_channels(operator).get(name) for name in unknown}
        await recorder.cluster.call_agent(operator, "POST", "/confirm", {"channels": channels})


async def serve_hook(recorder, reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
        event = json.loads(await reader.readline())
        operator, channels = event["operator"], {cell: new for cell, (_, new) in event["changes"].items()}
        event["told_s"], watcher = recorder.get_time(), recorder.watchers[operator]
        recorder.history["watches"].setdefault(operator, []).append(event)
        event["radios"], child = recorder.radios.get_channels(operator), watcher.child
        if recorder.is_loading and recorder.rng.random() < 0.04:
            watcher.kill()  # The hook outlives its `watch`.
        outcome = await recorder.radios.retune_cells(operator, channels, source="watch", epoch=event["epoch"])
        event["is_delivered"] = outcome == "done" and child is not None and watcher.child is child
        writer.write(f"{outcome}\n".encode())
        await writer.drain()


async def run_watch(recorder, operator, hook_port, is_per_cell):
    """Run `chanmesh watch --exec`, and start it again after an exit."""
    while recorder.is_old_release(operator):
        await asyncio.sleep(0.5)
    path = recorder.cluster.directory / f"watch-{operator}"
    watcher = recorder.watchers[operator] = Process(path.name, path, 0, 0)
    watcher.command = [
        os.environ["CHANMESH"],
        "watch",
        f"--state={path.with_suffix('.state')}",
        f"--exec={shlex.join(['bash', '-c', HOOK_SCRIPT, HOST, str(hook_port)])}",
        f"--data-dir={recorder.cluster.get_directory(operator)}",
        "--confirm",
        *["--per-cell"] * is_per_cell,
    ]
    while True:
        if not watcher.child or watcher.child.poll() is not None:
            watcher.start()
        if status := await read_cells(recorder, operator):
            await confirm_unknown_cells(recorder, operator, status["cells"])
        await asyncio.sleep(0.7)


async def poll_instructions(recorder, operator):
    request = {"watcher": "radios", "is_confirming": True, "last_sequence": 0}
    while True:
        requested_s = recorder.get_time()
        response = await recorder.cluster.call_agent(operator, "POST", "/instructions?timeout=15", request)
        if response.status != 200:
            request.pop("version", None)
            await asyncio.sleep(recorder.rng.uniform(0.3, 1.5))
            continue
        request["version"], cells = response.body["version"], response.body["status"]["cells"]
        if run := response.body.get("run"):
            request["last_sequence"] = max(request["last_sequence"], run["sequence"])
            channels = {cell: new for cell, (_, new) in run["changes"].items()}
            outcome = await recorder.radios.retune_cells(
                operator, channels, source="api", epoch=run["epoch"], requested_s=requested_s
            )
            if outcome != "crashed":
                body = {"sequence": run["sequence"], "outcome": "done" if outcome == "done" else "failed"}
                await send_confirmation(recorder, operator, body)
        elif any(cell["state"] == "unknown" for cell in cells.values()):
            await confirm_unknown_cells(recorder, operator, cells)
            del request["version"]
            await asyncio.sleep(0.5)


async def retune_by_hand(recorder, operator, source):
    """A person follows `may_transmit` and `must_stop` of `get` or `get instructions`, and confirms."""
    radios = recorder.radios
    while True:
        await asyncio.sleep(recorder.rng.uniform(0.2, 1 + len(recorder.operators) / 200))
        requested_s = recorder.get_time()
        if not (
            status := await (read_cells if source == "manual" else read_instructions)(recorder, operator)
        ):
            continue
        await confirm_unknown_cells(recorder, operator, status["cells"])
        channels = {
            name: None if cell["must_stop"] else cell["target"]
            for name, cell in status["cells"].items()
            if cell["must_stop"]
            or (
                cell["may_transmit"]
                and (cell["state"] != "on_air" or cell["target"] != radios.get_channels(operator).get(name))
            )
        }
        if channels and not (recorder.is_loading and recorder.rng.random() < 0.4):  # A person may act later.
            outcome = await radios.retune_cells(
                operator, channels, source=source, epoch=status["epoch"], requested_s=requested_s
            )
            if outcome != "crashed":
                stated = {name: radios.get_channels(operator).get(name) for name in channels}
                await recorder.cluster.call_agent(operator, "POST", "/confirm", {"channels": stated})


async def start_radio_clients(recorder):
    """Return the clients' tasks."""
    port, count = recorder.cluster.reserve_port(), recorder.arguments.watchers
    recorder.cluster.servers.append(await asyncio.start_server(partial(serve_hook, recorder), HOST, port))
    clients = [
        run_watch(recorder, operator, port, is_per_cell=index % 2 == 1)
        for index, operator in enumerate(recorder.operators[:count])
    ]
    others = () if recorder.arguments.no_radios else recorder.operators[count:]
    for index, operator in enumerate(others):
        source = ("api", "manual", "api", "instructions")[index % 4]
        clients.append(
            poll_instructions(recorder, operator)
            if source == "api"
            else retune_by_hand(recorder, operator, source)
        )
    return [recorder.start_task(each) for each in clients]


async def record_cells(recorder):
    """Record each cell's state and radio, once no cell is stuck or --recovery-timeout-s has passed."""
    members, start_s = recorder.list_members(), recorder.get_time()
    operators = [each for each in members if each in recorder.watchers or not recorder.arguments.no_radios]
    previous = None
    while True:
        statuses = await asyncio.gather(*(read_cells(recorder, each) for each in operators))
        cells = {name: each["cells"] for name, each in zip(operators, statuses, strict=True) if each}
        radios = {name: recorder.radios.get_channels(name) for name in operators}
        is_settled = (cells, radios) == previous and not list_stuck_cells(cells, lambda *_: True)
        if is_settled or recorder.get_time() - start_s > recorder.arguments.recovery_timeout_s:
            manual = [
                name
                for name, each in zip(operators, statuses, strict=True)
                if each and each["mode"] == "manual"
            ]
            return {
                "cells": cells,
                "radios": radios,
                "manual": manual,
                "retuning_s": recorder.get_time() - start_s,
            }
        previous = cells, radios
        await asyncio.sleep(1.5)
