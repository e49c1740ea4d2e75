"""Checkers that share no logic with the solver or the protocol."""
