"""The simulator, test clusters, workloads and the history checker. Production imports none of it."""
