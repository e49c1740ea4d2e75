"""The sans-I/O epoch protocol: events in; writes, sends and timers out."""
