"""A frame is its length in four big-endian bytes, then its content. Three lengths are heartbeats."""

import struct

from chanmesh.errors import PeerProtocolError

HEADER = struct.Struct(">I")
PING, PONG = 0xFFFFFFFF, 0xFFFFFFFE
PROGRESS = 0xFFFFFFFD
"""An unrequested `PONG` from a peer that is in the middle of receiving a frame."""


class FrameDecoder:
    """Splits a byte stream into frames. It never buffers a frame above `max_frame_bytes`."""

    __slots__ = ("_buffer", "_required_bytes", "has_progress_report", "is_pinged", "max_frame_bytes")

    def __init__(self, max_frame_bytes: int) -> None:
        self.max_frame_bytes = max_frame_bytes
        self.is_pinged = self.has_progress_report = False
        self._buffer = bytearray()
        self._required_bytes = 0

    @property
    def has_partial_frame(self) -> bool:
        return bool(self._buffer)

    def feed(self, data: bytes) -> list[bytes]:
        """Return the frames that `data` completes."""
        if self._buffer:
            self._buffer += data
            if len(self._buffer) < self._required_bytes:
                return []
            data, self._buffer = bytes(self._buffer), bytearray()
        frames = []
        offset, size = 0, len(data)
        while offset + 4 <= size:
            (length,) = HEADER.unpack_from(data, offset)
            if length > self.max_frame_bytes:
                if length < PROGRESS:
                    raise PeerProtocolError(f"frame of {length} bytes exceeds {self.max_frame_bytes} bytes")
                self.is_pinged |= length == PING
                self.has_progress_report |= length == PROGRESS
                offset += 4
                continue
            end = offset + 4 + length
            if end > size:
                self._required_bytes = length + 4
                break
            frames.append(data[offset + 4 : end])
            offset = end
        else:
            self._required_bytes = 4
        if offset < size:
            self._buffer += data[offset:]
        return frames
