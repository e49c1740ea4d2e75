"""Scenario generators, importers of public instances and central solvers."""
