"""A JSON escape can encode half of a character, which no reply, row or message can hold."""

import aiohttp
import pytest

from chanmesh.errors import InputError
from chanmesh.model.parsing import decode_json
from tests.support.control_plane import Cooperative
from tests.support.transport import run_async


@pytest.mark.parametrize("text", [r'"\ud800"', r'{"\uDCE9": 1}', r'[{"a": ["x\udc00\ud800"]}]'])
def test_lone_surrogate_is_refused_wherever_it_is(text):
    with pytest.raises(InputError, match="surrogate"):
        decode_json(text)


def test_surrogate_pair_and_escaped_backslash_are_read():
    assert decode_json(r'["\ud83d\ude00", "\\ud800"]') == ["\U0001f600", r"\ud800"]


@run_async
async def test_surrogate_in_the_settings_ends_no_term(tmp_path):
    async with Cooperative(tmp_path) as cooperative, aiohttp.ClientSession() as session:
        directory = cooperative.directories[0]
        url = f"http://{directory.read_api_address()}/v1/settings"
        headers = {"Authorization": f"Bearer {directory.read_token()}"}
        async with session.patch(url, json={"\udce9": "UTC"}, headers=headers) as reply:
            assert (reply.status, (await reply.json())["code"]) == (400, "invalid_input")
        assert not cooperative.replicas[0].counters["leader_failures"]
