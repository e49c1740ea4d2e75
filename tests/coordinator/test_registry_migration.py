"""Rows of format 3 that no released fixture holds. `tests/compatibility` opens the fixtures."""

import pytest
from msgspec.msgpack import decode, encode

from chanmesh.coordinator.leadership.membership import Membership
from chanmesh.coordinator.leadership.tables import apply_writes, select_core_rows
from chanmesh.core.leader import StartKind
from chanmesh.errors import ChanmeshError
from chanmesh.migration.registry import convert_registry
from chanmesh.net.revocations import RemovalRecord
from chanmesh.versions import Build
from chanmesh.wire.control import Revision
from tests.support.scripted_leader import ScriptedLeader

IN_FORCE, SAVED = Revision(1, b"first"), Revision(2, b"second")


def create_record(standing=0, state_epoch=5):
    return [state_epoch, IN_FORCE, 0, Revision(), b"fingerprint", standing, 0, 0, b"vote"]


def convert_rows(rows, base_epoch=0):
    header = {"format_version": 3, "cluster_id": 1, "epoch": 20, "base_epoch": base_epoch, "first_epoch": 1}
    stored = {key: encode(row) for key, row in (rows | {"core/header": header}).items()}
    converted = apply_writes(stored, convert_registry(stored))
    assert convert_registry(converted) == {}
    return converted


def start_leader(rows):
    script = ScriptedLeader()
    script.start_term(StartKind.COLD, select_core_rows(rows))
    script.leader.confirm_registry()
    return script


def test_record_keeps_its_state_and_asks_for_its_rows():
    rows = {"core/member/a": create_record(), "core/change/a": [SAVED, 1.0, None], "feature-level/current": 6}
    converted = convert_rows(rows)
    update = start_leader(converted).send_sync("a")
    assert (update.in_force, update.stamp, update.stamp_epoch) == (IN_FORCE, b"vote", 5)
    assert (update.saved, update.saved_epoch, update.has_record, update.is_certain) == (
        SAVED,
        21,
        False,
        True,
    )
    assert "feature-level/current" not in converted


def test_confirmation_of_the_upgrade_ends_no_earlier_recovery():
    records = {"current": (0, 5), "unreported": (1, 5), "lost_before": (2, 5), "lost_after": (2, 15)}
    rows = {f"core/member/{name}": create_record(*each) for name, each in records.items()}
    status = start_leader(convert_rows(rows, base_epoch=10)).leader.get_status(0)
    assert status.unreported == ("lost_before", "unreported")


@pytest.mark.parametrize(
    ("generation", "is_member", "expected"),
    [(7, False, RemovalRecord(7, 21, False)), (7, True, RemovalRecord(7, 0, True))],
    ids=["removal", "odd key replacement of 0.2.0"],
)
def test_revocation_gets_a_removal_record(generation, is_member, expected):
    member = [
        bytes(32),
        7,
        "",
        b"",
        ["0.5.0", 5, 5],
        None,
        1,
        None,
        None,
        False,
        0,
        False,
        0,
        ["0.4.0", 4, 4],
    ]
    rows = {"member/a": member, "core/member/a": create_record()} if is_member else {}
    membership = Membership(convert_rows(rows | {"revocation/a": generation}), {})
    assert membership.removals["a"] == expected
    assert [each.build for each in membership.members.values()] == [Build("0.5.0", 5)] * is_member


def test_removal_that_a_restore_left_unapplied_becomes_a_revocation():
    converted = convert_rows({"member/a": [bytes(32), 2], "removal/a": [7, 12, False]})
    assert decode(converted["revocation/a"]) == 7 and "member/a" not in converted


def test_later_format_is_refused():
    with pytest.raises(ChanmeshError, match="has format 5"):
        convert_registry({"core/header": encode({"format_version": 5})})
