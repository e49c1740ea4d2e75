"""The what-if budget and the disclosure counts cover what an asker infers from a nogood or an explanation."""

from random import Random

import pytest

from chanmesh.model.document import Cell, Document
from chanmesh.model.what_if import BUDGET_WINDOW_S, WhatIfBudget
from chanmesh.wire.peer import Frame, TraceRequest
from chanmesh.wire.search import Backtrack
from tests.support.cooperative import Cooperative, create_document, create_separation

BAND = range(100, 300)
CHANNELS = sorted(Random(1).sample(BAND, 30))
CHANNEL_LIMIT = 8


def create_cooperative(owner_name="a", channels=CHANNELS, cells=(), rules=(), others=()):
    """The owner's further cells raise the limit on answers, so that only the limit on channels applies."""
    owner = create_document(owner_name, channels, ["m", *(other["operator"] for other in others)])
    owner["cells"] |= {"wide": {"channels": list(range(1000, 1400)), "shared_with": ["m"]}, **dict(cells)}
    owner["rules"] = dict(rules)
    asker = create_document("m", [1], differs_from=[owner_name])
    cooperative = Cooperative(owner, asker, *others)
    cooperative.read_statuses()
    return cooperative, asker


def add_probes(asker, channels, distance=1, reference="a/x"):
    return asker | {
        "cells": asker["cells"] | {f"p{channel}": {"channels": [channel]} for channel in channels},
        "constraints": asker["constraints"]
        | {f"k{channel}": create_separation(f"p{channel}", reference, distance) for channel in channels},
    }


def add_table_probes(asker):
    """One cell tests every channel, so the nogood has one literal."""
    return asker | {
        "constraints": asker["constraints"]
        | {f"k{each}": {"type": "forbidden", "cells": ["x", "a/x"], "tuples": [[1, each]]} for each in BAND}
    }


def ask_what_if(cooperative, document):
    answers = cooperative.clients.ask_what_if(document, 30)
    assert cooperative.run_until(lambda: answers, 30)
    return answers[0]


def count_answers(cooperative):
    nogoods = [item for frame in cooperative.list_messages(Frame) for item in frame.items]
    return sum(isinstance(item, Backtrack) for item in nogoods) + len(cooperative.list_messages(TraceRequest))


@pytest.mark.parametrize("owner", ["a", "z"])
@pytest.mark.parametrize("distance", [1, 2])
def test_one_what_if_with_a_probe_on_every_channel_is_undecided_before_a_nogood_is_sent(owner, distance):
    cooperative, asker = create_cooperative(owner)
    probes = range(BAND.start, BAND.stop + 2, 2 * distance - 1)
    answer = ask_what_if(cooperative, add_probes(asker, probes, distance, f"{owner}/x"))
    assert (answer.status, answer.explanation, count_answers(cooperative)) == ("undecided", None, 0)


def test_tables_on_one_probe_are_charged_by_channel():
    cooperative, asker = create_cooperative()
    assert ask_what_if(cooperative, add_table_probes(asker)).status == "undecided"
    assert count_answers(cooperative) == 0


def test_few_wide_probes_on_a_dense_list_are_charged_for_all_that_they_cover():
    cooperative, asker = create_cooperative(channels=list(range(150, 180)))
    assert ask_what_if(cooperative, add_probes(asker, range(100, 300, 7), 4)).status == "undecided"


def test_separation_that_covers_a_whole_list_is_answered():
    cooperative, asker = create_cooperative()
    assert ask_what_if(cooperative, add_probes(asker, [200], 150)).status == "unsatisfiable"
    assert cooperative.agents["a"].agent.get_disclosure()["x"] == {"m": 1}


@pytest.mark.parametrize("wide_name", ["a-wide", "z-wide"])
def test_audit_names_no_constraint_that_the_search_did_not_charge(wide_name):
    """The wide constraint refutes the what-if alone, and so do the 30 narrow ones on the list."""
    cooperative, asker = create_cooperative()
    document = add_table_probes(asker)
    document["constraints"][wide_name] = create_separation("x", "a/x", 5000)
    answer = ask_what_if(cooperative, document)
    assert len(answer.explanation.constraints if answer.explanation else ()) <= 1 + CHANNEL_LIMIT


