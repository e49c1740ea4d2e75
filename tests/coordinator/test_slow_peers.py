"""Two agents whose link is too slow for the timers of an attempt."""

from chanmesh.agent.host import Host, HostSettings
from chanmesh.core.options import LeaderOptions
from chanmesh.model.parsing import parse_document
from tests.support import control_plane as helpers
from tests.support.control_plane import Cooperative, reserve_address, wait_until
from tests.support.slow_link import SlowLink
from tests.support.transport import run_async


@run_async
async def test_large_declaration_commits_without_a_peer_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(helpers, "LEADER_OPTIONS", LeaderOptions(reconnect_timeout_s=2, stall_timeout_s=5))
    async with Cooperative(tmp_path) as cooperative:
        hosts, links = {}, []
        for name, peer in (("alder", "birch"), ("birch", "alder")):
            cooperative.provision(name)
            address = reserve_address(cooperative)
            links.append(await cooperative.enter_async_context(SlowLink(address, 100_000)))
            host = Host(HostSettings(tmp_path / name, address, links[-1].address))
            hosts[name] = await cooperative.enter_async_context(host)
            document = {"operator": name, "cells": {"x": {"channels": [1, 2], "shared_with": [peer]}}}
            await host.services[name].replace_document(parse_document(document), None, None)
        cores = {name: await host.runners[name].wait_for_core() for name, host in hosts.items()}
        await wait_until(lambda: all(core.in_force and core.links for core in cores.values()))
        rows = [[100_000 + first, 100_000 + second] for first in range(270) for second in range(270)]
        document["constraints"] = {"k": {"type": "forbidden", "cells": ["x", "alder/x"], "tuples": rows}}
        document["cells"]["x"]["channels"] = [channel := cores["alder"].in_force.assignment["x"]]
        rows.append([channel, channel])
        await hosts["birch"].services["birch"].replace_document(parse_document(document), None, None)
        await wait_until(lambda: cores["birch"].in_force.revision == 2, timeout_s=40)
        assert cores["birch"].counters["peer_timeout_count"] == 0
        assert 800_000 < sum(link.byte_counts.total() for link in links) < 2_000_000
