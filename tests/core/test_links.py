"""A peer's declaration passes the same rule validation as a local document."""

import pytest

from chanmesh.core.agent.links import validate_declaration
from chanmesh.errors import PeerProtocolError
from chanmesh.model.rules import Allowed, Forbidden, Offset, Separation
from chanmesh.protocol.peer import Declaration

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
