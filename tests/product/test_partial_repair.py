"""A declarer that cannot end one conflict still ends the others."""

import pytest

from tests.support.cooperative import create_separation


@pytest.mark.parametrize("fixed_channel", [22, 20])
def test_declarer_moves_for_two_constraints_beside_one_that_it_cannot_repair(live, fixed_channel):
    for index, distances in enumerate([(1, 2), (2, 1)]):
        own = {"north": {"channels": [1, 9], "current": 1}, "south": {"channels": [20, 21], "current": 20}}
        acceptor = live.add_operator(name := f"alder{index}", cells=own)
        live.add_operator(f"birch{index}").apply_document(
            exit_code=5,
            cells={cell: {"channels": [1, 2, 3], "current": 1} for cell in "abc"}
            | {"fixed": {"channels": [fixed_channel]}},
            rules={"simulcast": {"type": "max_distinct", "cells": list("abc"), "count": 1}},
            constraints={
                "ridge": create_separation("a", f"{name}/north", distances[0]),
                "valley": create_separation("b", f"{name}/north", distances[1]),
                "wood": create_separation("fixed", f"{name}/south"),
            },
        )
        acceptor.run_command(f"accept birch{index} ridge valley wood --wait")
        assert acceptor.get_result().assignment["north"] == 1
