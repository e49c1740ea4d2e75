"""An agent reads its own writes within a step."""

from msgspec.msgpack import encode

from chanmesh.core.io import AgentOutput
from chanmesh.core.transaction import IndexedRows, MemoryRows, Table, Transaction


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


def test_table_loads_its_prefix_and_writes_only_its_changes():
    transaction = Transaction(MemoryRows({"a/02": encode(2), "a/01": encode(1), "b/03": encode(3)}))
    table = Table(transaction, "a/", bytes.fromhex, int)
    assert list(table.items()) == [(b"\1", 1), (b"\2", 2)]
    table.put(b"\4", 4)
    table.remove(b"\1", b"\5")
    assert table == {b"\2": 2, b"\4": 4}
    assert transaction.take_writes() == {"a/04": encode(4), "a/01": None}


def test_indexed_rows_scan_like_plain_ones():
    rows = dict.fromkeys(("b/2", "a", "b/1", "b", "b0", "c/1", "a/é"), b"")
    for prefix in ("", "a", "a/", "b/", "b/3", "c/", "d"):
        assert IndexedRows(rows).scan(prefix) == MemoryRows(rows).scan(prefix)
