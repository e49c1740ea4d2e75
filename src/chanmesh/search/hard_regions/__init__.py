"""The searches that run in regions where backtracking alone is slow."""
