"""The random delay before an agent's first values in a cold attempt."""

from chanmesh.search.options import SearchOptions
from chanmesh.testing.workloads.generate import generate_scenario
from tests.support.search_network import SearchNetwork
from tests.support.search_scenarios import assert_solution, build_documents

PAIR = build_documents({"first/c": [1, 2], "second/c": [1, 2]}, [("first/c", "second/c")])


def count_repeated_frames(documents, window_s):
    network = SearchNetwork(documents, SearchOptions(cold_start_window_s=window_s)).start()
    assert network.run() == "solved"
    assert_solution(documents, network.get_values())
    return network.frame_count - sum(len(sharing.declarations) for sharing in network.sharings.values())


def test_the_window_saves_most_frames_after_the_first_of_each_link():
    documents = generate_scenario("medium", 300, 1)
    assert 0 < 2 * count_repeated_frames(documents, 0.5) < count_repeated_frames(documents, 0)


def test_an_agent_starts_once_all_its_neighbours_have():
    network = SearchNetwork(PAIR, SearchOptions(cold_start_window_s=1_000)).start()
    frame_times = []
    network.on_frame = lambda sender, receiver, items: frame_times.append(network.now) or items
    assert network.run(1_001) == "solved"
    first_at, second_at = frame_times
    assert first_at > 1 and second_at - first_at < 0.5


def test_a_change_is_not_delayed():
    committed = {"first": {}, "second": {"c": 1}}
    network = SearchNetwork(PAIR, SearchOptions(cold_start_window_s=1_000), committed=committed)
    assert network.start(["first"]).run(1) == "solved"
