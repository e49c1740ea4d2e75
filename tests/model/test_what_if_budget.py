from chanmesh.model.document import Cell, Document
from chanmesh.model.what_if import BUDGET_WINDOW_S, MIN_ANSWER_COUNT, WhatIfBudget

DOCUMENT = Document("alder", {"x": Cell(tuple(range(8)))})
NOW = 2e9


def test_first_refusal_lasts_for_the_window_and_a_repeated_channel_is_free():
    budget = WhatIfBudget()
    answers = [budget.try_charge(DOCUMENT, ["x"], [("x", channel)], 0, NOW) for channel in (1, 2, 1, 3, 1)]
    assert answers == [True, True, True, False, False]
    assert not budget.try_charge(DOCUMENT, ["x"], [], 0, NOW + BUDGET_WINDOW_S - 1)
    assert budget.try_charge(DOCUMENT, ["x"], [("x", 3)], 0, NOW + BUDGET_WINDOW_S)


def test_answers_are_limited_without_any_shown_channel():
    budget = WhatIfBudget()
    assert budget.try_charge(DOCUMENT, ["x"], [], MIN_ANSWER_COUNT, NOW)
    assert not budget.try_charge(DOCUMENT, ["x"], [], 1, NOW)
