"""The check of lost consent covers the relations between two operators, and no private rule."""

import pytest

from chanmesh.core.agent.lost_entries import LostEntries
from tests.core.test_lost_consent import ACCEPTED
from tests.core.test_lost_entries import commit_patch, create_backups, create_cooperative, restore_backups
from tests.support.cooperative import create_separation

PRIVATE_CELLS = {"cells": {"y": {"channels": [7]}, "z": {"channels": [7, 8], "current": 7}}}
PRIVATE_RULE = {"rules": {"r": create_separation("y", "z")}}


def lose_patch(cooperative, patch):
    commit_patch(cooperative, "a", PRIVATE_CELLS)
    backups = create_backups(cooperative)
    commit_patch(cooperative, "a", patch)
    restore_backups(cooperative, *backups)
    assert cooperative.read_latest("a").channels["z"] == 7


def test_lost_private_rule_is_not_reported_as_lost_consent():
    cooperative = create_cooperative(accepted=ACCEPTED)
    lose_patch(cooperative, PRIVATE_RULE)
    cooperative.check_promises()


def test_lost_consent_is_reported_beside_a_lost_private_rule(monkeypatch):
    monkeypatch.setattr(LostEntries, "on_unconfirmed_restore", lambda *_: None)
    cooperative = create_cooperative()
    lose_patch(cooperative, PRIVATE_RULE | {"accepted": ACCEPTED})
    with pytest.raises(AssertionError, match="drops the consent of a to b: b: constraints"):
        cooperative.check_promises()
