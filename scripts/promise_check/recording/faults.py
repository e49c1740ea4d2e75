"""Injects the faults."""

import asyncio
import contextlib
import signal

from scripts.promise_check.recording.losses import (
    readmit_member,
    replace_registry,
    replace_store,
    reserve_registry_loss,
    wait_for_registry_recovery,
)

ORDINARY_FAULTS = "kill,stop,pause,partition,delay,full-disk,kill-all"
LOSS_FAULTS = (
    "readmit,old-disk,snapshot-disk,empty-disk,key-disk,new-key-disk,mirror-disk,"
    "old-registry,empty-registry,restored-registry"
)
ALL_FAULTS = f"{ORDINARY_FAULTS},slow-etcd,{LOSS_FAULTS}"
SLOW_ETCD_DELAY_S = 0.2
"""Each way. The leader keeps its lease, and its steps queue up behind each transaction."""
SLOW_ETCD_DURATION_S = 9
"""Long enough for the leader to hand over to a standby."""


async def inject_fault(recorder, kind):
    cluster, rng = recorder.cluster, recorder.rng
    duration_s = rng.choice(
        (rng.uniform(0.05, 1), rng.uniform(1, 5), rng.uniform(4, recorder.arguments.max_fault_s))
    )
    targets = [rng.choice(cluster.agents)]
    if kind not in LOSS_FAULTS.split(",") and rng.random() < recorder.arguments.control_fault_fraction:
        choice, targets = rng.random(), [rng.choice(cluster.coordinators)]
        if choice < 0.625:
            targets = [await cluster.find_leader() or targets[0]]
        elif choice > 0.8125 and cluster.etcd_members and kind in ("kill", "pause", "partition"):
            targets = [rng.choice(cluster.etcd_members)]
    if kind == "slow-etcd":
        targets, duration_s = [await cluster.find_leader() or cluster.coordinators[0]], SLOW_ETCD_DURATION_S
    if kind == "kill-all":
        targets, duration_s = (
            [each for each in cluster.processes.values() if each is not recorder.outage_process],
            0.2,
        )
    elif kind.endswith("registry"):
        targets = cluster.coordinators + cluster.etcd_members
        if not await reserve_registry_loss(recorder):
            return
    elif targets[0].fault_lock.locked():
        return
    async with contextlib.AsyncExitStack() as stack:
        for process in targets:
            await stack.enter_async_context(process.fault_lock)
        fault = {"kind": kind, "targets": [each.name for each in targets], "start_s": recorder.get_time()}
        fault["operators"] = [operator for each in targets for operator in each.operators]
        recorder.history["faults"].append(fault)
        if kind in ("kill", "kill-all", "stop"):
            for process in targets:
                if kind == "stop" and (exit_code := await process.terminate()) not in (
                    0,
                    -signal.SIGTERM,
                ):
                    recorder.record_error(
                        "O1 unclean stop", f"{process.name} exited with {exit_code} after SIGTERM"
                    )
                process.kill()
                stack.callback(process.start)
        elif kind == "pause":
            process.send_signal(signal.SIGSTOP)
            stack.callback(process.send_signal, signal.SIGCONT)
        elif kind == "full-disk":
            if (await process.send_request("GET", "/healthz", "", timeout_s=1)).status:
                process.set_disk_full(True)
                stack.callback(process.set_disk_full, False)
        elif kind == "partition":
            groups = {
                "all": list(cluster.processes.values()),
                "agents": cluster.agents,
                "control": cluster.coordinators + cluster.etcd_members,
            }
            fault["group"], fault["directions"] = (
                rng.choice(["all", *groups]),
                rng.choice([(1, -1), (1, -1), (1,), (-1,)]),
            )
            pairs = {
                (process.name, each.name)[::step]
                for each in groups[fault["group"]]
                for step in fault["directions"]
            }
            stack.callback(cluster.proxies.remove_partition, cluster.proxies.add_partition(pairs))
        elif kind in ("delay", "slow-etcd"):
            others = cluster.processes.values() if kind == "delay" else cluster.etcd_members
            for pair in {(process.name, each.name)[::step] for each in others for step in (1, -1)}:
                delays_s = (0.02, 0.2, 0.8) if kind == "delay" else (SLOW_ETCD_DELAY_S,)
                cluster.proxies.delays_s[pair] = rng.choice(delays_s)
                stack.callback(cluster.proxies.delays_s.pop, pair, None)
        elif kind == "readmit":
            await readmit_member(recorder, process, duration_s)
            duration_s = 0
        elif kind.endswith("disk"):
            await replace_store(recorder, process, kind, duration_s)
            duration_s = 0
        else:
            await replace_registry(recorder, kind, duration_s)
            recorder.start_task(wait_for_registry_recovery(recorder))
            duration_s = 0
        await asyncio.sleep(duration_s)
    fault["end_s"] = recorder.get_time()


async def generate_faults(recorder):
    kinds = [kind for kind in recorder.arguments.faults.split(",") if kind]
    weights = [0.12 if kind == "kill-all" else 0.2 if kind.endswith("registry") else 1 for kind in kinds]
    while kinds:
        await asyncio.sleep(recorder.rng.expovariate(1 / recorder.arguments.fault_interval_s))
        recorder.start_task(inject_fault(recorder, recorder.rng.choices(kinds, weights)[0]))
