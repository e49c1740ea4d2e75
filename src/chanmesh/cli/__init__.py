"""The chanmesh command."""
