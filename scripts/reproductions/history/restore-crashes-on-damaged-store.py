#!/usr/bin/env python3
"""`restore --force` of an intact backup fails because of one flipped bit in the store that it replaces."""

import sqlite3
import sys
from contextlib import closing

sys.dont_write_bytecode = True

from admin_steps import start_neighbours  # noqa: E402
from history_harness import HarnessError, run_reproduction  # noqa: E402

KEY = b"link/birch"


def flip_key_type(store_path):
    """Flip the lowest bit of the serial type of `KEY` in the index, which makes the BLOB a TEXT."""
    content = bytearray(store_path.read_bytes())
    record = bytes([3, 12 + 2 * len(KEY), 1]) + KEY
    while (offset := content.find(record)) >= 0:
        content[offset + 1] ^= 1
    store_path.write_bytes(content)
    with closing(sqlite3.connect(store_path)) as store:
        if store.execute("PRAGMA integrity_check").fetchone() == ("ok",):
            raise HarnessError(f"the index entry of {KEY!r} was not found")


async def run_scenario(cluster, is_control):
    alder, _ = await start_neighbours(cluster)
    for operator in ("ash", "aspen", "beech", "cedar"):
        await cluster.start_agent(operator)
        cells = {"west": {"channels": [7], "shared_with": ["alder"]}}
        await cluster.save_document(operator, "PUT", {"cells": cells})
    directory, backup_path = cluster.get_directory("alder"), cluster.directory / "alder.backup"
    await alder.terminate()
    await cluster.run_command("backup", backup_path, "--data-dir", directory)
    if not is_control:
        flip_key_type(directory / "store.sqlite")
    restore = await cluster.run_operator_command("alder", "restore", "--force", backup_path)
    cluster.print_event("restore:", restore.returncode, restore.stdout, restore.stderr[-300:])
    return restore.returncode != 0


run_reproduction(run_scenario, __doc__)
