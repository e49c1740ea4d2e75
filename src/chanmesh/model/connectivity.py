"""What an agent tells its operator about its connections."""

from typing import Literal

from msgspec import Struct

RefusalKind = Literal["revoked", "expired", "invalid", "outdated", "too_new", "duplicate"]
CoordinatorState = Literal["connected", "connecting", "unreachable", "no_leader", RefusalKind]
UNKNOWN_NAME_REASON = "no agent of that name has connected to the coordinator"


class Connectivity(Struct, frozen=True):
    coordinator: CoordinatorState = "connecting"
    reason: str = ""
    """Why the agent has no session, with the remedy if the operator has one."""
    feature_level: int | None = None
    """The cooperative's, once a coordinator has stated it."""
    relayed: dict[str, str] = {}
    """Neighbour to the address of the relay that carries the connection."""
    unreachable: dict[str, str] = {}
    """Neighbour to the reason why there is no connection."""
