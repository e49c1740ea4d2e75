"""A new cooperative starts at the highest feature level, wherever its directory is copied."""

import shutil

import pytest

from chanmesh.versions import get_build
from tests.coordinator.helpers import reserve_address
from tests.coordinator.shell import Shell


@pytest.mark.parametrize("source", ["first", "second"])
def test_copied_directory_starts_at_the_highest_feature_level(tmp_path, source):
    with Shell(tmp_path) as shell:
        address = reserve_address(shell)
        shell.run("cooperative", "init", "--data-dir=first", f"--address={address}")
        shell.run("cooperative", "add-replica", "second", "--data-dir=first")
        shutil.copytree(tmp_path / source, tmp_path / "copy", ignore=shutil.ignore_patterns("*etcd*"))
        shell.start(
            "replica", "coordinator", "--data-dir=copy", f"--listen={address}", "--api-listen=127.0.0.1:0"
        )
        status = shell.read_json("cooperative", "status", "--data-dir=copy")
        assert status["feature_level"] == get_build().max_level
