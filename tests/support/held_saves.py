"""Saves behind a refuted revision."""

from chanmesh.core.agent.storage.committed import CommittedState

NEW_CELL = {"cells": {"y": {"channels": [7]}}}


def save_patches(cooperative, operator, *patches):
    for patch in patches:
        cooperative.patch_document(operator, patch)
        cooperative.run_for(3)
    return cooperative.read_latest(operator)


def keep_refuted_newcomers_out(monkeypatch):
    """Prolong the time between the refutation of a first revision and the commit of its variant."""
    monkeypatch.setattr(CommittedState, "is_newcomer", False)
