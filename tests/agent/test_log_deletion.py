"""The end of a long search does not delay the store's other writes."""

from contextlib import closing

import pytest

from chanmesh.agent.store import Store
from chanmesh.core.agent.storage.attempt_rows import MAX_GENERATION_COUNT, AttemptRows, _get_prefix
from chanmesh.core.io import AgentOutput
from chanmesh.core.transaction import Transaction
from chanmesh.search.derivation import format_log_key
from chanmesh.wire.control import NO_REVISION
from chanmesh.wire.peer import AttemptId, AttemptKind
from tests.support.live import LiveCooperative, poll_until

ROW_BYTES = 4_096
LOG_BYTES = 32 * 2**20
MAX_DELETED_BYTES = 16 * 2**20
"""About 0.25 s at the measured rate, which is the step delay of an overloaded agent."""


def test_commit_deletes_a_bounded_part_of_a_large_derivation_log(tmp_path):
    prefix = _get_prefix(1)
    keys = [prefix + format_log_key(index.to_bytes(16)) for index in range(LOG_BYTES // ROW_BYTES)]
    with closing(Store(tmp_path / "store.sqlite", "a")) as store:
        store.stage([], dict.fromkeys(keys, bytes(ROW_BYTES)))
        store.commit()
        transaction, output = Transaction(store), AgentOutput()
        AttemptRows(transaction).delete_rows(1)
        transaction.put("unrelated", 1)
        transaction.move_to(output)
        store.stage(output.deleted_prefixes, output.writes)
        initial_change_count = store._connection.total_changes
        store.commit()
        changed_row_count = store._connection.total_changes - initial_change_count
    assert changed_row_count <= MAX_DELETED_BYTES // ROW_BYTES


def start_deletion(store):
    store.stage([], {f"attempt/1/{index}": b"old" for index in range(5_000)})
    store.commit()
    store.stage(["attempt/1/"], {})
    store.commit()
    assert store.has_pending_deletions


@pytest.mark.parametrize("rows", [{}, {"attempt/1/998": b"new"}], ids=["ended", "joined_again"])
def test_partly_deleted_rows_stay_deleted_after_a_restart(tmp_path, rows):
    with closing(Store(tmp_path / "store.sqlite", "a")) as store:
        start_deletion(store)
    for _ in range(6):
        with closing(Store(store.path, "a")) as store:
            store.stage([], rows)
            assert (dict(store.scan("")), store.get("attempt/1/999")) == (rows, None)
            store.commit()
            assert dict(store.scan("")) == rows
    assert not store.has_pending_deletions


def commit_transaction(store, transaction):
    """Return the number of changed rows."""
    output, initial_change_count = AgentOutput(), store._connection.total_changes
    transaction.move_to(output)
    store.stage(output.deleted_prefixes, output.writes)
    store.commit()
    return store._connection.total_changes - initial_change_count


@pytest.mark.parametrize("is_restarted", [False, True])
def test_rejoined_attempt_does_not_wait_for_the_deletion_of_its_log(tmp_path, is_restarted):
    attempt = AttemptId(1, 1, AttemptKind.CHANGE, ("a",))
    log = {format_log_key(index.to_bytes(16)): b"\xc0" for index in range(LOG_BYTES // ROW_BYTES)}
    with closing(Store(tmp_path / "store.sqlite", "a")) as store:
        rows = AttemptRows(transaction := Transaction(store))
        for value in (b"\x01", b"\x02"):
            rows.write_rows(attempt, NO_REVISION, log | {"old": value})
            commit_transaction(store, transaction)
            rows.delete_rows(1)
            if is_restarted:
                commit_transaction(store, transaction)
                rows = AttemptRows(transaction)
            rows.write_rows(attempt, NO_REVISION, {"new": value})
            assert commit_transaction(store, transaction) <= MAX_DELETED_BYTES // ROW_BYTES
            assert AttemptRows(transaction).load_state(1) == {"new": value}
        rows.delete_rows(1)
        commit_transaction(store, transaction)
        assert not store.scan("attempt/")


def test_generations_are_bounded_and_a_stored_attempt_keeps_its_own(tmp_path):
    with closing(Store(tmp_path / "store.sqlite", "a")) as store:
        rows = AttemptRows(transaction := Transaction(store))
        rows.delete_rows(1)
        rows.write_rows(AttemptId(1, 1, AttemptKind.CHANGE, ("a",)), NO_REVISION, {"key": b"\x01"})
        for number in range(2, 3 * MAX_GENERATION_COUNT):
            rows.delete_rows(number)
        commit_transaction(store, transaction)
        assert len(store.scan("attempt_generation/")) == MAX_GENERATION_COUNT + 1
        assert AttemptRows(transaction).load_state(1) == {"key": b"\x01"}


def test_idle_agent_resumes_a_deletion_after_a_restart(tmp_path, monkeypatch):
    with LiveCooperative(tmp_path) as live:
        monkeypatch.setattr("chanmesh.agent.store.MAX_DELETED_ROW_COUNT", 200)
        alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
        alder.stop_agent()
        with closing(Store(alder.directory / "store.sqlite", "alder")) as store:
            start_deletion(store)
        alder.start_agent()
        poll_until(lambda: not alder.host.runners["alder"]._store.has_pending_deletions)
