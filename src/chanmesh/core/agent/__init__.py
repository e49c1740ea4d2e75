"""An operator's side of the epoch protocol. Drivers use only `Agent`."""

from chanmesh.core.agent.link.state import Link
from chanmesh.core.agent.state_machine import Agent

__all__ = ["Agent", "Link"]
