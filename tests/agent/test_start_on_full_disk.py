"""A disk that is already full when the agent starts."""

import resource
import subprocess
import sys

import pytest

from tests.support.data_directories import create_directory


@pytest.mark.xfail(strict=True, reason="SQLite has no room for the index of the log")
def test_store_opens_on_a_full_disk(tmp_path):
    path = create_directory(tmp_path / "a", {"row": b"\xc0"}) / "store.sqlite"
    program = (
        "import pathlib, sys; from chanmesh.agent.store import Store; "
        "assert Store(pathlib.Path(sys.argv[1]), 'a').get('row')"
    )
    subprocess.run(
        [sys.executable, "-B", "-c", program, path],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (path.stat().st_size,) * 2),
        check=True,
    )
