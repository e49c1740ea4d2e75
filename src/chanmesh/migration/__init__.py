"""Converts the stored rows of earlier releases, before a driver gives them to the core."""
