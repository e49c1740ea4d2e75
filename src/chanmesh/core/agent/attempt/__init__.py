"""An agent's part in each open attempt, as an overlay on its committed state."""
