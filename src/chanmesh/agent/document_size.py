"""Tells whether one step of an agent can outlast its heartbeat timeout, from its document and links."""

from chanmesh.core.agent import Agent
from chanmesh.core.agent.attempt.state import LARGE_RULE_COUNT
from chanmesh.model.document import Document

LARGE_CHANNEL_COUNT = 20_000
"""The sum over all cells. With 50 cells of 16,384 channels, a step takes seconds."""
LARGE_CONSTRAINT_COUNT = 20_000
"""The sum over both ends of all links. With 50,000, several steps in a row take half a second each."""
LARGE_MESSAGE_BYTES = 2**19
"""A peer message of this size can declare `LARGE_CONSTRAINT_COUNT` constraints."""


class DocumentSize:
    """Caches the answer for the last document and state, because the runner asks before each step."""

    __slots__ = ("_document", "_is_document_large", "_peer_constraint_count", "_state_epoch")

    def __init__(self) -> None:
        self._document: Document | None = None
        self._state_epoch: int | None = None
        self._is_document_large = False
        self._peer_constraint_count = 0

    def is_large(self, core: Agent) -> bool:
        if (document := core.document) is not self._document:
            channel_count = sum([len(cell.channels) for cell in document.cells.values()])
            self._is_document_large = (
                len(document.rules) > LARGE_RULE_COUNT or channel_count > LARGE_CHANNEL_COUNT
            )
            self._document = document
        if core.state_epoch != self._state_epoch:
            self._peer_constraint_count = sum(
                [len(link.peer.declaration.constraints) for link in core.links.values()]
            )
            self._state_epoch = core.state_epoch
        return (
            self._is_document_large
            or len(document.constraints) + self._peer_constraint_count > LARGE_CONSTRAINT_COUNT
        )
