"""The HTTP API and status page of the cooperative, with their client and the metrics."""
