#!/usr/bin/env python3
"""After `restore`, an unforced `apply` of an older file shares a cell again whose consent was withdrawn."""

import json
import sys

sys.dont_write_bytecode = True

from history_harness import HarnessError, run_reproduction  # noqa: E402


async def run_scenario(cluster, is_control):
    async def run_checked(*arguments):
        if (result := await cluster.run_operator_command("alder", *arguments)).returncode:
            raise HarnessError(f"{arguments}: {result}")

    await cluster.start_coordinators()
    process = await cluster.start_agent("alder")
    await cluster.start_agent("birch")
    file_path, backup_path = cluster.directory / "alder.json", cluster.directory / "alder.backup"
    cells = {"x": {"channels": [1, 2], "current": 1, "shared_with": ["birch"]}}
    file_path.write_text(json.dumps({"operator": "alder", "cells": cells}))
    await run_checked("apply", file_path, "--wait")
    constraint = {"type": "separation", "cells": ["y", "alder/x"], "distance": 1}
    document = {"cells": {"y": {"channels": [3]}}, "constraints": {"k": constraint}}
    await cluster.save_document("birch", "PUT", document)
    await run_checked("backup", backup_path)
    await run_checked("unshare", "x", "birch", "--wait")
    await cluster.save_document("birch", "PATCH", {"cells": {"y": {"channels": [1]}}})
    print("after the withdrawal:", await cluster.get_json("alder"), await cluster.get_json("birch"))
    if not is_control:
        process.kill()
        for path in cluster.get_directory("alder").glob("store.sqlite*"):
            path.unlink()
        await run_checked("restore", backup_path)
        process.start()
        await cluster.wait_for_session("alder")
    result = await cluster.run_operator_command("alder", "apply", file_path, "--wait")
    print("apply exits with", result.returncode, result.stdout, result.stderr)
    listing = await cluster.get_json("alder", "/neighbour-constraints")
    print(await cluster.get_json("alder"), listing)
    return any(item["bound"] for item in listing)


run_reproduction(run_scenario, __doc__)
