"""Spreads hosts over the replicas. After a restart they gather at the replicas that were up first."""

MIN_HOST_COUNT = 100
"""A replica with no more hosts than this keeps them all, because they cost it little."""

_TOLERATED_RATIO = 1.25
_MAX_MOVE_COUNT = 300
"""For each replica and second."""


def count_surplus(replica_operator_count: int, total_operator_count: int, replica_count: int) -> int:
    """Return how many of a replica's operators should move to other replicas in the next second."""
    tolerated_count = int(_TOLERATED_RATIO * total_operator_count / replica_count)
    return max(min(replica_operator_count - tolerated_count, _MAX_MOVE_COUNT), 0)
