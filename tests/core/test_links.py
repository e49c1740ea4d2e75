"""Encodings that are frozen, because neighbours on other releases and the registry hold their results."""

from msgspec.structs import replace

from chanmesh.core.agent.link.recovery import compute_fingerprint, derive_recovery_key
from chanmesh.core.agent.link.state import LinkEnd, compute_digest, derive_literal_key
from chanmesh.model.rules import Allowed, Forbidden, Offset, Separation
from chanmesh.protocol.declaration import Declaration
from chanmesh.protocol.peer import HeldEnd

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
    assert compute_digest(*ENDS, TAG, (None, None)).hex() == "2a268d7b79c86a5ce815a971bac81502"
    assert (
        compute_digest(*ENDS, TAG, (HeldEnd(FIRST, {"x": 2}, TAG), None)).hex()
        == "4b9821d8e84ff3beefb782a3d6b37999"
    )


def test_fingerprint_is_frozen_and_independent_of_nonces_and_order():
    fingerprint = compute_fingerprint(TAG, [("b", FIRST), ("a", SECOND)])
    assert fingerprint.to_bytes(16).hex() == "06c653169f2f9057dfb4beccff2bfbce"
    assert compute_fingerprint(TAG, [("a", SECOND), ("b", replace(FIRST, nonce=TAG))]) == fingerprint


def test_derived_keys_are_frozen():
    assert derive_recovery_key(bytes(range(32))).hex() == "4708c054df650eeb6b21179d2de2e7ee"
    assert derive_literal_key(SECOND, FIRST)[:16].hex() == "4aa51c6f163d7b449b7a83c91de8a0d2"
