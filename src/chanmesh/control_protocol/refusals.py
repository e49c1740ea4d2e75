"""Why a coordinator refuses a member. Each reason is shown to that member's operator, with its remedy."""

from datetime import UTC, datetime

from chanmesh.control_protocol.wire import Rejected
from chanmesh.model.connectivity import REPLACED_KEY_REASON
from chanmesh.net.pki import Identity
from chanmesh.versions import Build


def reject_revoked(operator: str) -> Rejected:
    return Rejected(
        operator,
        "revoked",
        "the operator has left, or its certificate was revoked or replaced; ask for a new token",
    )


def reject_replaced(operator: str, removal_epoch: int) -> Rejected:
    return Rejected(operator, "revoked", REPLACED_KEY_REASON, removal_epoch)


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
    """`build` supports none of the levels of `required`."""
    mismatch = (
        f"release {build.release} supports feature {build.format_levels()}, "
        f"but the cooperative requires {required.format_levels()}"
    )
    if build.max_level < required.min_level:
        return Rejected(operator, "outdated", f"{mismatch}; upgrade chanmesh and restart the agent")
    return Rejected(operator, "too_new", f"{mismatch}; run an earlier release until the cooperative upgrades")
