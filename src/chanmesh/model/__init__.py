"""Operator documents, rule types and results: the public data formats."""
