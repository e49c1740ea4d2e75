"""An agent's part in a batch: many pending revisions in one search (docs/protocol.md)."""
