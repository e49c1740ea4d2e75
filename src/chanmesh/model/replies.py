"""Bodies of the HTTP API that have no counterpart in the data model."""

from msgspec import Struct


class WriteReply(Struct, frozen=True):
    operator: str
    revision: int


class ErrorReply(Struct, frozen=True):
    error: str
    code: str
