"""Withdrawals and guards follow from the difference between two revisions' grants."""

import pytest

from chanmesh.core.agent.link.state import Link, LinkEnd
from chanmesh.core.consent import grants, guards
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.withdrawal_log import WithdrawalLog
from chanmesh.core.transaction import MemoryRows, Transaction
from chanmesh.model.parsing import apply_patch, parse_document

OLD_TERMS, TERMS = ({"type": "separation", "cells": ["x", "b/y"], "distance": each} for each in (1, 2))
CONSENT = {
    "none": {},
    "standing": {"cells": {"x": {"shared_with": ["b"]}}},
    "accepted": {"accepted": {"b/k": TERMS}},
    "superseded": {"accepted": {"b/k": OLD_TERMS}},
    "mirrored": {"constraints": {"j": TERMS}},
    "renamed": {"constraints": {"other": TERMS}},
    "unrelated": {"constraints": {"j": TERMS | {"distance": 5}}},
}


def build_index(kind):
    document = apply_patch(
        parse_document({"operator": "a", "cells": {"x": {"channels": [1]}}}), CONSENT[kind]
    )
    return DeclarationIndex(document, b"a")


def diff_kinds(old, new):
    """b has edited its constraint k from `OLD_TERMS` to `TERMS`."""
    constraints = {"k": OLD_TERMS | {"cells": ["y", "a/x"]}}
    first = parse_document({"operator": "b", "cells": {"y": {"channels": [3]}}, "constraints": constraints})
    index = DeclarationIndex(first, b"b").derive_index(
        apply_patch(first, {"constraints": {"k": {"distance": 2}}})
    )
    end = LinkEnd(index.get_declaration("a"), (3,))
    return grants.diff_indexes(build_index(old), build_index(new), {"b": Link(end, end)})


@pytest.mark.parametrize(
    ("old", "new", "withdrawn_names", "unbinds"),
    [
        ("standing", "none", [""], True),
        ("accepted", "none", ["k"], True),
        ("superseded", "none", ["k"], True),
        ("mirrored", "none", ["k"], True),
        ("mirrored", "unrelated", ["k"], True),
        ("accepted", "superseded", ["k"], True),
        ("standing", "accepted", [""], False),
        ("accepted", "standing", ["k"], False),
        ("superseded", "accepted", [], False),
        ("mirrored", "renamed", [], False),
        ("mirrored", "accepted", [], False),
        ("unrelated", "none", [], False),
        ("none", "standing", [], False),
    ],
)
def test_withdrawals_and_unbindings(old, new, withdrawn_names, unbinds):
    diff = diff_kinds(old, new)
    assert [grant.key for grant in diff.list_withdrawals()] == [("b", "x", name) for name in withdrawn_names]
    assert bool(list(guards.find_unbindings(diff, (), ()))) == unbinds


@pytest.mark.parametrize(
    ("old", "new", "is_doubtful"),
    [("unrelated", "none", True), ("mirrored", "renamed", False), ("unrelated", "standing", False)],
)
def test_dropped_constraint_may_be_the_only_consent_to_an_unknown_mirror(old, new, is_doubtful):
    diff = diff_kinds(old, new)
    assert guards.depends_on_links(diff) == bool(list(guards.find_unbindings(diff, (), {"b"}))) == is_doubtful


@pytest.mark.parametrize("new", CONSENT)
@pytest.mark.parametrize("old", CONSENT)
def test_replacement_passes_unasked_only_if_it_equals_an_exact_draft(old, new):
    diff = grants.diff_draft(build_index(old).declarations, {}, build_index(new))
    assert bool(list(guards.find_draft_changes(diff, {"x"}, (), is_exact=True))) == (old != new)
    assert list(guards.find_draft_changes(diff, {"x"}, (), is_exact=False))


@pytest.mark.parametrize("withdrawn", ["standing", "accepted", "mirrored"])
def test_withdrawal_is_remembered_across_a_restart_until_it_is_undone(withdrawn):
    transaction = Transaction(MemoryRows())
    WithdrawalLog(transaction).record_diff(diff_kinds(withdrawn, "none"), {"x"})
    log = WithdrawalLog(Transaction(MemoryRows(transaction.take_writes())))
    for repeated in ("standing", "accepted", "mirrored", "unrelated"):
        assert log.find_repeats(diff_kinds("none", repeated)) == [("x", "b")]
    log.record_diff(diff_kinds("none", withdrawn), {"x"})
    assert log.find_repeats(diff_kinds("none", withdrawn)) == []


def test_diff_of_a_hub_reads_only_the_changed_link(monkeypatch):
    constraints = {f"k{index}": TERMS | {"cells": ["x", f"peer{index}/y"]} for index in range(2000)}
    document = parse_document(
        {"operator": "a", "cells": {"x": {"channels": [1]}}, "constraints": constraints}
    )
    old, peers, collect_grants = DeclarationIndex(document, b"a"), set(), grants.collect_grants
    monkeypatch.setattr(
        grants, "collect_grants", lambda peer, *ends: peers.add(peer) or collect_grants(peer, *ends)
    )
    diff = grants.diff_indexes(
        old, old.derive_index(apply_patch(document, {"constraints": {"k7": None}})), {}
    )
    assert peers == {"peer7"} and {grant.kind for grant in diff.dropped} == {"shown", "declared"}
