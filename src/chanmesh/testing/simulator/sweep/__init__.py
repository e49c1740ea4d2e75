"""Runs every sequence of up to three losses on a small cooperative, between saves and outages."""
