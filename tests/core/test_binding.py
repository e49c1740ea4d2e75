"""Validation of a peer's declaration, and the constraints that two declarations bind."""

import msgspec
import pytest
from msgspec.structs import replace

from chanmesh.core.consent.binding import bind_constraints, find_unbound, validate_declaration
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.errors import PeerProtocolError
from chanmesh.migration.consent import add_implied_consent
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Allowed, Forbidden, Offset, Separation
from chanmesh.model.terms import mirror_constraint
from chanmesh.wire.declaration import Declaration

CELLS = ("x", "b/y")


def create_declaration(constraint):
    return Declaration(bytes(16), ("x",), (("k", constraint),))


@pytest.mark.parametrize(
    ("valid", "invalid"),
    [
        (Separation(CELLS, 0), Separation(CELLS, -1)),
        (Offset(CELLS, 2**31 - 1), Offset(CELLS, 2**31)),
        (Forbidden(CELLS, ()), Forbidden(CELLS, ((),))),
        (Allowed(CELLS, ((0, 1),)), Allowed(CELLS, ((0, 2**31),))),
        (Separation(CELLS, 1), Separation((*CELLS, "b/z"), 1)),
        (Separation(CELLS, 1), Separation(("undeclared", "b/y"), 1)),
        (Separation(CELLS, 1), Separation(("x", "c/y"), 1)),
    ],
)
def test_invalid_constraint_is_a_protocol_error(valid, invalid):
    validate_declaration(create_declaration(valid), "b")
    with pytest.raises(PeerProtocolError, match="constraint 'k'"):
        validate_declaration(create_declaration(invalid), "b")


def create_document(operator, shared_with=(), **sections):
    return Document(operator, dict.fromkeys("xy", Cell((1, 2), tuple(shared_with))), **sections)


def get_declaration(document, peer, previous=None):
    declaration = (
        DeclarationIndex(previous or document, b"secret").derive_index(document).get_declaration(peer)
    )
    validate_declaration(declaration, peer)
    return declaration


def list_bound(first, second):
    """Return the bound terms by name, after checking that both ends compute the same."""
    bound = bind_constraints(first, second)
    mirrored = [(b.peer_cell, b.own_cell, b.constraint, b.name, not b.is_own) for b in bound]
    assert set(mirrored) == set(bind_constraints(second, first))
    return {entry.name: entry.constraint for entry in bound}


TABLE = Forbidden(CELLS, ((1, 2), (1, 1)))
MIRRORED_TABLE = Forbidden(("y", "a/x"), ((1, 1), (2, 1)))


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, {}),
        ({"shared_with": "a"}, {"k": TABLE}),
        ({"accepted": {"a/k": MIRRORED_TABLE}}, {"k": TABLE}),
        ({"accepted": {"a/other": MIRRORED_TABLE}}, {}),
        ({"declined": {"a/k": MIRRORED_TABLE}}, {}),
        ({"constraints": {"own": Offset(("y", "a/x"), 1)}}, {}),
        ({"constraints": {"own": MIRRORED_TABLE}}, {"k": TABLE, "own": MIRRORED_TABLE}),
        ({"accepted": {"a/k": Forbidden(("y", "a/x"), ((1, 2),))}}, {"k": Forbidden(CELLS, ((2, 1),))}),
        ({"accepted": {"a/k": Offset(("x", "a/x"), 1)}}, {"k": Offset(("x", "b/x"), 1)}),
        ({"accepted": {"a/k": Offset(("y", "a/y"), 1)}}, {}),
        ({"accepted": {"a/k": Offset(("y", "a/x"), 1)}, "shared_with": "a"}, {"k": TABLE}),
    ],
)
def test_constraint_binds_only_on_consented_terms(fields, expected):
    document = create_document("a", constraints={"k": TABLE})
    accepted = fields.get("accepted", {}).get("a/k", MIRRORED_TABLE)
    previous = create_document("a", constraints={"k": mirror_constraint(accepted, "b")})
    declarer = get_declaration(document, "b", previous)
    other = get_declaration(create_document("b", **fields), "a")
    assert list_bound(declarer, other) == expected
    assert find_unbound(declarer, other) == ([] if expected.get("k") == TABLE else [("k", TABLE)])
    assert list_bound(get_declaration(document, "b"), other) == (
        expected if expected.get("k") == TABLE else {}
    )


@pytest.mark.parametrize("is_link_known", [True, False])
def test_upgrade_keeps_the_constraints_that_released_versions_bound(is_link_known):
    a = create_document("a", constraints={"k": TABLE, "unbound": Offset(("y", "b/x"), 1)})
    b = create_document("b", constraints={"own": Offset(("y", "a/x"), 1)})
    stored_a, stored_b = (
        msgspec.msgpack.decode(msgspec.msgpack.encode((d.nonce, d.cells, d.constraints)), type=Declaration)
        for d in (get_declaration(a, "b"), get_declaration(b, "a"))
    )
    a = add_implied_consent(a, {"b": stored_b if is_link_known else None})
    b = add_implied_consent(b, {"a": stored_a if is_link_known else None})

    for first in (stored_a, get_declaration(a, "b")):
        for second in (stored_b, get_declaration(b, "a")):
            assert list_bound(first, second).keys() == {"k", "own"}
    assert add_implied_consent(b, {"a": stored_a}) is b
    later = replace(a, constraints={**a.constraints, "later": Offset(CELLS, 0)})
    assert ("later" in list_bound(get_declaration(later, "b"), get_declaration(b, "a"))) != is_link_known
