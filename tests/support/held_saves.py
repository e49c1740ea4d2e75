"""Saves behind a refuted revision."""

NEW_CELL = {"cells": {"y": {"channels": [7]}}}


def save_patches(cooperative, operator, *patches):
    for patch in patches:
        cooperative.patch_document(operator, patch)
        cooperative.run_for(3)
    return cooperative.read_latest(operator)
