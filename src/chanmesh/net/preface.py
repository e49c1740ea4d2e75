"""The first frame of each side of a connection: `chanmesh/MIN-MAX RELEASE [SERVICE]`.

This format never changes, so that any two releases can name each other. Further words are ignored.
"""

import re

from chanmesh.errors import PeerProtocolError
from chanmesh.versions import Build, get_build

_PREFACE = re.compile(rb"chanmesh/(\d{1,6})(?:-(\d{1,6}))?(?: ([\w.+-]{1,32}))?(?: (\w{1,32}))?(?: .*)?")


class VersionMismatchError(ConnectionError):
    """The two ends of a connection have no protocol version in common."""

    def __init__(self, peer_build: Build) -> None:
        super().__init__(
            f"the peer supports protocol {peer_build.format_levels()}, "
            f"and this release supports {get_build().format_levels()}"
        )
        self.peer_build = peer_build


def encode_preface(service: str = "") -> bytes:
    build = get_build()
    return f"chanmesh/{build.min_level}-{build.max_level} {build.release} {service}".rstrip().encode()


def decode_preface(preface: bytes) -> tuple[Build, str]:
    """Return the peer's build, and the service that it requests."""
    match = _PREFACE.fullmatch(preface)
    if match is None:
        raise PeerProtocolError(f"the peer's first frame is {preface[:32]!r}, expected a chanmesh preface")
    min_level, max_level, release, service = match.groups(b"")
    return Build(release.decode(), int(min_level), int(max_level or min_level)), service.decode()


def negotiate_version(peer_build: Build) -> int:
    """Return the highest version that this build and `peer_build` support."""
    build = get_build()
    version = min(build.max_level, peer_build.max_level)
    if version < max(build.min_level, peer_build.min_level):
        raise VersionMismatchError(peer_build)
    return version
