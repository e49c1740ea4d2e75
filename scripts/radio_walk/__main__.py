"""Runs one walk, and exits with 1 after a violation. CHANMESH is the executable.

Four operators retune by hook, by hook with --per-cell, from `GET /cells`, and from `POST /instructions`.
The relations are fixed, so no start may conflict with a radio that is on.
"""

import argparse
import contextlib
import json
import os
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from scripts.radio_walk.cluster import Cooperative
from scripts.radio_walk.walk import Walk

FLAGS = {
    "--faults": "kill, stop and pause processes, cut agents off from the coordinator, and restore stores",
    "--plans": "withdraw channels, with and without a deadline",
    "--observation": "switch the observation mode, and state stray channels",
    "--types": "also draw max_separation and offset; the cells of an unsatisfiable draw count as stuck",
    "--acceptances": "accept each constraint, instead of sharing the cells",
}


def main():
    parser = argparse.ArgumentParser(prog="python -m scripts.radio_walk", description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--round-count", type=int, default=4)
    parser.add_argument("--step-count", type=int, default=25, help="the steps of each round")
    parser.add_argument("--log", type=Path, help="copy the log of the walk to this file")
    for flag, description in FLAGS.items():
        parser.add_argument(flag, action="store_true", help=description)
    options = parser.parse_args()
    product = os.environ.get("CHANMESH") or str(Path(sys.executable).with_name("chanmesh"))
    for name in [name for name in os.environ if name.startswith("CHANMESH_")]:
        del os.environ[name]
    with (
        tempfile.TemporaryDirectory(prefix="walk-", ignore_cleanup_errors=True) as directory,
        contextlib.closing(Cooperative(product, Path(directory))) as cooperative,
    ):
        cooperative.start_coordinator()
        walk = Walk(cooperative, options)
        try:
            walk.run_rounds()
        finally:
            if options.log:
                shutil.copy(walk.log.path, options.log)
        counts = Counter(record["kind"] for record in walk.log.read_records())
    print(json.dumps({"seed": options.seed, "violations": walk.violations, "record_counts": counts}))
    return bool(walk.violations)


if __name__ == "__main__":
    sys.exit(main())
