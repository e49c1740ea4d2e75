"""Puts the rest of a refuted revision into force, while the saves that the proofs use stay *held*."""
