"""Runs the clients, the radios and the faults, and records them in a history."""
