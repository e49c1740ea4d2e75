"""What the cooperative publishes to every member."""

from msgspec import Struct, field

from chanmesh.control_protocol.band_plan_file import VersionedBandPlan


class VersionedSettings(Struct, frozen=True, array_like=True):
    """The cooperative's settings, of which replicas and members keep copies. Version 0 has none."""

    version: int = 0
    nightly_time: str | None = None
    timezone: str = "UTC"
    addresses: tuple[str, ...] = ()
    relays: tuple[str, ...] = ()


class Policy(Struct, frozen=True):
    addresses: tuple[str, ...] = ()
    """The replicas' addresses. Empty until the cooperative publishes some."""
    relays: tuple[str, ...] = ()
    """The members that run `chanmesh relay`."""
    band_plan: VersionedBandPlan = field(default_factory=VersionedBandPlan)
    authority_pem: bytes = b""
    """The certificates that members trust."""
    issuer_number: int = 1
    """A member renews a certificate from an earlier authority at once."""
    copy_signature: bytes = b""
    """The signature for `PolicyCopy`. Each replica adds it."""
    settings: VersionedSettings = VersionedSettings()
