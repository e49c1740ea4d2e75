"""The tokens and rows of held nogoods."""

from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Separation
from chanmesh.search.abt.nogood_rows import decode_nogood_row
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import BoundConstraint
from chanmesh.search.options import SearchOptions
from chanmesh.search.sealing import LiteralCipher
from chanmesh.wire.fields import Nogood
from chanmesh.wire.search.abt import Backtrack, LiteralValues, Subscribe
from tests.support.search_network import ATTEMPT_TAG, create_context

LINK_KEY = bytes(32)
PRIORITY = (0, 1)


def seal_channel(cell, channel):
    return LiteralCipher(LINK_KEY, ATTEMPT_TAG, "a").seal(cell, (channel, channel + 1), channel)


def create_engine(options=None):
    """a/x is tied to b, and a/y no longer is. Both have channel 1."""
    engine = SearchEngine("a", options or SearchOptions(), seed=0)
    engine.set_document(Document("a", {"x": Cell((1, 2), ("b",)), "y": Cell((1, 2))}))
    constraint = Separation(cells=("x", "b/x"), distance=1)
    engine.set_link("b", [BoundConstraint("x", "x", constraint, "k", True)], LINK_KEY)
    engine.set_view("b", {"x": 9})
    engine.begin_attempt(create_context(preferred={"x": 1, "y": 1}), 0.0)
    engine.step(0.0)
    return engine


def receive_items(engine, *items):
    engine.receive("b", PRIORITY, items)
    return engine.step(0.0)


def test_old_token_reveals_nothing_about_a_cell_that_is_no_longer_shared():
    subscribe = Subscribe(0, 0, (seal_channel("x", 1), seal_channel("y", 1)), b"")
    output = receive_items(create_engine(), subscribe)
    assert [item for _, _, item in output.items] == [LiteralValues(0, 2, b"\x01")]


def test_nogoods_of_one_step_share_a_row():
    items = [
        Backtrack(Nogood(bytes([channel] * 16), "b", ((("a", seal_channel("x", channel)),),)), {})
        for channel in (5, 6)
    ]
    writes = receive_items(create_engine(), *items).writes
    assert [decode_nogood_row(row) for key, row in writes.items() if "nogood/" in key] == [items]
