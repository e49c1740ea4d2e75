"""Release 0.7.0 stored settings without a version. Its backups do not replace the later ones."""

import pytest

from chanmesh.coordinator.backup import encode_backup
from chanmesh.coordinator.leadership.schedule import Schedule
from tests.support.control_plane import wait_until
from tests.support.coordinator import RestorableCooperative
from tests.support.transport import run_async


async def store_unversioned_settings(cooperative, nightly_time):
    """Change the stopped replica's registry as 0.7.0 did, and return its rows."""
    registry = cooperative.open_registry()
    lease = await registry.elect_leader("release 0.7.0")
    writes = {}
    Schedule(await lease.read_rows(), writes, 0.0).change_settings({"nightly_time": nightly_time}, 0.0)
    await lease.commit({"settings/current": writes["settings/current"]})
    rows = await lease.read_rows()
    await lease.release()
    await registry.close()
    return rows


@pytest.mark.parametrize(
    ("loss", "has_run"), [("nothing", False), ("nothing", True), ("registry", True), ("disk", True)]
)
@run_async
async def test_later_settings_outlast_the_restore_of_an_earlier_backup(tmp_path, loss, has_run):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.start_pair()
        await cooperative.stop_replica()
        rows = await store_unversioned_settings(cooperative, "03:30")
        (tmp_path / "backup").write_bytes(encode_backup(rows, cooperative.directories[0].load_authority()))
        await store_unversioned_settings(cooperative, "04:30")
        if has_run:
            await cooperative.start_replica()
            await wait_until(
                lambda: any(b"04:30" in each.read_bytes() for each in tmp_path.rglob("policy.json"))
            )
            await cooperative.restart_after_loss(loss)
        else:
            await cooperative.restore_registry()
            await cooperative.start_replica()

        async def has_later_settings():
            return (await cooperative.client.get_status()).settings.nightly_time == "04:30"

        await wait_until(has_later_settings)
