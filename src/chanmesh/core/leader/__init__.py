"""The leader's side of the epoch protocol. It never handles a document or a channel."""

from chanmesh.core.leader.state_machine import Leader
from chanmesh.core.leader.term_start import DatedRevision, Removal, StartKind, TermStart, mark_restored

__all__ = ["DatedRevision", "Leader", "Removal", "StartKind", "TermStart", "mark_restored"]
