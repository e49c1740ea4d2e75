"""Encodings that only a new protocol version may change, because both ends of a link compute them."""

from chanmesh.core.agent.link.state import LinkEnd, compute_link_digest, derive_literal_key
from chanmesh.model.rules import Allowed, Forbidden, Offset, Separation
from chanmesh.wire.declaration import Declaration

CELLS, MIRRORED_CELLS = ("x", "b/y"), ("y", "a/x")
CONSTRAINTS = (
    ("allowed", Allowed(CELLS, ((1, 4),))),
    ("forbidden", Forbidden(CELLS, ((1, 1), (2, 2)))),
    ("offset", Offset(CELLS, 3)),
    ("separation", Separation(CELLS, 2)),
)
FIRST = Declaration(bytes(range(16)), ("x",), CONSTRAINTS)
SECOND = Declaration(
    bytes(range(16, 32)),
    ("y", "z"),
    (),
    restricted=("y",),
    accepted=(("offset", Offset(MIRRORED_CELLS, 3)),),
    declined=(("separation", Separation(MIRRORED_CELLS, 2)),),
)
ENDS = LinkEnd(FIRST, (1,)), LinkEnd(SECOND, (4, 2**31 - 1))
TAG = bytes(range(32, 48))


def test_link_digest_is_frozen():
    assert compute_link_digest("a", "b", *ENDS, TAG).hex() == "15023266c153202d9a839d566c7b25ce"


def test_derived_keys_are_frozen():
    assert derive_literal_key(SECOND, FIRST)[:16].hex() == "4aa51c6f163d7b449b7a83c91de8a0d2"
