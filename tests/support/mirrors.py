"""A live operator with a mirror."""

import shutil

from chanmesh.agent.api.metrics import render_metrics
from chanmesh.agent.store import open_existing
from chanmesh.model.clearance import RetuningCounts

CELLS = {"harbour": {"channels": [1, 2], "current": 1, "shared_with": ["birch"]}}


def add_mirrored_operator(live, tmp_path):
    alder = live.add_operator("alder")
    alder.stop_agent()
    alder.mirror_directory = tmp_path / "second-disk" / "mirror"
    alder.start_agent()
    alder.apply_document(cells=CELLS)
    return alder


def get_mirror_path(operator):
    (path,) = operator.mirror_directory.glob("*.mirror")
    return path


def read_metrics(operator):
    status = operator.call_client(lambda client: client.get_status())
    text = render_metrics(status, RetuningCounts(0, 0.0, 0, 0), {}).decode()
    samples = (line.split() for line in text.splitlines() if "operator=" in line)
    return {name.removeprefix("chanmesh_agent_").partition("{")[0]: float(value) for name, value in samples}


def take_snapshot(operator):
    operator.stop_agent()
    snapshot = shutil.copytree(operator.directory, operator.directory.with_name("snapshot"))
    operator.start_agent()
    return snapshot


def roll_back_disk(operator, snapshot):
    operator.stop_agent()
    shutil.rmtree(operator.directory)
    shutil.copytree(snapshot, operator.directory)


def replace_channel_list(operator):
    """Turn the list [1, 2] into [1, 3], which leaves a store that loads and is consistent."""
    with open_existing(operator.directory / "store.sqlite") as store:
        query = "SELECT key, value FROM entries WHERE CAST(key AS TEXT) LIKE 'document/%'"
        ((key, value),) = store.execute(query).fetchall()
        damaged = value.replace(b"\x92\x01\x02", b"\x92\x01\x03")
        assert damaged != value
        store.execute("UPDATE entries SET value = ? WHERE key = ?", (damaged, key))
