"""The causes of moves that no scenario on real agents reaches cheaply."""

from collections import Counter

from chanmesh.model import retuning
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Separation


def test_moves_past_the_budget_have_an_unknown_cause(monkeypatch):
    monkeypatch.setattr(retuning, "MAX_CHECKED_PAIR_COUNT", 30)
    values = {f"c{index}": index for index in range(10)}
    cells = dict.fromkeys(values, Cell(tuple(range(11))))
    document = Document("alder", cells, {"apart": Separation(tuple(cells), 1)})
    previous = {**{cell: channel - 1 for cell, channel in values.items()}, "c0": 10}
    moves = retuning.explain_moves(document, previous, values, None, lambda *_: ())
    assert Counter(move.cause for move in moves) == {"search": 1, "rule": 2, "unknown": 7}
