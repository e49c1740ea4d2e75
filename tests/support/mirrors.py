"""A live operator with a mirror."""

from chanmesh.agent.api.metrics import render_metrics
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
