"""Structured logs on standard error.

Call `logger.info("constant text", extra={"field": value})`. Logs may be shipped off the machine, so
no field holds a cell, channel or rule.
"""

import json
import logging
import queue
import signal
import sys
import traceback
from datetime import UTC, datetime
from logging.handlers import QueueHandler, QueueListener
from typing import TextIO

LOG_FORMATS = ("auto", "json", "text")
LOG_LEVELS = ("debug", "info", "warning", "error")

MAX_QUEUED_RECORD_COUNT = 100_000

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime", "taskName"}


class StructuredFormatter(logging.Formatter):
    """Formats a record as one JSON object, or as text with `field=value` pairs."""

    def __init__(self, is_json: bool, includes_exception_text: bool) -> None:
        super().__init__()
        self._is_json = is_json
        self._includes_exception_text = includes_exception_text

    def format(self, record: logging.LogRecord) -> str:
        time = datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds")
        fields = {name: value for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES}
        error = record.exc_info[1] if record.exc_info else None
        if self._is_json:
            header = {"time": time, "level": record.levelname.lower(), "logger": record.name}
            if error is not None:
                fields["exception"] = self._format_exception(error)
            return json.dumps({**header, "message": record.getMessage(), **fields}, default=str)
        pairs = [f"{name}={json.dumps(value, default=str)}" for name, value in fields.items()]
        line = " ".join([time, f"{record.levelname:<7}", record.getMessage(), *pairs])
        return line if error is None else f"{line}\n{self._format_exception(error)}"

    def _format_exception(self, error: BaseException) -> str:
        """The text of an exception, such as a KeyError's key, can hold a private name."""
        if self._includes_exception_text:
            return "".join(traceback.format_exception(error)).rstrip()
        return "".join(traceback.format_tb(error.__traceback__)) + type(error).__name__


class BackgroundHandler(QueueHandler):
    """Writes to `stream` in another thread, and drops the records that a full queue has no room for."""

    def __init__(self, stream: TextIO) -> None:
        super().__init__(queue.SimpleQueue())
        self._listener: QueueListener | None = QueueListener(self.queue, logging.StreamHandler(stream))
        # The thread inherits the mask, and must take no signal that another thread waits for.
        previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        self._listener.start()
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)

    def enqueue(self, record: logging.LogRecord) -> None:
        assert isinstance(self.queue, queue.SimpleQueue)
        if self.queue.qsize() < MAX_QUEUED_RECORD_COUNT:
            super().enqueue(record)

    def close(self) -> None:
        """Write the queued records. `logging` calls it when the process exits."""
        listener, self._listener = self._listener, None
        if listener is not None:
            listener.stop()
        super().close()


def configure_logging(level: str = "info", log_format: str = "auto") -> None:
    """With `log_format` "auto", a terminal gets text. Only `level` "debug" shows exceptions' text."""
    is_json = log_format == "json" or (log_format == "auto" and not sys.stderr.isatty())
    handler = BackgroundHandler(sys.stderr)
    handler.setFormatter(StructuredFormatter(is_json, includes_exception_text=level == "debug"))
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging.getLogger("aiohttp.access").setLevel(logging.WARNING)
