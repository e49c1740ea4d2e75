"""A dedicated relay in the cooperative's status."""

from chanmesh.control_client.client import ControlClient, ControlListener
from chanmesh.model.band_plan import Band, BandPlan
from tests.support.control_plane import Cooperative, wait_until
from tests.support.transport import run_async


class SilentListener(ControlListener):
    """Like a relay, it sends no `Sync`."""


@run_async
async def test_relay_is_online_and_needs_no_band_plan(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        relay = ControlClient([cooperative.provision("relay")], SilentListener())
        cooperative.push_async_callback(relay.close)
        relay.start("127.0.0.1:1")
        await wait_until(lambda: relay.get_state("relay")[0] == "connected")
        await cooperative.client.change_settings({"relays": ["relay"]})
        await cooperative.client.publish_band_plan(BandPlan(12_500, (Band(1, 8),)), is_confirmed=True)
        (member,), status = await cooperative.client.list_members(), await cooperative.client.get_status()
        assert (member.condition, status.conditions, status.online_count) == (None, {}, 1)
