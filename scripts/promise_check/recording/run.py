"""The phases of one recorded run."""

import asyncio
import shutil
import traceback

from scripts.promise_check.cluster.cluster import Cluster
from scripts.promise_check.recording.administration import (
    cut_over,
    generate_administration,
    set_mode,
    upgrade_cluster,
)
from scripts.promise_check.recording.checkpoints import record_checkpoint, record_outage
from scripts.promise_check.recording.faults import generate_faults
from scripts.promise_check.recording.load import (
    follow_feed,
    generate_reads,
    generate_writes,
    save_first_document,
)
from scripts.promise_check.recording.losses import supervise_recovery
from scripts.promise_check.recording.radio_clients import start_radio_clients
from scripts.promise_check.recording.recorder import Recorder
from scripts.promise_check.recording.scans import scan_members

WAN_OPTIONS = ["--rtt-ms=100", "--jitter-ms=20", "--loss-percent=1", "--reorder-percent=1"]


async def monitor_cluster(recorder):
    while True:
        for process in recorder.cluster.processes.values():
            if process.child and process.child.poll() is not None:
                recorder.record_error(
                    "process_exit", f"{process.name} exited with status {process.child.returncode}"
                )
                process.kill()
                process.start()
        await recorder.record_epochs()
        await asyncio.sleep(0.7)


async def start_cluster(recorder):
    """The largest hub has a process of its own."""
    arguments, cluster, count = recorder.arguments, recorder.cluster, recorder.arguments.processes - 1
    await cluster.start_coordinators(arguments.coordinators)
    if arguments.observation:
        await set_mode(recorder, "observe")
    groups = [recorder.operators[:1], *(recorder.operators[1 + index :: count] for index in range(count))]
    await asyncio.gather(
        *(
            cluster.start_agent(
                *group,
                options=WAN_OPTIONS if arguments.wan else (),
                has_mirror=arguments.mirrors and index % 2 == 0,
                has_inbound_port=index >= arguments.relayed_processes,
            )
            for index, group in enumerate(groups)
        )
    )


async def record_round(recorder, background_tasks, upgrade):
    """Run the load and the faults for --duration-s. Return whether every change then gets a verdict."""
    arguments = recorder.arguments
    recorder.is_loading = True
    offline = recorder.outage_process = (
        recorder.rng.choice(recorder.cluster.agents) if arguments.outage_s else None
    )
    generators = [
        recorder.start_task(each(recorder)) for each in (generate_writes, generate_reads, generate_faults)
    ]
    recorder.start_task(generate_administration(recorder))
    if recorder.observers and recorder.history["checkpoints"]:
        recorder.start_task(cut_over(recorder))
    await asyncio.sleep(arguments.duration_s / 2)
    if upgrade:
        await upgrade
    if offline:
        await offline.fault_lock.acquire()
        for operator in offline.operators:
            async with recorder.write_locks[operator]:
                recorder.offline.add(operator)
        offline.kill()
    await asyncio.sleep(arguments.duration_s / 2)
    recorder.is_loading = False
    for task in generators:
        task.cancel()
    async with asyncio.timeout(150):
        while pending := recorder.tasks - background_tasks:
            await asyncio.wait(pending)
    if offline:
        await record_outage(recorder, offline)
        offline.start()
        recorder.offline.clear()
        offline.fault_lock.release()
    return await record_checkpoint(recorder)


async def record_history(recorder):
    arguments, operators = recorder.arguments, recorder.operators
    await start_cluster(recorder)
    background_tasks = {recorder.start_task(monitor_cluster(recorder)), *await start_radio_clients(recorder)}
    has_late_joiners = not (arguments.observation or arguments.on_air)
    recorder.joiners.update(joiners := operators[: len(operators) * 9 // 10 if has_late_joiners else None])
    first_saves = [recorder.start_task(save_first_document(recorder, each)) for each in joiners]
    if not arguments.first_save_s:
        await asyncio.gather(*first_saves)
    feeds = [recorder.start_task(follow_feed(recorder, operator)) for operator in operators[:40]]
    feeds += [recorder.start_task(supervise_recovery(recorder, operator)) for operator in operators]
    if upgrade := arguments.upgrade_from:
        recorder.history["upgrade"] = {"processes": {}, "commands": []}
        upgrade = recorder.start_task(upgrade_cluster(recorder))
    for _ in range(arguments.rounds):
        if not await record_round(recorder, {*background_tasks, *feeds}, upgrade):
            break
    for task in feeds:
        task.cancel()
    reply = await recorder.call_until_answered("POST", "/v1/solve", {"kind": "nightly"})
    recorder.history["nightly_after"] = reply.body.get("after_epoch")
    await asyncio.sleep(1.5)
    for task in background_tasks:
        task.cancel()
    await asyncio.gather(*map(recorder.read_assignment, recorder.list_members()))
    await scan_members(recorder, recorder.list_members())


async def run_recorder(arguments, directory):
    recorder = Recorder(arguments, Cluster(directory, arguments.upgrade_from))
    try:
        await record_history(recorder)
    except Exception as error:
        traceback.print_exc()
        recorder.record_error(
            "harness_error",
            f"{error!r}; held locks: "
            f"{[name for name, lock in recorder.write_locks.items() if lock.locked()]}; "
            f"retried writes: {list(recorder.retried_writes.values())}",
        )
        # Without the epochs since the last scan, the checker would report every later revert.
        members = [each for each in recorder.list_members() if each in recorder.cluster.tokens]
        await scan_members(recorder, members)
    finally:
        for task in (tasks := list(recorder.tasks)):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for watcher in recorder.watchers.values():
            watcher.kill()
        recorder.cluster.stop()
    for process in (*recorder.cluster.agents, *recorder.cluster.coordinators, *recorder.watchers.values()):
        for line in (
            process.log_path.read_text(errors="replace").splitlines() if process.log_path.exists() else ()
        ):
            if "Traceback" in line or '"exception"' in line or "agent failed" in line:
                recorder.history["errors"].append(["traceback", f"{process.name}: {line[-1500:]}"])
    for member in recorder.cluster.etcd_members:
        shutil.rmtree(member.directory, ignore_errors=True)
    return recorder.history
