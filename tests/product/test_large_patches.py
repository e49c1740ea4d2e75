"""A patch is counted before its texts are converted, and a large one is converted outside the event loop."""

import asyncio
import threading

import pytest

from chanmesh import limits
from chanmesh.client import AgentClient
from chanmesh.errors import InputError
from chanmesh.model import patch_notation
from chanmesh.model.document import Cell, Document
from chanmesh.model.patch_notation import apply_text_patch
from tests.support.transport import run_async

DOCUMENT = Document("alder", {"north": Cell((1,)), "south": Cell((2,))})


def test_cells_are_counted_before_any_text_is_converted():
    cells = {f"c{index}": {"channels": "malformed"} for index in range(limits.MAX_CELL_COUNT - 1)}
    with pytest.raises(InputError, match="cells has 2001 entries"):
        apply_text_patch(DOCUMENT, {"cells": cells}, None)


def test_rows_are_counted_before_any_is_converted():
    rule = {"type": "forbidden", "cells": ["north", "south"], "tuples": "x;" * (limits.MAX_TUPLE_COUNT + 1)}
    with pytest.raises(InputError, match="tuples has 1000001 rows"):
        apply_text_patch(DOCUMENT, {"rules": {"table": rule}}, None)


@run_async
async def test_write_during_the_conversion_of_a_large_patch_is_answered_and_kept(url, backend, monkeypatch):
    is_converting, is_released, waits = threading.Event(), threading.Event(), []

    def parse_slowly(*_):
        is_converting.set()
        waits.append(is_released.wait(20))
        is_released.set()
        return [1]

    monkeypatch.setattr(patch_notation, "parse_channels", parse_slowly)
    cells = {f"c{index}": {"channels": "1-4096"} for index in range(200)}
    async with AgentClient(url, "alder", backend.token) as client:
        large_write = asyncio.create_task(client.patch_document({"cells": cells}))
        await asyncio.to_thread(is_converting.wait, 60)
        revision = await client.patch_document({"cells": {"small": {"channels": [1]}}})
        is_released.set()
        assert await large_write == revision + 1
    assert backend.document.cells.keys() >= {"small", *cells}
    assert waits == [True] * len(cells)
