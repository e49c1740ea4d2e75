"""The air checks report the ways in which `watch` of 0.7.0 instructed radios by itself."""

import pytest
from msgspec.structs import replace

from chanmesh.clearance.kept_channels import KeptChannels
from chanmesh.hooks.scheduler import HookScheduler
from chanmesh.testing.simulator.seeds import run_seed
from tests.support.cooperative import wrap_method


def rewrite_replies(rewrite):
    """`rewrite(scheduler, reply)` returns the reply from which `watch` builds its events."""

    def apply_patch(monkeypatch):
        receive_reply, start_report = HookScheduler.receive_reply, HookScheduler.start_report
        monkeypatch.setattr(
            HookScheduler,
            "receive_reply",
            lambda self, reply, *rest: receive_reply(self, rewrite(self, reply), *rest),
        )
        monkeypatch.setattr(
            HookScheduler,
            "start_report",
            lambda self, verdict, reply, now: start_report(self, verdict, rewrite(self, reply), now),
        )

    return apply_patch


def keep_claimed_targets(scheduler, reply):
    cells = reply.status.cells.items()
    claimed = {name: cell.target for name, cell in cells if cell.target in cell.claims}
    return replace(reply, kept_channels=reply.kept_channels | claimed)


def keep_told_channels(scheduler, reply):
    return replace(reply, kept_channels=reply.kept_channels | scheduler.state.assignment)


def stop_cells_with_two_claims(scheduler, reply):
    cells = reply.status.cells.items()
    stopped = {name: None for name, cell in cells if len(cell.claims) > 1 and not cell.may_transmit}
    return replace(reply, kept_channels=reply.kept_channels | stopped)


def forget_running_hooks(build_request, scheduler, is_paused):
    request = build_request(scheduler, is_paused)
    return replace(request, hooks=replace(request.hooks, running=()))


def overlap_hooks(monkeypatch):
    wrap_method(HookScheduler, "build_request", forget_running_hooks)(monkeypatch)
    monkeypatch.setattr(HookScheduler, "_collect_busy_cells", lambda self: set())


def ignore_conflicts(monkeypatch):
    monkeypatch.setattr(KeptChannels, "find_conflicting_cells", lambda *_, **__: set())


@pytest.mark.slow
@pytest.mark.parametrize(
    ("apply_patch", "text"),
    [
        pytest.param(rewrite_replies(keep_claimed_targets), "outside a run", id="uncleared_target"),
        pytest.param(rewrite_replies(keep_told_channels), "outside a run", id="released_channel"),
        pytest.param(rewrite_replies(stop_cells_with_two_claims), "is put on None", id="waiting_cell_off"),
        pytest.param(overlap_hooks, "conflict", id="two_hooks"),
        pytest.param(ignore_conflicts, "conflict", id="return_into_conflict"),
    ],
)
def test_seeded_bug_is_found(monkeypatch, apply_patch, text):
    apply_patch(monkeypatch)
    outcomes = (run_seed(seed, has_faults=True, has_radios=True) for seed in range(1, 300))
    assert any(text in violation for outcome in outcomes for violation in outcome.violations)
