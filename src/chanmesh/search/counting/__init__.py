"""Derives nogoods ahead of backtracking. It may only add implied, logged nogoods."""
