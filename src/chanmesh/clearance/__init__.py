"""Decides when a cell may start on the channel that an epoch gives it (docs/protocol.md).

Like `core`, this package opens no socket or file. It sees an agent only through `CommittedView`.
"""

from chanmesh.clearance.state_machine import Clearance

__all__ = ["Clearance"]
