"""Faults that fix a member's channels."""

from tests.support.cooperative import (
    CONTRADICTION,
    Cooperative,
    create_document,
)
from tests.support.losses import start_agents

FAULTS = ["offline", "lost disk", "lost disk and registry"]


def fix_member(fault):
    """f stays on channel 1. a/x = 2 and b/x = 3 differ from it, and from each other."""
    cooperative = Cooperative(
        create_document("f", [1], "ab"),
        create_document("a", [2], differs_from="bf"),
        create_document("b", [1, 3], "a", "f"),
    )
    (cooperative.stop_agent if fault == "offline" else cooperative.lose_disk)("f")
    if fault == "lost disk and registry":
        cooperative.lose_registry()
    if fault != "offline":
        start_agents(cooperative, "f")
        cooperative.patch_document("f", CONTRADICTION)
        cooperative.run_for(20)
        assert cooperative.list_refuted() == "f"
    return cooperative
