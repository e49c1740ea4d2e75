"""The leader's side of the epoch protocol. It never handles a document or a channel."""

from chanmesh.core.leader.state_machine import Leader

__all__ = ["Leader"]
