"""Consent: what a document declares to each neighbour, which constraints bind, and the guards of a write."""
