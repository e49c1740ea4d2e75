"""Finds cliques of cells that fill their channels. The local solver and counting both build on it."""
