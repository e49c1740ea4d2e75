"""Why a coordinator refuses a member. Each reason is shown to that member's operator, with its remedy."""

from datetime import UTC, datetime

from chanmesh.control_protocol.wire import Rejected
from chanmesh.net.pki import Identity
from chanmesh.versions import Build


def reject_revoked(operator: str) -> Rejected:
    return Rejected(
        operator,
        "revoked",
        "the operator has left, or its certificate was revoked or replaced; ask for a new token",
    )


def reject_replaced(operator: str, removal_epoch: int) -> Rejected:
    reason = (
        "this key was revoked when the operator joined with a new one; run the agent with that key, "
        "or ask for a new token"
    )
    return Rejected(operator, "replaced", reason, removal_epoch)


def reject_duplicate(operator: str) -> Rejected:
    return Rejected(
        operator, "duplicate", "another host registered this operator; stop one of the two agents"
    )


def reject_expired(identity: Identity) -> Rejected:
    expires_at = datetime.fromtimestamp(identity.expires_at, UTC)
    reason = (
        f"the certificate expired at {expires_at:%Y-%m-%d %H:%M} UTC; if this machine's clock is right, "
        "ask the cooperative for a new token (`invite --replace`) and run `chanmesh join`"
    )
    return Rejected(identity.name, "expired", reason)


def reject_build(operator: str, build: Build, required: Build) -> Rejected:
    """`build` has another protocol version than the coordinator's, which is `required`."""
    mismatch = f"this agent runs {build.describe()}, but the coordinator runs {required.describe()}"
    if build.protocol_version < required.protocol_version:
        return Rejected(operator, "outdated", f"{mismatch}; upgrade chanmesh and restart the agent")
    return Rejected(operator, "too_new", f"{mismatch}; the agent connects once the cooperative has upgraded")
