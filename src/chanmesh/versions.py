"""What this build can speak. Protocol versions and feature levels are one scale.

A connection uses the highest version that both ends support. The cooperative's *feature level* is the version
that every member must support, so a message that involves more than two processes follows the feature level.
"""

from msgspec import Struct


class Build(Struct, frozen=True, array_like=True, gc=False):
    release: str = ""
    """Empty if a peer has not reported it."""
    min_level: int = 0
    max_level: int = 0

    def supports_level(self, level: int) -> bool:
        return self.min_level <= level <= self.max_level

    def format_levels(self) -> str:
        if self.min_level == self.max_level:
            return f"level {self.min_level}"
        return f"levels {self.min_level} to {self.max_level}"


_BUILD = Build("0.6.0", 5, 6)


def get_build() -> Build:
    return _BUILD
