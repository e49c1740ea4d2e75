"""Instances and a run that make agents send every kind of message, for the tests of privacy."""

import copy
from random import Random

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.options import DEFAULT_AGENT_OPTIONS
from chanmesh.search.options import RegionOptions, SchedulerOptions, SearchOptions, SpaceOptions
from chanmesh.testing.simulator.instances import InstanceGenerator
from tests.support.cooperative import Cooperative

EAGER_SEARCH = SearchOptions(
    dead_ends_per_channel=1,
    scheduler=SchedulerOptions(
        stall_activity=0.2,
        stall_dead_end_count=1,
        global_stall_level=1,
        min_conflicts_tick_count=2,
    ),
    regions=RegionOptions(space_delay_s=0.0, dense_cell_count=2, dense_degree=0, space_period_s=600),
    spaces=SpaceOptions(count=64, max_count=64),
)


def create_documents(seed):
    """Return an instance without the cell fields that name a channel, since tests rewrite the domains."""
    documents = copy.deepcopy(InstanceGenerator(Random(seed)).documents)
    for document in documents.values():
        for name, cell in document["cells"].items():
            document["cells"][name] = {field: cell[field] for field in ("channels", "shared_with")}
    return documents


def exercise_protocol(documents, agent_options=DEFAULT_AGENT_OPTIONS):
    """A cold solve or its refutation and audit, a bypass, a nightly run, a rejoin and a what-if."""
    cooperative = Cooperative(*documents.values(), agent_options=agent_options)
    offline, online = list(documents)[:2]
    cooperative.stop_agent(offline)
    cells = {
        name: {"channels": cell["channels"][1:] or cell["channels"]}
        for name, cell in documents[online]["cells"].items()
    }
    cooperative.patch_document(online, {"cells": cells})
    cooperative.run_for(5)
    cooperative.start_agent(offline)
    cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(5)
    cooperative.lose_disk(online)
    cooperative.start_agent(online)
    cooperative.clients.supply_lost_document(online)
    cooperative.run_for(10)
    cells = {
        name: {"channels": cell["channels"][:1]}
        for name, cell in documents[offline]["cells"].items()
        if cell.get("shared_with")
    }
    cooperative.clients.ask_what_if(merge_patch(documents[offline], {"cells": cells}), timeout_s=5)
    cooperative.run_for(5)
    return cooperative
