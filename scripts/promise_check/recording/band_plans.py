"""Publishes band plans, at once or by a schedule. Each call ends with no step pending."""

import asyncio
import time

from scripts.promise_check.cluster.processes import HarnessError

STEP_TIMEOUT_S = 90


def build_plan(recorder, withdrawn):
    channels = (each for each in range(1, recorder.arguments.channels + 1) if each not in withdrawn)
    return {"unit_hz": 12500, "bands": [{"first": each, "last": each} for each in channels]}


async def publish_plan(recorder):
    count = recorder.arguments.channels
    withdrawn = recorder.rng.choice([[], [], [count], [count - 1]])
    plan = {"withdrawn": withdrawn, "invoked_s": recorder.get_time()}
    if withdrawn or recorder.rng.random() < 0.5:
        body = build_plan(recorder, withdrawn)
        response = await recorder.call_until_answered("PUT", "/v1/band-plan?confirm=1&force=1", body)
    else:
        response = await recorder.call_until_answered("DELETE", "/v1/band-plan?confirm=1&force=1")
    if response.status == 200:
        recorder.history["plans"].append(plan | {"completed_s": recorder.get_time()})
    else:
        recorder.record_error("plan_refused", str(response))


async def wait_for_step(recorder, step):
    """Return once the schedule has no `step`, which is "announcement" or "deadline"."""
    async with asyncio.timeout(STEP_TIMEOUT_S):
        while step in (await recorder.call_until_answered("GET", "/v1/band-plan/withdrawal")).body:
            await asyncio.sleep(0.2)
    return recorder.get_time()


async def read_withdrawn_channels(recorder):
    plan = (await recorder.call_until_answered("GET", "/v1/band-plan")).body
    bands = plan["bands"] if plan and "bands" in plan else [{"first": 1, "last": recorder.arguments.channels}]
    channels = range(1, recorder.arguments.channels + 1)
    return [each for each in channels if not any(band["first"] <= each <= band["last"] for band in bands)]


async def withdraw_by_deadline(recorder):
    """Announce a plan, and follow it to its deadline or take it back before or after its start."""
    rng, history, count = recorder.rng, recorder.history, recorder.arguments.channels
    previous = history["plans"][-1]["withdrawn"] if history["plans"] else []
    if not (choices := [each for each in (count, count - 1) if each not in previous]):
        return await publish_plan(recorder)
    withdrawn, invoked_s = sorted({*previous, rng.choice(choices)}), recorder.get_time()
    start_s, wall_offset_s = invoked_s + rng.uniform(3, 8), time.time() - invoked_s
    deadline_s = start_s + rng.uniform(0.5, 5)
    path = f"/v1/band-plan?confirm=1&start={start_s + wall_offset_s}&deadline={deadline_s + wall_offset_s}"
    response = await recorder.call_until_answered("PUT", path, build_plan(recorder, withdrawn))
    # After an outage the deadline has passed, and an earlier request may have been stored.
    if response.status != 200 and recorder.get_time() < deadline_s:
        raise HarnessError(f"the announcement was refused: {response}")
    announced_s, end_s, is_cancelled = recorder.get_time(), start_s, False
    if has_cancellation := rng.random() < 0.4:
        await asyncio.sleep(rng.uniform(0, max(deadline_s - announced_s, 0)))
        cancellation_s = recorder.get_time()
        reply = await recorder.call_until_answered("DELETE", "/v1/band-plan/withdrawal?confirm=1")
        end_s, is_cancelled = min(start_s, cancellation_s), reply.status == 200
    started_s = await wait_for_step(recorder, "announcement")
    ended_s = await wait_for_step(recorder, "deadline")
    history["announcements"] += [
        {"withdrawn": withdrawn, "invoked_s": invoked_s, "completed_s": announced_s},
        {"withdrawn": [], "invoked_s": end_s, "completed_s": started_s},
    ]
    plan = {"withdrawn": withdrawn, "invoked_s": start_s, "completed_s": started_s}
    final = await read_withdrawn_channels(recorder)
    if final == withdrawn and not is_cancelled:
        history["plans"].append(plan | {"deadline_s": deadline_s, "ended_s": ended_s})
        if started_s < start_s or ended_s < deadline_s:
            recorder.record_error("W1 step before its time", str(history["plans"][-1]))
    elif final != previous or (response.status == 200 and not has_cancellation):
        recorder.record_error("W1 wrong plan after a withdrawal", f"{final} are withdrawn after {plan}")
    elif started_s >= start_s:  # It may have been in force until the cancellation.
        history["plans"] += [plan, {"withdrawn": previous, "invoked_s": start_s, "completed_s": ended_s}]
