"""Records clients and radios of a real cluster under faults, and checks the record. See README.md."""
