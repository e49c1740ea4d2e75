"""Lets many pending revisions share one search (docs/protocol.md)."""
