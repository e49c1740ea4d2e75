"""After an agent has started on a disk without free inodes, `watch` never reports another change."""

import asyncio
import json
import subprocess

from client_steps import build_separation, require_condition, run_logged, start_cluster, write_file
from history_harness import run_reproduction, wait_until

# While the file $NO_INODES exists, creating a file fails with ENOSPC, as on a disk without free inodes.
SHIM_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int create_file(const char *path, int flags, int mode) __asm__("open64");
int create_file(const char *path, int flags, int mode) {
    if ((flags & O_CREAT) && access(path, F_OK) && !access(getenv("NO_INODES"), F_OK)) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cells = {"x": {"channels": [1, 2], "current": 1, "shared_with": ["birch"]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    constraints = {"k": build_separation("y", "alder/x")}
    await cluster.save_document(
        "birch", "PUT", {"cells": {"y": {"channels": [2]}}, "constraints": constraints}
    )
    log_path = cluster.directory / "events.jsonl"
    log_path.touch()

    async def read_events():
        return [json.loads(line) for line in log_path.read_text().splitlines()]

    arguments = ["--data-dir", cluster.get_directory("alder"), "--exec", f"cat >> {log_path}"]
    watch = subprocess.Popen([cluster.executable, "watch", *arguments], stdout=subprocess.DEVNULL)
    try:
        await wait_until(read_events, "the first run of the command")
        process = cluster.operator_processes["alder"]
        process.kill()
        library, flag = cluster.directory / "shim.so", cluster.directory / "no-inodes"
        source = write_file(cluster, "shim.c", SHIM_SOURCE)
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
        if not is_control:
            flag.touch()
        process.command = ["env", f"LD_PRELOAD={library}", f"NO_INODES={flag}", *process.command]
        process.start()
        process.command = process.command[3:]
        await asyncio.sleep(4)
        require_condition(process.child.poll() is None, process.log_path.read_text()[-600:])
        flag.unlink(missing_ok=True)
        await cluster.wait_for_session("alder")
        result = await cluster.save_document("birch", "PATCH", {"cells": {"y": {"channels": [1]}}}, 40)
        cluster.print_event("birch:", result)
        require_condition(result["status"] == "solved", "birch's change is not solved")
        cluster.print_event("alder's API:", await cluster.get_json("alder"))
        await asyncio.sleep(5 if is_control else 40)
        await run_logged(cluster, "alder", "get")
        events = await read_events()
        cluster.print_event("watch is running:", watch.poll() is None, "last run:", events[-1])
        return events[-1]["assignment"] != {"x": 2}
    finally:
        watch.kill()


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
