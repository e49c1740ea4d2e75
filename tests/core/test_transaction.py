"""An agent reads its own writes within a step."""

from msgspec.msgpack import encode

from chanmesh.core.agent.storage.transaction import Transaction
from chanmesh.core.io import AgentOutput


def test_load_returns_the_pending_state_of_a_row():
    transaction = Transaction({key: encode(0) for key in ("a/1", "a/2", "b/1", "b/2", "b/3")})
    transaction.delete_prefix("a/")
    transaction.put("a/2", 1)
    transaction.put("b/1", 2)
    transaction.delete("b/2")
    expected = {"a/1": None, "a/2": 1, "b/1": 2, "b/2": None, "b/3": 0}
    assert {key: transaction.load(key, int) for key in expected} == expected
    transaction.move_to(output := AgentOutput())
    assert output.deleted_prefixes == ["a/"]
    assert output.writes == {"a/2": encode(1), "b/1": encode(2), "b/2": None}
