"""A stream that blocks delays no caller of the logger."""

import io
import json
import logging
import threading

from chanmesh import logs


def test_records_wait_in_a_bounded_queue_while_the_stream_blocks(monkeypatch):
    has_started, is_released = threading.Event(), threading.Event()

    class BlockingStream(io.StringIO):
        def write(self, text):
            has_started.set()
            assert is_released.wait(60)
            return super().write(text)

    monkeypatch.setattr(logs, "MAX_QUEUED_RECORD_COUNT", 3)
    stream, logger = BlockingStream(), logging.Logger("test")
    logger.addHandler(handler := logs.BackgroundHandler(stream))
    handler.setFormatter(logs.StructuredFormatter(is_json=True, includes_exception_text=False))
    for index in range(10):
        logger.warning("event", extra={"index": index})
        assert has_started.wait(60)
    is_released.set()
    handler.close()
    assert [json.loads(line)["index"] for line in stream.getvalue().splitlines()] == [0, 1, 2, 3]
