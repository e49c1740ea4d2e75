"""What a host process writes into its operators' directories."""

import errno

import pytest

from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.host import Host
from chanmesh.errors import InputError
from tests.support.control_plane import wait_until
from tests.support.hosts import provision_operators
from tests.support.transport import run_async


@run_async
async def test_parent_of_two_cooperatives_is_refused(tmp_path):
    provision_operators(tmp_path, operators="a")
    settings = provision_operators(tmp_path, operators="b")
    with pytest.raises(InputError, match="different cooperatives"):
        async with Host(settings):
            pass


@run_async
async def test_endpoints_are_written_once_the_disk_has_room(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    directory = OperatorDirectory(tmp_path / "a")
    monkeypatch.setattr(OperatorDirectory, "write_endpoints", fail_write)
    async with Host(provision_operators(tmp_path)) as host:
        monkeypatch.undo()
        await wait_until(directory.endpoints_path.exists)
        assert directory.read_endpoints() == host.endpoints
