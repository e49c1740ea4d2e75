"""Weighted min-conflicts: on the candidate, and in many lanes within a region. It only suggests values."""
