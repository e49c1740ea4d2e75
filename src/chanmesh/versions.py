"""The release of this build, and its protocol version. Two processes connect only if their versions match."""

from msgspec import Struct


class Build(Struct, frozen=True, array_like=True, gc=False):
    release: str = ""
    """The release, which is empty if a peer has not reported it."""
    protocol_version: int = 0

    def describe(self) -> str:
        version = f"protocol version {self.protocol_version}"
        return f"release {self.release} ({version})" if self.release else version


_BUILD = Build("0.8.0", 8)


def get_build() -> Build:
    return _BUILD
