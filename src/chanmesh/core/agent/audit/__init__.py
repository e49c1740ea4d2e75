"""An agent's part in checking refutations, and in noticing when they stop holding."""
