"""The searches that run in regions where backtracking alone is slow. `driver` is their one interface."""
