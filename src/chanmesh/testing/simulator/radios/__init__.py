"""Simulated radios, with the hooks and the people that retune them."""
