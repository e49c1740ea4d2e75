"""The sweep over losses: a seeded part of it passes, and it catches a seeded bug in each rule of recovery."""

import dataclasses

from msgspec.structs import replace

from chanmesh.core.agent.attempt import pins, vote_builder
from chanmesh.core.agent.attempt.search_pool import SearchAdapter
from chanmesh.core.agent.link.lost_terms import LostTerms
from chanmesh.core.agent.recovery import StoreRecovery
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.superseded_log import SupersededLog
from chanmesh.core.consent import guards
from chanmesh.core.consent.grants import GrantDiff
from chanmesh.core.leader import Leader
from chanmesh.core.leader.term_start import StartKind
from chanmesh.core.recovery import record, tracker
from chanmesh.core.recovery.stamps import StampLog
from chanmesh.testing.simulator import losses
from chanmesh.testing.simulator.sweep.cases import iterate_cases
from tests.support.cooperative import replace_attribute, wrap_method

CASES = list(iterate_cases(range(1, 2)))
PART_COUNT = 4


def change_term_start(change_fields):
    def initialize(original, leader, stored, now, start, *arguments):
        original(leader, stored, now, dataclasses.replace(start, **change_fields(start)), *arguments)

    return wrap_method(Leader, "__init__", initialize)


def replace_start_kind(old, new):
    return change_term_start(lambda start: {"kind": new} if start.kind is old else {})


def take_every_record_for_certain(monkeypatch):
    def check_update(original, self, update):
        return original(self, replace(update, is_certain=True))

    wrap_method(tracker.StoreTracker, "check_update", check_update)(monkeypatch)


def move_on_unverified_links(monkeypatch):
    monkeypatch.setattr(SearchAdapter, "pin_cells", lambda *arguments: None)
    monkeypatch.setattr(vote_builder, "_is_removal", lambda *arguments: True)


def defer_every_offline_neighbour(monkeypatch):
    def record_replacement(original, self, number, defers_offline=None):
        original(self, number, True)

    wrap_method(tracker.StoreTracker, "record_replacement", record_replacement)(monkeypatch)


def prefer_the_draft_to_the_neighbours_terms(monkeypatch):
    def adopt_returned_terms(original, self, peer, origin):
        return original(self, peer, None)

    wrap_method(LostTerms, "adopt_returned_terms", adopt_returned_terms)(monkeypatch)


SEEDED_BUGS = {
    "R1 the pages stay unchanged": replace_attribute(record, "_find_changed_pages", lambda *_: set()),
    "R1 no record opens": replace_attribute(tracker, "open_record", lambda *_: None),
    "R2 no stamp is foreign": replace_attribute(StampLog, "is_foreign", lambda *_: False),
    "R2 restore leaves no mark": replace_attribute(losses, "build_restore_rows", dict),
    "R3 no start is cold": replace_start_kind(StartKind.COLD, StartKind.CONTINUED),
    "R3 every start is cold": replace_start_kind(StartKind.CONTINUED, StartKind.COLD),
    "R3 aborted votes leave no link": replace_attribute(StoreRecovery, "_add_voted_links", lambda *_: None),
    "R4 an uncertain record is trusted": take_every_record_for_certain,
    "R4 no confirmation asks": replace_attribute(guards, "find_draft_changes", lambda *_: ()),
    "R4 earlier terms are forgotten": replace_attribute(SupersededLog, "adopt_entries", lambda *_: False),
    "R4 removed terms return": prefer_the_draft_to_the_neighbours_terms,
    "R5 no link is listed": replace_attribute(
        CommittedState, "list_unverified", lambda self: self.header.in_force.deferred
    ),
    "R5 no cell is pinned": move_on_unverified_links,
    "R5 a replacement waits for nobody": defer_every_offline_neighbour,
    "R6 a withdrawal pins nothing": replace_attribute(
        pins, "diff_indexes", lambda *_: GrantDiff(set(), set(), set())
    ),
    "R7 epochs ignore the clock": change_term_start(lambda start: {"minimum_epoch": 1}),
}
