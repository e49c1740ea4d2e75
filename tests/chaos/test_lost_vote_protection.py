"""The history checker and an epoch that commits a vote which its voter loses before applying it."""

from chanmesh.testing.history.check import check_history
from chanmesh.testing.history.format import Decision, Fault, Healed, InForce, Initial, StoredVote
from tests.support.histories import DOCUMENT_A, DOCUMENT_B, ONLY_ONE, build_read, build_write


def list_violations(voted_channel):
    """Epoch 2 moves a/x to 1 and b/x to `voted_channel`. Then b loses its disk, and the registry is lost."""
    vote = StoredVote(1, (), {"x": voted_channel}, "lost")
    unverified = {"status": "incomplete", "unverified": ["a"]}
    events = [
        Initial(DOCUMENT_A),
        Initial(DOCUMENT_B),
        Decision(0, 1, {"a": InForce(1, "a1"), "b": InForce(1, "b1", vote="first")}, is_first=True),
        build_read("a", 1, 1, 1, {"x": 2, "y": 3}),
        build_read("b", 1, 1, 1, {"x": 1}),
        build_write("a", 2, "restriction", ONLY_ONE, 2),
        Decision(3, 2, {"a": InForce(2, "a2"), "b": InForce(1, "b1", vote="lost")}),
        build_read("a", 4, 2, 2, {"x": 1, "y": 3}),
        Fault(5, "disk_loss", lost_disks=("b",), votes={"b": [vote]}),
        Decision(6, 3, {}),
        build_read("a", 6.5, 3, 2, {"x": 1, "y": 3}),
        Decision(7, 4, {}),
        Decision(8, 5, {}),
        build_read("a", 9, 5, 2, {"x": 1, "y": 3}),
        Fault(10, "registry_loss", is_registry_lost=True),
        Decision(11, 100, {"a": InForce(2, "a2"), "b": InForce(1, "b1")}, is_first=True),
        build_read("a", 12, 100, 2, {"x": 1, "y": 3}, status="incomplete", unverified=["b"]),
        build_read("b", 12, 100, 1, {"x": 1}, **unverified),
        Healed(13, 5),
        Decision(14, 101, {"b": InForce(1, "b1", vote="last")}),
        build_read("a", 15, 101, 2, {"x": 1, "y": 3}),
        build_read("b", 15, 101, 1, {"x": 2}),
    ]
    return check_history(events).violations


def test_checker_accepts_a_committed_vote_that_two_losses_undo():
    assert list_violations(voted_channel=2) == []


def test_checker_reports_a_committed_vote_that_keeps_the_conflicting_channel():
    messages = [each.message for each in list_violations(voted_channel=1)]
    assert any("epoch 5 does not protect the channels that b was told" in each for each in messages)
