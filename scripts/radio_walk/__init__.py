"""A random walk over real processes, with a check of what is on the air. It imports no chanmesh code."""
