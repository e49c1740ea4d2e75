"""Reads an agent's results of past epochs."""

import asyncio
import bisect
import contextlib
import itertools
import json

from scripts.promise_check.cluster.processes import HOST, read_http_response
from scripts.promise_check.recording.recorder import TERM_END_COUNT

LOSS_SCAN_TIMEOUT_S = 30


def append_answer(segments, epoch, answer):
    if segments and segments[-1][1:] == [epoch - 1, answer]:
        segments[-1][1] = epoch
    else:
        segments.append([epoch, epoch, answer])


async def scan_epochs(recorder, operator, epochs, timeout_s=120):
    """Read `epochs` by number with pipelined requests, and record the answers run-length encoded."""
    process, segments, token = (
        recorder.cluster.operator_processes[operator],
        [],
        recorder.cluster.tokens[operator],
    )
    with contextlib.suppress(OSError, asyncio.IncompleteReadError):
        async with asyncio.timeout(timeout_s):
            reader, writer = await asyncio.open_connection(HOST, process.api_port)
            with contextlib.closing(writer):
                for batch in (epochs[start : start + 25] for start in range(0, len(epochs), 25)):
                    paths = [f"/v1/operators/{operator}/assignment?epoch={epoch}" for epoch in batch]
                    writer.write(b"".join(process.encode_request("GET", path, token) for path in paths))
                    for epoch in batch:
                        status, _, body = await read_http_response(reader)
                        if status not in (200, 404):
                            continue
                        answer = json.loads(body) if status == 200 else None
                        if answer and answer["epoch"] == epoch:
                            del answer["epoch"]
                        append_answer(segments, epoch, answer)
    recorder.history["scans"].setdefault(operator, []).append(
        {"time_s": recorder.get_time(), "segments": segments}
    )
    return segments


async def scan_before_loss(recorder, operator):
    """Record every epoch of a store that is about to be deleted. Its process may still be starting."""
    deadline_s, scanned = recorder.get_time() + LOSS_SCAN_TIMEOUT_S, set()
    while epochs := [each for each in recorder.list_epochs() if each not in scanned]:
        segments = await scan_epochs(recorder, operator, epochs, timeout_s=3)
        scanned.update(*(range(first, last + 1) for first, last, _ in segments))
        is_behind = bool(scanned) and not segments  # Waiting would delay the loss until it caught up.
        if scanned.issuperset(epochs) or is_behind or recorder.get_time() > deadline_s:
            break
        await asyncio.sleep(0.1)
    await scan_epochs(recorder, operator, recorder.list_epochs()[-50:], timeout_s=1)


async def list_feed_epochs(recorder, operator, first):
    """Return the epochs after `first` in which the feed reports a change of the result."""
    epochs = [first]
    while True:
        path = f"/assignment?after={epochs[-1]}&timeout=0.01"
        response = await recorder.cluster.call_agent(operator, "GET", path)
        if response.status != 200:
            return None
        if "latest_epoch" not in response.body:
            return epochs
        epochs.append(response.body["epoch"])


async def scan_changes(recorder, operator, epochs):
    """Like `scan_epochs`, for large runs. It bisects between the feed's epochs and the ends of the terms.

    An epoch between two equal answers gets that answer, without `refuted_count`.
    """
    if (feed_epochs := await list_feed_epochs(recorder, operator, epochs[0])) is None:
        return await scan_epochs(recorder, operator, epochs)
    probed, answers = {0, len(epochs) - 1}, {}
    jumps = [second for first, second in itertools.pairwise(epochs) if second > first + 1]
    read_epochs = sorted(recorder.read_epochs[operator])
    for index in (bisect.bisect_left(epochs, epoch) for epoch in (*feed_epochs, *jumps, *read_epochs[:3])):
        probed |= {max(index - 1, 0), min(index, len(epochs) - 1)}
    probed |= {max(bisect.bisect_left(epochs, epoch) - TERM_END_COUNT, 0) for epoch in jumps}
    while probed:
        for index in probed:
            response = await recorder.cluster.call_agent(
                operator, "GET", f"/assignment?epoch={epochs[index]}"
            )
            if response.status not in (200, 404):
                return await scan_epochs(recorder, operator, epochs)
            fields = response.body.items() if response.status == 200 else ()
            answers[index] = {
                key: each for key, each in fields if key not in ("epoch", "refuted_count")
            } or None
        pairs = itertools.pairwise(sorted(answers))
        probed = {(a + b) // 2 for a, b in pairs if b > a + 1 and answers[a] != answers[b]}
    segments, answer = [], None
    for index, epoch in enumerate(epochs):
        append_answer(segments, epoch, answer := answers.get(index, answer))
    recorder.history["scans"].setdefault(operator, []).append(
        {"time_s": recorder.get_time(), "segments": segments}
    )


async def scan_members(recorder, members):
    epochs, slots = recorder.list_epochs(), asyncio.Semaphore(40)
    scan = scan_changes if recorder.history["has_sparse_scans"] and epochs else scan_epochs

    async def scan_member(operator):
        async with slots:
            await scan(recorder, operator, epochs)

    await asyncio.gather(*map(scan_member, members))
