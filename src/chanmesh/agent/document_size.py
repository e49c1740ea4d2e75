"""Tells whether one step of an agent can outlast its heartbeat timeout, from the size of its document."""

from chanmesh.core.agent.attempt.state import LARGE_RULE_COUNT
from chanmesh.model.document import Document

LARGE_CHANNEL_COUNT = 20_000
"""The sum over all cells. With 50 cells of 16,384 channels, a step takes seconds."""


class DocumentSize:
    """Caches the answer for the last document, because the runner asks before each step."""

    __slots__ = ("_document", "_is_large")

    def __init__(self) -> None:
        self._document: Document | None = None
        self._is_large = False

    def is_large(self, document: Document) -> bool:
        if document is not self._document:
            channel_count = sum([len(cell.channels) for cell in document.cells.values()])
            self._is_large = len(document.rules) > LARGE_RULE_COUNT or channel_count > LARGE_CHANNEL_COUNT
            self._document = document
        return self._is_large
