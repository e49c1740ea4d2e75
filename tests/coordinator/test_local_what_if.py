"""What the coordinator receives during a what-if with `local=true`."""

import pytest

from chanmesh.control_client.client import ControlClient
from chanmesh.core.agent.editing import Edit
from chanmesh.wire.control import Sync
from tests.support.control_plane import create_document, wait_until
from tests.support.coordinator import RestorableCooperative
from tests.support.transport import run_async


@pytest.mark.parametrize("neighbour", ["birch", "cedar"])
@run_async
async def test_local_what_if_sends_nothing_that_depends_on_its_document(tmp_path, monkeypatch, neighbour):
    messages, send = [], ControlClient.send

    def record_message(client, operator, message):
        messages.append(message)
        return send(client, operator, message)

    monkeypatch.setattr(ControlClient, "send", record_message)
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, _ = await cooperative.start_pair()
        await alder.read_assignment()
        messages.clear()  # The first reads request the naming members, with or without a what-if.

        async def is_fitting():
            edit = Edit(lambda _: create_document("alder", neighbour))
            return (await alder.run_what_if(edit, True, 60)).status == "fits"

        await wait_until(is_fitting)
        assert {each.requests_naming_peers for each in messages if isinstance(each, Sync)} == {False}
