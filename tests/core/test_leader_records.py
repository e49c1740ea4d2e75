"""The leader stores each member's sealed rows with its vote, and returns them only to their owner."""

from msgspec.msgpack import encode

from chanmesh.core.leader import StartKind, shared_records
from chanmesh.wire.control import SealedRecord
from tests.support.scripted_leader import ScriptedLeader


def fetch_record(script, operator):
    return script.send_sync(operator, requests_record=True).record


def test_vote_writes_only_its_pages_in_the_transaction_of_its_epoch():
    script = ScriptedLeader()
    assert script.cast_vote("a", SealedRecord(b"first", 3, {0: b"p0", 1: b"p1", 2: b"p2"}), ())
    assert script.cast_vote("a", SealedRecord(b"second", 2, {1: b"q1"}))
    pages = {key: row for key, row in script.writes.items() if key.startswith("page/")}
    assert pages == {"page/a/1": encode(b"q1"), "page/a/2": None}
    assert {"head/a", "header"} <= script.writes.keys()
    script.start_term(StartKind.CONTINUED)
    assert fetch_record(script, "a") == SealedRecord(b"second", 2, {0: b"p0", 1: b"q1"})


def test_rows_reach_only_their_owner_and_only_on_request():
    script = ScriptedLeader()
    script.cast_vote("a", SealedRecord(b"head of a", 1, {0: b"page of a"}), ("b",))
    script.cast_vote("b", SealedRecord(b"head of b"), ("a",))
    assert script.send_sync("a").record is None
    assert fetch_record(script, "b") == SealedRecord(b"head of b")
    assert b"of a" not in encode((script.updates["b"], script.entries["b"]))
    assert fetch_record(script, "c") is None


def test_page_above_the_limit_of_a_record_is_omitted_and_the_vote_commits(monkeypatch):
    monkeypatch.setattr(shared_records, "MAX_RECORD_BYTES", 10)
    script = ScriptedLeader()
    assert script.cast_vote("a", SealedRecord(b"head", 2, {0: b"four", 1: b"five."}), ())
    assert script.cast_vote("a", SealedRecord(b"head", 2, {0: b"six..."}))
    assert fetch_record(script, "a").pages == {0: b"", 1: b"five."}


def test_removal_deletes_the_rows_and_keeps_the_last_saved_revision():
    script = ScriptedLeader()
    script.cast_vote("a", SealedRecord(b"head", 1, {0: b"page"}), ())
    script.leader.remove_member("a")
    script.run_for(0)
    assert not [key for key in script.rows if key.startswith(("head/", "page/"))]
    revision = script.saved.pop("a")
    update = script.send_sync("a", requests_record=True)
    assert (update.record, update.stamp, update.saved) == (None, b"", revision)
