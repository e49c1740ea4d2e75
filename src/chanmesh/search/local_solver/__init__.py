"""Solves one agent's own cells and rules under the restrictions of the other agents."""
