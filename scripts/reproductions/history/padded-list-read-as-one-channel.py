"""The zero-padded list `101 087 093` is read as the one channel 101087093, and is `solved`."""

from client_steps import run_logged, start_cluster, write_file
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    text = "087 093 101" if is_control else "101 087 093"
    path = write_file(cluster, "cells.csv", f"cell,channels\nnorth,{text}\nsouth,087 093\n")
    if (await run_logged(cluster, "alder", "apply", path, "--wait")).returncode:
        return False
    return (await cluster.get_json("alder"))["assignment"]["north"] not in (87, 93, 101)


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
