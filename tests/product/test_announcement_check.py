"""The SAT solves that check a save against an announced band plan leave the event loop free."""

import asyncio

import pytest

from chanmesh.core.agent.announcement_check import AnnouncementCheck
from chanmesh.errors import ConflictError
from chanmesh.model import restrictions
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.document import Cell, Document
from chanmesh.model.plan_schedule import ScheduledPlan
from tests.support.live import poll_until


def test_save_during_an_announcement_is_solved_outside_the_event_loop(live, monkeypatch):
    live.publish_plan([{"first": 1, "last": 9}])
    alder = live.add_operator("alder", cells={"x": {"channels": [1, 2], "current": 2}})
    published = live.publish_plan([{"first": 2, "last": 9}], ("--force", "--start=+1h"))
    assert published.exit_code == 0, published.output
    poll_until(lambda: alder.host.runners["alder"].band_plan.schedule.announcement)
    solve_document, is_on_loop = restrictions.solve_document, []

    def record_solve(*arguments):
        is_on_loop.append(asyncio._get_running_loop() is not None)
        return solve_document(*arguments)

    monkeypatch.setattr(restrictions, "solve_document", record_solve)
    with pytest.raises(ConflictError, match="announced band plan"):
        alder.send_patch({"cells": {"y": {"channels": [1]}}})
    alder.save_patch({"cells": {"y": {"channels": [1, 3]}}})
    assert set(is_on_loop) == {False}


def test_retuning_between_remaining_channels_repeats_no_check():
    wide, narrow = (BandPlan(1, (Band(first, 9),)) for first in (1, 2))
    limits = restrictions.Restrictions()
    limits.plan, limits.schedule = ScheduledPlan(wide).publish_plan(narrow, 10, None, 0)
    document = Document("alder", {"x": Cell((1, 2, 3))})
    inputs = [AnnouncementCheck(limits, document, document, {"x": each}).inputs for each in (1, 2, 3)]
    assert inputs[0] != inputs[1] == inputs[2]
