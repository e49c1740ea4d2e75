"""Without a band plan, `validate` reports only contradictions that every plan has."""

import json

import pytest
from click.testing import CliRunner

from chanmesh.cli.main import main

FREQUENCIES = "output,145.6 MHz\ninput,145.0 MHz"


@pytest.mark.parametrize(
    ("cells", "rule", "expected_exit_code"),
    [
        (FREQUENCIES, "offset,48 channels,", 0),
        (FREQUENCIES, "allowed,,11648 11600", 0),
        ("output,648\ninput,600", "offset,600 kHz,", 0),
        ("output,145.6 MHz\ninput,600", "offset,600 kHz,", 0),
        (FREQUENCIES, "offset,500 kHz,", 3),
        ("output,145 MHz\ninput,145 MHz", "separation,2 channels,", 3),
        ("output,1\ninput,2\nother,145 MHz", "separation,2 channels,", 3),
    ],
)
def test_assumed_unit_causes_no_contradiction(tmp_path, cells, rule, expected_exit_code):
    (tmp_path / "cells.csv").write_text(f"cell,channels\n{cells}\n")
    (tmp_path / "rules.csv").write_text(f"rule,cells,type,distance,tuples\nduplex,output;input,{rule}\n")
    result = CliRunner().invoke(main, ["validate", *map(str, tmp_path.glob("*.csv"))])
    assert result.exit_code == expected_exit_code, result.output
    assert expected_exit_code or "duplex" in result.output


def test_distance_wider_than_the_band_is_refused_and_a_current_outside_the_list_is_named(tmp_path):
    (tmp_path / "plan.json").write_text(json.dumps({"unit_hz": 25_000, "bands": [{"first": 1, "last": 9}]}))

    def validate_distance(distance):
        constraint = {"type": "separation", "cells": ["x", "b/y"], "distance": distance}
        cells = {"x": {"channels": [1, 2], "current": 3}}
        path = tmp_path / "a.json"
        path.write_text(json.dumps({"operator": "a", "cells": cells, "constraints": {"k": constraint}}))
        return CliRunner().invoke(main, ["validate", str(path), f"--band-plan={tmp_path / 'plan.json'}"])

    assert "whose `current` is not allowed: x" in validate_distance(8).output
    refusal = validate_distance(9)
    assert (refusal.exit_code, "constraint 'k': the distance is 9" in refusal.output) == (2, True)
