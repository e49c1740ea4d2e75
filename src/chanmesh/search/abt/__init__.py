"""Asynchronous backtracking: the complete search, and the only source of `Search.values`."""
