"""A backup of 0.5.0 regains the earlier terms that a neighbour accepted after it was taken."""

import pytest

from chanmesh.core.agent.storage.rows import RESTORED_KEY
from tests.core.test_lost_entries import commit_patch, restore_backups
from tests.core.test_superseded_terms import (
    assert_earlier_distance,
    create_cooperative,
    run_as_0_5_0,
    upgrade_agent,
)


@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("upgraded", ["ab", "b"])
def test_backup_of_0_5_0_from_before_an_acceptance_keeps_the_accepted_terms(
    monkeypatch, is_offline, upgraded
):
    run_as_0_5_0(monkeypatch, old_operators := {"a", "b"})
    cooperative = create_cooperative()
    accepted = cooperative.documents["b"]["accepted"]
    commit_patch(cooperative, "b", {"accepted": None})
    commit_patch(cooperative, "a", {"constraints": {"k": {"distance": 2}}})
    rows = cooperative.agents["a"].store.rows
    backup = {key: row for key, row in rows.items() if not key.startswith("superseded/")}
    commit_patch(cooperative, "b", {"accepted": accepted})
    for operator in upgraded:
        upgrade_agent(cooperative, old_operators, operator)
    for index in range(2):  # The registry truncates the log of a.
        commit_patch(cooperative, "b", {"cells": {f"y{index}": {"channels": [9], "shared_with": ["a"]}}})
        cooperative.run_for(60)
    if is_offline:
        cooperative.stop_agent("b")
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    old_operators.clear()
    restore_backups(cooperative, backup | {RESTORED_KEY: b""})
    if is_offline:
        cooperative.stop_agent("a")
        for operator in "ab":
            cooperative.start_agent(operator)
    assert_earlier_distance(cooperative, 3)
