"""A simulated cooperative whose local search runs without end."""

from chanmesh.core.options import AgentOptions
from tests.support.cooperative import Cooperative, create_document
from tests.support.regions import LANES

NAMES = [f"op{index}" for index in range(9)]


def start_lanes(options=LANES):
    """Return a cooperative whose lanes search a clique with one channel too few."""
    documents = [
        create_document(name, list(range(1, len(NAMES))), NAMES[:index], NAMES[index + 1 :])
        for index, name in enumerate(NAMES)
    ]
    cooperative = Cooperative(*documents, agent_options=AgentOptions(search=options), is_solved=False)
    cooperative.start_batch()
    assert cooperative.run_until(lambda: cooperative.agents["op0"].agent.counters["datagram_count"] > 50, 60)
    return cooperative
