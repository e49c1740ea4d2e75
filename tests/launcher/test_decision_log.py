"""The decisions of leaders on several machines."""

import msgspec
import pytest

from chanmesh.testing.decision_log import MAX_CLOCK_SKEW_S, merge_decisions
from chanmesh.testing.history.format import Decision


def test_terms_are_ordered_and_dated_by_the_wall_clock(tmp_path):
    for host, epoch, monotonic_s, unix_s in (("a", 2, 5, 1_800_000_020), ("b", 1, 900, 1_800_000_010)):
        (tmp_path / host).mkdir()
        line = msgspec.json.encode(Decision(monotonic_s + 1.0, epoch, {}, True))
        (tmp_path / host / f"{monotonic_s * 10**9:020}-{unix_s * 10**9}.jsonl").write_bytes(line + b"\n{")
    decisions = list(merge_decisions([tmp_path / "a", tmp_path / "b"], 1_800_000_000))
    assert [each.epoch for each in decisions] == [1, 2]
    assert [each.at + MAX_CLOCK_SKEW_S for each in decisions] == pytest.approx([11, 21])
