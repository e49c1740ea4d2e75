"""The agent process: drives the core with sockets and a store, and serves the operator's API."""
