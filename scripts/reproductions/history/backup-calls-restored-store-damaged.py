#!/usr/bin/env python3
"""After `restore --force`, `backup` reports the intact store as damaged."""

import sys

sys.dont_write_bytecode = True

from admin_steps import start_neighbours  # noqa: E402
from history_harness import run_reproduction  # noqa: E402


async def run_scenario(cluster, is_control):
    alder, _ = await start_neighbours(cluster)
    arguments = (cluster.directory / "alder.backup", "--data-dir", cluster.get_directory("alder"))
    await alder.terminate()
    await cluster.run_command("backup", *arguments)
    if not is_control:
        await cluster.run_command("restore", "--force", *arguments)
    backup = await cluster.run_command("backup", *arguments, check=False)
    cluster.print_event("backup:", backup.returncode, backup.stdout, backup.stderr)
    return "damaged" in backup.stderr


run_reproduction(run_scenario, __doc__)
