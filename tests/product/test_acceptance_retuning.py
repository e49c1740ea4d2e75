"""An acceptance retunes only the declarer if it can move alone, or else only the acceptor if that can."""

import pytest

from tests.support.cooperative import create_separation


def test_acceptor_moves_alone_before_a_third_operator(live):
    west = {"channels": [2, 9], "current": 2, "shared_with": ["alder"]}
    cedar = live.add_operator("cedar", cells={"west": west})
    cells = {
        "north": {"channels": [1, 2, 3], "current": 1},
        "south": {"channels": [2, 3], "current": 2},
        "core": {"channels": [1]},
    }
    alder = live.add_operator(
        "alder",
        cells=cells,
        rules={"carriers": {"type": "max_distinct", "cells": list(cells), "count": 2}},
        constraints={"valley": create_separation("north", "cedar/west")},
    )
    constraints = {"ridge": create_separation("east", "alder/north")}
    birch = live.add_operator("birch", cells={"east": {"channels": [1]}})
    birch.save_patch({"constraints": constraints}, exit_code=5)
    alder.run_command("accept birch ridge --wait")
    assert cedar.get_result().assignment == {"west": 2}
    assert alder.get_result().assignment == {"north": 3, "south": 3, "core": 1}


def test_declarer_moves_for_two_constraints_that_are_accepted_at_once(live):
    alder = live.add_operator("alder", cells={"north": {"channels": [1, 9], "current": 1}})
    birch = live.add_operator(
        "birch",
        cells={name: {"channels": [1, 2, 3], "current": 1} for name in "xyz"},
        rules={"simulcast": {"type": "max_distinct", "cells": list("xyz"), "count": 1}},
    )
    constraints = {
        "ridge": create_separation("x", "alder/north", 1),
        "valley": create_separation("y", "alder/north", 2),
    }
    birch.save_patch({"constraints": constraints}, exit_code=5)
    alder.run_command("accept birch ridge valley --wait")
    assert alder.get_result().assignment == {"north": 1}
    assert birch.get_result().assignment == dict.fromkeys("xyz", 3)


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
