"""A test build that supports one more feature level: `python -m chanmesh.testing.next_release COMMAND`.

At that level, hosts send peer messages in an envelope that this release cannot decode. A rolling upgrade to
it therefore fails if a host uses the envelope before the level is raised, or an old host stays afterwards.
"""

from typing import Any

from chanmesh import versions
from chanmesh.cli.main import main
from chanmesh.net.mesh import Mesh
from chanmesh.net.peer_host import PeerHost

NEXT_LEVEL = versions.get_build().max_level + 1
NEXT_RELEASE = f"{versions.get_build().release}+next"

_ENVELOPE_PREFIX = b"\xc1"
"""msgpack never uses this byte."""


def install_next_release() -> None:
    """Change the build and the envelope of this process."""
    set_feature_level, handle_frame, send = Mesh.set_feature_level, Mesh.handle_frame, PeerHost.send
    is_raised = False

    def record_feature_level(mesh: Mesh, level: int) -> None:
        nonlocal is_raised
        is_raised = level >= NEXT_LEVEL
        set_feature_level(mesh, level)

    def send_envelope(host: PeerHost, frame: bytes) -> None:
        send(host, _ENVELOPE_PREFIX + frame.removeprefix(_ENVELOPE_PREFIX) if is_raised else frame)

    def handle_envelope(mesh: Mesh, host: PeerHost, frame: bytes) -> None:
        mesh._metrics["next_level_message_count"] += frame.startswith(_ENVELOPE_PREFIX)
        handle_frame(mesh, host, frame.removeprefix(_ENVELOPE_PREFIX))

    replacements: list[tuple[Any, str, Any]] = [
        (versions, "_BUILD", versions.Build(NEXT_RELEASE, versions.get_build().min_level, NEXT_LEVEL)),
        (Mesh, "set_feature_level", record_feature_level),
        (Mesh, "handle_frame", handle_envelope),
        (PeerHost, "send", send_envelope),
    ]
    for target, name, value in replacements:
        setattr(target, name, value)


if __name__ == "__main__":
    install_next_release()
    main()
