"""The rows of held nogoods: their eviction, and what a later attempt of the generation takes from them."""

from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Separation
from chanmesh.search.abt.messages import Backtrack, Eviction, LiteralValues, Subscribe
from chanmesh.search.abt.nogood_rows import decode_nogood_row
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import BoundConstraint
from chanmesh.search.options import SearchOptions
from chanmesh.search.sealing import LiteralCipher
from chanmesh.search.wire_types import Nogood
from tests.search.network import ATTEMPT_TAG, create_context

LINK_KEY = bytes(32)
PRIORITY = (0, 1)


def seal_channel(cell, channel):
    return LiteralCipher(LINK_KEY, ATTEMPT_TAG, "a").seal(cell, (channel, channel + 1), channel)


def create_engine(inherited=None, options=None):
    """a/x is tied to b, and a/y no longer is. Both have channel 1."""
    engine = SearchEngine("a", options or SearchOptions(), seed=0)
    engine.set_document(Document("a", {"x": Cell((1, 2), ("b",)), "y": Cell((1, 2))}))
    constraint = Separation(cells=("x", "b/x"), distance=1)
    engine.set_link("b", [BoundConstraint("x", "x", constraint, "k", True)], LINK_KEY)
    engine.set_view("b", {"x": 9})
    engine.begin_attempt(create_context(preferred={"x": 1, "y": 1}, inherited=inherited), 0.0)
    engine.step(0.0)
    return engine


def receive_items(engine, *items):
    engine.receive("b", PRIORITY, items)
    return engine.step(0.0)


def test_old_token_reveals_nothing_about_a_cell_that_is_no_longer_shared():
    subscribe = Subscribe(0, 0, (seal_channel("x", 1), seal_channel("y", 1)), b"")
    output = receive_items(create_engine(), subscribe)
    assert [item for _, _, item in output.items] == [LiteralValues(0, 2, b"\x01")]


def test_nogood_is_inherited_unless_it_assumes_an_offline_operator():
    nogood = Nogood(bytes(16), "b", ((("a", seal_channel("x", 1)),),))
    for offline, channel in [((), 2), (("c",), 1)]:
        rows = receive_items(create_engine(), Backtrack(replace(nogood, offline=offline), {})).writes
        engine = create_engine(inherited=rows)
        assert engine.values["x"] == 1
        output = receive_items(engine, Eviction())
        assert engine.values["x"] == channel
        assert (None in output.writes.values()) == bool(offline)


def test_inherited_nogood_waits_for_the_truths_and_priorities_of_this_attempt():
    token = bytes(88)
    nogood = Nogood(bytes(16), "b", ((("a", seal_channel("x", 1)),), (("c", token),)))
    first = create_engine()
    rows = receive_items(first, Backtrack(nogood, {"c": (9, 9)})).writes
    assert first.values["x"] == 2
    engine = create_engine(inherited=rows)
    (subscribe,) = [item for peer, _, item in receive_items(engine, Eviction()).items if peer == "c"]
    assert (engine.values["x"], subscribe.tokens, subscribe.truths) == (1, (token,), b"")
    engine.receive("c", (9, 9), [LiteralValues(subscribe.generation, 1, b"\x01")])
    engine.step(0.0)
    assert engine.values["x"] == 2


def test_nogoods_of_one_step_share_a_row_and_a_row_of_one_nogood_still_loads():
    items = [
        Backtrack(Nogood(bytes([channel] * 16), "b", ((("a", seal_channel("x", channel)),),)), {})
        for channel in (5, 6)
    ]
    writes = receive_items(create_engine(), *items).writes
    assert [decode_nogood_row(key, row) for key, row in writes.items() if "nogood/" in key] == [items]
    assert decode_nogood_row(f"nogood/{items[0].nogood.id.hex()}", encode(items[0])) == items[:1]
