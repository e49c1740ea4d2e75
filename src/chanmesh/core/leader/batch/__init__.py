"""Lets many first revisions join in one search (journal/decisions/batched-joins.md)."""
