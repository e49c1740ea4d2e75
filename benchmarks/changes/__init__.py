"""The latency of a change stream, by the size of the operator, and what each process spends on it."""
