"""The first frame of each side of a connection: `chanmesh/[LOWEST-]VERSION RELEASE [SERVICE]`.

This format never changes, so that any two releases can name each other. Further words are ignored.
"""

import re

from chanmesh.errors import PeerProtocolError
from chanmesh.versions import Build, get_build

_PREFACE = re.compile(rb"chanmesh/(?:\d{1,6}-)?(\d{1,6})(?: ([\w.+-]{1,32}))?(?: (\w{1,32}))?(?: .*)?")


class VersionMismatchError(ConnectionError):
    """The two ends of a connection have different protocol versions."""

    def __init__(self, peer_build: Build) -> None:
        super().__init__(f"the peer runs {peer_build.describe()}, and this process {get_build().describe()}")
        self.peer_build = peer_build


def encode_preface(service: str = "") -> bytes:
    build = get_build()
    return f"chanmesh/{build.protocol_version} {build.release} {service}".rstrip().encode()


def decode_preface(preface: bytes) -> tuple[Build, str]:
    """Return the peer's build, and the service that it requests."""
    match = _PREFACE.fullmatch(preface)
    if match is None:
        raise PeerProtocolError(f"the peer's first frame is {preface[:32]!r}, expected a chanmesh preface")
    version, release, service = match.groups(b"")
    return Build(release.decode(), int(version)), service.decode()
