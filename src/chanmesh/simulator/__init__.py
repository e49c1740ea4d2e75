"""The deterministic simulator: the production core over a faulty network and disk."""
