"""Checks a history against the promises. Each module has the checks of one subject."""
