"""Starts and drives whole clusters for demonstrations, tests and benchmarks."""
