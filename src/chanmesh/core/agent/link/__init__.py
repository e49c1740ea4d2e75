"""The state that two neighbours share: declarations, bound constraints and values."""