def create_tied_cooperative():
    """The shared cell lists the whole band, and can use only the channels that match the private list."""
    private = {"private": {"channels": [channel + 1000 for channel in CHANNELS]}}
    tie = {"tie": {"type": "offset", "cells": ["x", "private"], "distance": 1000}}
    return create_cooperative(channels=list(BAND), cells=private, rules=tie)


def test_what_if_does_not_read_a_private_list_through_an_offset():
    cooperative, asker = create_tied_cooperative()
    assert ask_what_if(cooperative, add_probes(asker, BAND)).status == "undecided"
    assert count_answers(cooperative) == 0


def test_save_that_reads_a_list_is_counted_for_the_shared_cell_and_the_tied_one():
    cooperative, asker = create_tied_cooperative()
    cooperative.clients.save_document(add_probes(asker, BAND))
    assert cooperative.run_until(lambda: "m" in cooperative.list_refuted(), 30)
    shown = cooperative.agents["a"].agent.get_disclosure()
    assert (shown["x"], shown["private"]) == ({"m": 30}, {"m": 30})


def test_end_of_the_first_window_does_not_renew_the_charges_of_its_last_minute():
    document, budget, start = Document("a", {"x": Cell(tuple(range(16)))}), WhatIfBudget(), 2e9
    end = start + BUDGET_WINDOW_S
    charges = [(start, 0), (end - 60, 1), (end - 60, 2), (end - 60, 3), (end, 4), (end, 5)]
    answers = [budget.try_charge(document, ["x"], [("x", channel)], 1, now) for now, channel in charges]
    assert answers == [True] * 5 + [False]
    assert budget.try_charge(document, ["x"], [("x", 5)], 1, end - 60 + BUDGET_WINDOW_S)


def test_budget_that_has_no_times_of_its_charges_lasts_for_the_window_from_its_start():
    document, start = Document("a", {"x": Cell(tuple(range(4)))}), 2e9
    budget = WhatIfBudget(start, {"x": {1}}, 8)
    assert not budget.try_charge(document, ["x"], [("x", 2)], 0, start + BUDGET_WINDOW_S - 1)
    assert budget.try_charge(document, ["x"], [("x", 2)], 8, start + BUDGET_WINDOW_S + 1)


def probe_with_nested_ranges(cooperative, asker):
    """Nested ranges, padded with unused channels, make the explanation name a section's highest channel."""
    sections, found = [range(start, start + 40) for start in BAND[::40]], set()
    for _ in range(6):
        constraints = {
            f"k{last}": {
                "type": "forbidden",
                "cells": ["x", "a/x"],
                "tuples": [[1, each] for each in (*range(section.start, last + 1), *found, *range(900, 940))],
            }
            for section in sections
            for last in section
            if last not in found
        }
        answer = ask_what_if(cooperative, asker | {"constraints": asker["constraints"] | constraints})
        names = answer.explanation.constraints if answer.explanation else ()
        found |= {int(name[1:]) for name in names if name[1:].isdigit()}.intersection(CHANNELS)
    return found


def test_each_answer_that_shows_an_unnamed_channel_is_charged_for_another():
    """The section with the channel in force is left to the next test."""
    cooperative, asker = create_cooperative()
    section_index = (cooperative.read_latest("a").channels["x"] - BAND.start) // 40
    found = {
        each
        for each in probe_with_nested_ranges(cooperative, asker)
        if (each - BAND.start) // 40 != section_index
    }
    assert 0 < len(found) <= min(CHANNEL_LIMIT, cooperative.agents["a"].agent.get_disclosure()["x"]["m"])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a range with the channel in force costs no channel"
)
def test_nested_ranges_around_the_channel_in_force_stay_within_the_budget():
    assert len(probe_with_nested_ranges(*create_cooperative())) <= CHANNEL_LIMIT + 1
