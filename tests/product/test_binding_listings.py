"""Both ends list the terms that bind, whatever their saved revisions say."""

import json

from tests.support.cooperative import CONTRADICTION, create_separation
from tests.support.live import LiveCooperative


def test_both_ends_list_the_terms_that_bind_behind_a_refuted_acceptance(tmp_path, without_variants):
    with LiveCooperative(tmp_path) as live:
        b = live.add_operator(
            "b", cells={"y": {"channels": [5]}}, accepted={"a/k": create_separation("y", "a/x", 4)}
        )
        a = live.add_operator(
            "a", cells={"x": {"channels": [1]}}, constraints={"k": create_separation("x", "b/y", 4)}
        )
        a.run_command("patch - --wait", 5, json.dumps({"constraints": {"k": {"distance": 1}}}))
        b.run_command("patch - --wait --force", 3, json.dumps(CONTRADICTION))
        b.run_command("accept a k")

        (item,) = b.read_json("get neighbour-constraints")
        assert (item["constraint"]["distance"], item["bound"]["distance"]) == (1, 4)
        assert "accepted, but that is not in force" in b.run_command("get neighbour-constraints")
        assert a.read_json("status")["earlier_terms"] == {"k": create_separation("x", "b/y", 4)}
        assert "k on its accepted terms" in a.run_command("status")
        patch = json.dumps({"cells": {"x": {"channels": [3]}}})
        assert "separation, distance 4" in a.run_command("patch - --dry-run", 4, patch)
