"""Search items: the payload that the link layer carries for the search."""

from msgspec import Struct


class Notice(Struct, frozen=True, array_like=True, tag=0):
    """No payload. It makes the link layer send a frame, which carries the sender's priority."""


SearchItem = Notice
