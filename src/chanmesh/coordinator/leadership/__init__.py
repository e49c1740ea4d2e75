"""What the replica with the lease runs: `term` drives `core.Leader`, and the rest is its administration."""
