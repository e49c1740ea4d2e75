"""After a key replacement, another agent decides the operator's channels, so the old one confirms no lock."""

import contextlib

import pytest

from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.errors import UndecidedError
from chanmesh.model.connectivity import REPLACED_KEY_REASON
from chanmesh.model.parsing import parse_document
from tests.coordinator.test_lost_membership import RestorableCooperative
from tests.support.control_plane import create_token, wait_for_solution, wait_until
from tests.support.transport import run_async


@run_async
async def test_agent_with_a_replaced_key_confirms_no_lock(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.join_operator("alder")
        alder = await cooperative.restart_agent("alder")
        document = parse_document({"operator": "alder", "cells": {"north": {"channels": [1, 2]}}})
        await alder.replace_document(document)
        _, (channel,) = await wait_for_solution([alder])
        token = await create_token(cooperative, "alder", is_replacement=True)
        await join_cooperative(token, tmp_path / "new")
        await wait_until(lambda: alder.get_status().connectivity.reason == REPLACED_KEY_REASON)
        assert await alder.patch_document({"cells": {"south": {"channels": [3]}}}) == 2
        assert not alder.get_status().has_unconfirmed_lock
        with pytest.raises(UndecidedError, match="revision 3 is saved"):
            await alder.patch_document({"cells": {"north": {"locked": channel}}})
        assert alder.get_status().has_unconfirmed_lock


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the refusal is not stored")
@run_async
async def test_restarted_agent_with_a_replaced_key_confirms_no_lock(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.join_operator("alder")
        alder = await cooperative.restart_agent("alder")
        document = parse_document({"operator": "alder", "cells": {"north": {"channels": [1, 2]}}})
        await alder.replace_document(document)
        _, (channel,) = await wait_for_solution([alder])
        token = await create_token(cooperative, "alder", is_replacement=True)
        await join_cooperative(token, tmp_path / "new")
        await wait_until(lambda: alder.get_status().connectivity.reason == REPLACED_KEY_REASON)
        await cooperative.stop_replica()
        await cooperative.stop_agent("alder")
        alder = await cooperative.restart_agent("alder")
        await alder._runner.wait_for_core()
        with contextlib.suppress(UndecidedError):
            await alder.patch_document({"cells": {"north": {"locked": channel}}})
            pytest.fail("the lock is confirmed, although another agent decides the channels")
