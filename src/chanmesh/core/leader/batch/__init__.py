"""Lets many pending revisions share one search (docs/batches.md)."""
