"""What an agent tells its operator about its connections."""

from typing import Literal

from msgspec import Struct

RefusalKind = Literal["revoked", "replaced", "expired", "invalid", "outdated", "too_new", "duplicate"]
"""`revoked`: the operator is out of force. `replaced`: it stays in force, and has joined with a new key."""
CoordinatorState = Literal["connected", "connecting", "unreachable", "no_leader", RefusalKind]
NO_CHANNELS_REASON = "it is a member that has no channels in force"
UNKNOWN_NAME_REASON = "no agent of that name has connected to the coordinator"
REPLACED_AUTHORITY_HINT = (
    "if this machine's clock is right, the cooperative may have replaced its certificate "
    "authority: ask it for a new token (`invite --replace`) and run `chanmesh join`"
)


class Connectivity(Struct, frozen=True):
    coordinator: CoordinatorState = "connecting"
    reason: str = ""
    """Why the agent has no session, with the remedy if the operator has one."""
    relayed: dict[str, str] = {}
    """Neighbour to the address of the relay that carries the connection."""
    unreachable: dict[str, str] = {}
    """Neighbour to the reason why there is no connection."""

    @property
    def is_key_revoked(self) -> bool:
        return self.coordinator in ("revoked", "replaced")

    @property
    def is_removed(self) -> bool:
        """Whether the operator is out of force. It stays in force when only its key is replaced."""
        return self.coordinator == "revoked"
