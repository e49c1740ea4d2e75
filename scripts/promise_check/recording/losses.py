"""Replaces stores and the registry, and follows the documented steps of recovery."""

import asyncio
import shutil
from pathlib import Path

from scripts.promise_check.cluster.processes import HarnessError, wait_until
from scripts.promise_check.model.documents import list_peers, normalize_document
from scripts.promise_check.recording.actions import create_file
from scripts.promise_check.recording.administration import back_up_store
from scripts.promise_check.recording.scans import scan_before_loss

UNCOMPARED_STATES = ("connecting", "recovering")


async def enrol_again(recorder, process, operator, join_options=()):
    """A lost registry drops its invitations, so invite again if one was lost meanwhile."""
    while True:
        invoked_s = recorder.get_time()
        try:
            return await recorder.cluster.enrol_operators(process, [operator], True, join_options)
        except HarnessError:
            if not any(
                loss["operator"] is None and loss["time_s"] > invoked_s for loss in recorder.history["losses"]
            ):
                raise


async def readmit_member(recorder, process, duration_s):
    """Revoke one operator of `process`, and enrol it again on its store after `duration_s`."""
    if not may_lose_store(recorder, operator := recorder.rng.choice(process.operators)):
        return
    recorder.history["losses"].append(
        {"operator": operator, "kind": "readmit", "time_s": recorder.get_time()}
    )
    if recorder.rng.random() < 0.5:
        process.kill()
    await recorder.call_until_answered("DELETE", f"/v1/members/{operator}?force=1")
    await asyncio.sleep(duration_s)
    process.kill()
    await enrol_again(recorder, process, operator)
    process.start()


def may_lose_store(recorder, operator):
    """Without --overlapping-losses, the registry and the neighbours must have recovered first."""
    if operator in recorder.revoked or not recorder.revisions[operator]:
        return False
    return recorder.arguments.overlapping_losses or not (
        recorder.is_registry_recovering
        or any(
            first == second
            or any(second in list_peers(each) for each in recorder.list_saved_documents(first))
            for other in recorder.recoveries
            for first, second in ((operator, other), (other, operator))
        )
    )


async def reserve_registry_loss(recorder):
    if recorder.arguments.overlapping_losses:
        return True
    if recorder.is_registry_recovering:
        return False
    recorder.is_registry_recovering, deadline_s = True, recorder.get_time() + 10
    while recorder.recoveries and recorder.get_time() < deadline_s:
        await asyncio.sleep(0.2)
    recorder.is_registry_recovering = not recorder.recoveries
    return recorder.is_registry_recovering


async def wait_for_registry_recovery(recorder):
    for operator in recorder.operators if not recorder.arguments.overlapping_losses else ():
        while operator not in recorder.revoked and not await recorder.read_assignment(operator):
            await asyncio.sleep(0.3)
    recorder.is_registry_recovering = False


async def take_snapshot(recorder, process, operator):
    """Return the files of the store, as a snapshot of the disk has them after a crash."""
    process.kill()
    files = {
        path: path.read_bytes() for path in recorder.cluster.get_directory(operator).glob("store.sqlite*")
    }
    process.start()
    await wait_until(lambda: recorder.read_status(operator), f"the API of {operator}", 120)
    return files


async def restore_store(recorder, operator, *arguments):
    result = await recorder.cluster.run_operator_command(operator, "restore", *arguments)
    if result.returncode:
        recorder.record_error("O4 restore failed", f"{operator} {arguments}: {result.stderr}")


async def damage_store(recorder, process, loss, snapshot):
    operator, kind, cluster = loss["operator"], loss["kind"], recorder.cluster
    directory = cluster.get_directory(operator)
    is_overwritten = kind == "old-disk" and recorder.rng.random() < 0.5
    for path in () if is_overwritten else directory.glob("store.sqlite*"):
        path.unlink()
    for path, content in snapshot.items():
        path.write_bytes(content)
    if kind == "old-disk":
        backup = loss["backup"] = recorder.backups[operator]
        await restore_store(
            recorder, operator, cluster.directory / backup["file"], *["--force"] * is_overwritten
        )
    elif kind in ("key-disk", "new-key-disk", "mirror-disk"):
        key = shutil.copy(directory / "recovery-key", cluster.directory / f"{operator}.key")
        shutil.rmtree(directory)
        if kind == "mirror-disk":
            await restore_store(recorder, operator, process.mirror_directory, f"--recovery-key={key}")
        else:
            await enrol_again(recorder, process, operator, [f"--recovery-key={key}"] * (kind == "key-disk"))
        if operator in recorder.watchers:  # It has the old token.
            recorder.watchers[operator].kill()


async def replace_store(recorder, process, kind, age_s):
    """Restart one operator of `process` on no store, or on a copy that is at least `age_s` old."""
    operator, snapshot = recorder.rng.choice(process.operators), {}
    lock = recorder.write_locks[operator]
    if kind == "mirror-disk" and not (process.mirror_directory and operator not in recorder.recoveries):
        return
    if kind == "old-disk":
        needs_backup = operator not in recorder.backups or recorder.rng.random() < 0.6
        if needs_backup and not await back_up_store(recorder, operator):
            return
        await asyncio.sleep(age_s)
    elif kind == "snapshot-disk":
        snapshot = await take_snapshot(recorder, process, operator)
        await asyncio.sleep(age_s)
    async with recorder.backup_locks[operator]:
        if lock.locked() or not may_lose_store(recorder, operator):
            return
        await lock.acquire()
        if is_recovering := operator in recorder.recoveries:
            await recorder.record_agent_revisions(operator)
        loss = recorder.recoveries[operator] = {"operator": operator, "kind": kind}
        if process.mirror_directory and kind != "new-key-disk" and not is_recovering:
            loss["mirrored_document"] = recorder.documents[operator]
        await scan_before_loss(recorder, operator)
        process.kill()
        loss["time_s"] = recorder.get_time()
        recorder.history["losses"].append(loss)
        await damage_store(recorder, process, loss, snapshot)
        process.start()
    recorder.start_task(recover_operator(recorder, operator, loss))


