"""The save of a document agrees with the what-if that asked the neighbours about it."""

from tests.support.cooperative import Cooperative, create_document


def test_save_takes_the_channels_with_which_its_what_if_fits():
    """The declarer b would move first, but it is offline during the what-if."""
    a, b = create_document("a", [1, 2]), create_document("b", [1, 3], differs_from="a")
    cooperative = Cooperative(create_document("c", [1]))
    for document in (a, b):
        document["cells"]["x"]["current"] = 1
    a["cells"]["y"] = {"channels": [5], "shared_with": ["b"]}
    for document in (a, b):
        cooperative.add_member(document)
        cooperative.run_for(5)
    cooperative.stop_agent("b")
    a["cells"]["x"]["shared_with"] = ["b"]
    answers = cooperative.clients.ask_what_if(a, 10)
    cooperative.run_for(10)
    assert [(each.status, each.assignment) for each in answers] == [("fits", {"x": 2, "y": 5})]
    cooperative.start_agent("b")
    cooperative.clients.save_document(a)
    assert [cooperative.read_latest(name).channels["x"] for name in "bab"] == [1, 2, 1]
    cooperative.check_promises()
