"""The sans-I/O search of one agent within one attempt."""
