"""--data-dir overrides a server that the environment names."""

from chanmesh.cli.operator.connection import find_endpoint


def test_flag_selects_the_agent_and_the_coordinator(live, monkeypatch):
    alder, birch = (live.add_operator(name, cells={name: {"channels": [1]}}) for name in ("alder", "birch"))
    endpoint = find_endpoint(birch.directory, None, None, None)
    for name, value in {"URL": endpoint.url, "OPERATOR": "birch", "TOKEN": endpoint.token}.items():
        monkeypatch.setenv(f"CHANMESH_{name}", value)
        monkeypatch.setenv(f"CHANMESH_COOPERATIVE_{name}", value)
    assert alder.read_json(f"status --data-dir {alder.directory}")["operator"] == "alder"
    assert alder.read_json("status")["operator"] == "birch"
    assert alder.read_json("cooperative status --data-dir replica0")["verdict"] == "solved"
