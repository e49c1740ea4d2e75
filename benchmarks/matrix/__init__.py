"""The acceptance matrix: every hard workload on real processes, beside its limits."""
