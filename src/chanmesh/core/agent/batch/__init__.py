"""An agent's part in a batch of first revisions (journal/decisions/batched-joins.md)."""
