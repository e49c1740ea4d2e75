"""What the cooperative publishes to every member."""

from msgspec import Struct, field

from chanmesh.versions import get_build


class Policy(Struct, frozen=True):
    """It is encoded as a map, so a release ignores the fields that it does not know."""

    addresses: tuple[str, ...] = ()
    """The replicas' addresses. Empty until the cooperative publishes some."""
    feature_level: int = field(default_factory=lambda: get_build().min_level)
    relays: tuple[str, ...] = ()
    """The members that run `chanmesh relay`."""
