"""Known issues of removed and edited constraints beside a refuted save."""

import pytest

from tests.support.cooperative import Cooperative, create_document, create_separation
from tests.support.held_saves import save_patches

REFUTED_LIST_EDIT = {"cells": {"x": {"channels": [9], "current": None}}}


def add_control(reason):
    """Run the test with `is_control` true, and as an expected failure with it false."""
    failure = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("is_control", [True, pytest.param(False, marks=failure)])


def create_cooperative(cells=(), constraints=()):
    """The constraint `b` separates a/x on channel 1 from b/x on 4, and a rule from a/s on 9."""
    document = create_document("a", [1, 2], differs_from="b")
    document["cells"]["x"]["current"] = 1
    document["cells"].update(cells, s={"channels": [9]})
    document["rules"] = {"site": create_separation("x", "s")}
    document["constraints"].update(constraints)
    return Cooperative(document, create_document("b", [4], "a"))


@add_control("only identical terms of the saved revision are protected")
def test_removal_of_a_constraint_waits_for_its_held_wider_replacement(is_control):
    cooperative = create_cooperative()
    wider, removal = {"wide": create_separation("x", "b/x", 5)}, {"b": None}
    patches = [{"constraints": each} for each in ([wider | removal] if is_control else [wider, removal])]
    result = save_patches(cooperative, "a", *patches, {"cells": {"x": {"channels": [4], "current": None}}})
    assert result.channels["x"] != cooperative.read_latest("b").channels["x"]


@add_control("the removal of a mirrored constraint does not count as a withdrawal")
def test_mirrored_consent_is_withdrawn_in_one_save_with_other_removals(is_control):
    cooperative = create_cooperative({"w": {"channels": [8]}}, {"mirror": create_separation("w", "b/x")})
    save_patches(cooperative, "b", {"constraints": {"border": create_separation("x", "a/w")}})
    removals = [{"b": None}, {"mirror": None}] if is_control else [{"b": None, "mirror": None}]
    result = save_patches(cooperative, "a", REFUTED_LIST_EDIT, *({"constraints": each} for each in removals))
    assert "constraints.mirror" not in result.held


@add_control("a save that removes a cell is not split")
def test_standing_consent_is_withdrawn_in_one_save_with_other_removals(is_control):
    cooperative = create_cooperative({"w": {"channels": [8], "shared_with": ["b"]}, "y": {"channels": [7]}})
    save_patches(cooperative, "b", {"constraints": {"border": create_separation("x", "a/w")}})
    cells = {"w": {"shared_with": []}} | ({} if is_control else {"y": None})
    result = save_patches(cooperative, "a", REFUTED_LIST_EDIT, {"cells": cells, "constraints": {"b": None}})
    assert "cells.w" not in result.held


@add_control("ranges are compared as rows, and not by the pairs that they cover")
def test_widened_forbidden_range_overtakes_a_held_list_edit(is_control):
    table = {"type": "forbidden", "cells": ["x", "b/x"], "tuples": [], "ranges": [[[1, 1], [5, 6]]]}
    cooperative = create_cooperative(constraints={"table": table})
    ranges = [[[1, 1], [4, 4]], [[1, 1], [5, 6]]] if is_control else [[[1, 1], [4, 6]]]
    patch = {"constraints": {"table": table | {"ranges": ranges}}}
    assert save_patches(cooperative, "a", REFUTED_LIST_EDIT, patch).channels["x"] == 2
