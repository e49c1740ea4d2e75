"""Fault tests on real processes. `run` records the history that `checkers.history` checks."""
