"""`chanmesh --help`, which loads every command."""

import re
import subprocess
import sys
from pathlib import Path


def test_help_lists_each_audience_apart():
    text = subprocess.check_output([sys.executable, "-m", "chanmesh", "--help"], text=True)
    _, operator_section, cooperative_section, test_section = text.split("Commands for ")
    assert "\n  apply " in operator_section
    assert "\n  coordinator " in cooperative_section
    assert "simulate" in test_section and len(test_section.splitlines()) == 2


def test_no_base_class_subscripts_a_click_type():
    """The parameter types of click 8.1 to 8.3 are not generic."""
    paths = list((Path(__file__).parents[1] / "src").rglob("*.py"))
    assert paths
    assert [path.name for path in paths if re.search(r"class \w+\(click\.[\w.]+\[", path.read_text())] == []