async def recover_operator(recorder, operator, loss):
    """Apply a file if the agent is frozen. It releases the write lock."""

    async def read_compared_status():
        status = await recorder.read_status(operator)
        return status and status["state"] not in UNCOMPARED_STATES and not status["is_restored"] and status

    try:
        await recorder.cluster.wait_for_session(operator, 300)
        status = await wait_until(read_compared_status, f"the recovery state of {operator}", 300)
        loss["restored_revision"], loss["is_frozen"] = (
            status["saved_revision"],
            status["needs_replacement"],
        )
        response = await wait_until(lambda: recorder.read_document(operator), "a document", 300)
        loss["stored_document"] = response.body
        if status["saved_revision"] and not status["needs_replacement"]:
            loss["restored_revision"] = response.etag
            recorder.record_observed_revision(
                operator, "RESTORE", response.etag, response.body, loss["time_s"] + 1e-6
            )
        else:
            await replace_lost_revisions(recorder, operator)
    finally:
        recorder.write_locks[operator].release()


async def replace_lost_revisions(recorder, operator):
    """Apply an older file or the latest one, until a write is saved."""
    earlier = recorder.list_saved_documents(operator)
    files = earlier[-12:] if recorder.rng.random() < 0.6 else earlier[-1:]
    stored = await wait_until(lambda: recorder.read_document(operator), "a document", 300)
    recorder.documents[operator], body = normalize_document(stored.body), create_file(recorder, files)
    while (write := await recorder.send_write(operator, "PUT", "/document", body, is_recovery=True))[
        "status"
    ] != 200:
        body = create_file(recorder, earlier[-1:])
        for cell in body["cells"].values() if write["status"] == 400 else ():  # Outside the band plan.
            cell["channels"] = list(range(1, recorder.arguments.channels - 1))
            cell.pop("locked", None)
    if recorder.rng.random() < 0.7:
        await recorder.read_assignment(operator, revision=write["revision"], timeout=4)
    await recorder.record_agent_revisions(operator)


async def supervise_recovery(recorder, operator):
    """Follow the agent's own revisions, and apply a file again if it is frozen again."""
    while True:
        await asyncio.sleep(0.4)
        if operator not in recorder.recoveries or operator in recorder.offline:
            continue
        async with recorder.write_locks[operator]:
            await recorder.record_agent_revisions(operator)
            if (await recorder.read_status(operator) or {}).get("needs_replacement"):
                await recorder.record_agent_revisions(operator)
                await replace_lost_revisions(recorder, operator)
            elif not recorder.arguments.overlapping_losses and (
                answer := await recorder.read_assignment(operator, timeout=1)
            ):
                await recorder.record_agent_revisions(operator)
                if {"assignment", "in_force"} & answer.keys() and set(
                    answer.get("unverified", ())
                ) <= recorder.revoked:
                    recorder.recoveries.pop(operator)["recovered_s"] = recorder.get_time()


async def replace_registry(recorder, kind, age_s):
    cluster, copy_directory = (
        recorder.cluster,
        recorder.cluster.directory / f"registry-{next(recorder.counter)}",
    )
    processes, first = cluster.coordinators + cluster.etcd_members, cluster.coordinators[0].directory
    copy_directory.mkdir()

    def list_paths():
        paths = [each.directory for each in cluster.etcd_members] or list(first.glob("registry.sqlite*"))
        return [path for path in paths if path.exists()]

    def copy_path(source, destination):
        (shutil.copytree if source.is_dir() else shutil.copy2)(source, destination)

    await wait_until(cluster.get_status, "a leader", 120)
    if kind == "restored-registry":
        if (
            await cluster.run_command(
                "cooperative", "backup", copy_directory / "backup", "--data-dir", first, check=False
            )
        ).returncode:
            return
    elif kind == "old-registry":
        for process in processes:
            process.kill()
        for path in (copied := list_paths()):
            copy_path(path, copy_directory / path.name)
        for process in processes:
            process.start()
        await wait_until(cluster.get_status, "a leader", 120)
    await asyncio.sleep(age_s)
    for process in processes:
        process.kill()
    recorder.history["losses"].append({"operator": None, "kind": kind, "time_s": recorder.get_time()})
    for path in list_paths():
        (shutil.rmtree if path.is_dir() else Path.unlink)(path)
    for path in copied if kind == "old-registry" else ():
        copy_path(copy_directory / path.name, path)
    for process in cluster.etcd_members:
        process.start()
    if kind == "restored-registry":

        async def restore_registry():
            arguments = (
                "cooperative",
                "restore",
                copy_directory / "backup",
                "--data-dir",
                first,
                *cluster.etcd_options,
            )
            return not (await cluster.run_command(*arguments, check=False)).returncode

        await wait_until(restore_registry, "cooperative restore")
    for process in cluster.coordinators:
        process.start()
    shutil.rmtree(copy_directory)
