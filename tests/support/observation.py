"""A scripted cooperative in the observation mode."""

from chanmesh.testing.simulator.administrator import Administrator
from tests.support.radios import RadioCooperative, create_cell_document


def set_mode(cooperative, mode, duration_s=15):
    Administrator(cooperative.cluster, cooperative.recorder).set_mode(mode == "observe")
    cooperative.run_for(duration_s)


def start_observation(*documents, **clients):
    """The members save their first documents in the observation mode."""
    cooperative = RadioCooperative(is_solved=False, **clients)
    cooperative.start_batch()
    set_mode(cooperative, "observe", 0)
    for document in documents:
        cooperative.cluster.add_agent(document["operator"])
    cooperative.run_for(2)
    for document in documents:
        cooperative.documents[document["operator"]] = document
        cooperative.clients.save_document(document)
    cooperative.run_for(15)
    return cooperative


def create_observed_pair(**clients):
    """a/x and b/x are both on channel 1, against the constraint `b` of a."""
    documents = (create_cell_document("a", [1, 2, 3], "b", "b"), create_cell_document("b", [1, 2, 3], "a"))
    return start_observation(*documents, **clients)


def read_conflicts(cooperative):
    return {name: cooperative.read_latest(name).conflicts for name in cooperative.agents}
