"""A new cooperative starts at the highest feature level, wherever its directory is copied."""

import shutil

import pytest

from chanmesh.control_protocol.policy_copies import StoredPolicy
from chanmesh.versions import get_build
from tests.support.control_plane import reserve_address
from tests.support.live import poll_until
from tests.support.shell import Shell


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
        poll_until(lambda: not (tmp_path / "copy/highest-level").exists(), timeout_s=20)


def test_init_does_not_raise_the_level_of_a_registry_that_an_earlier_release_has_used(tmp_path):
    with Shell(tmp_path) as shell:
        shell.run("cooperative", "init", "--data-dir=first", "--address=127.0.0.1:1")
    assert StoredPolicy([tmp_path / "first"]).latest.feature_level == 0
