"""The audit's check of a dead end without a solver."""

from collections import Counter
from itertools import product
from random import Random

from chanmesh.checkers.coded_step import reduce_coded_step
from chanmesh.checkers.counting_step import Entry
from chanmesh.checkers.dead_end_step import DeadEndChecker
from chanmesh.checkers.problem import is_satisfied

CHANNELS = (1, 2, 3, 4)
CELLS = ("own", "a/x", "b/x")
CODEBOOKS = {cell: (cell, CHANNELS) for cell in CELLS}


def draw_entry(key, random):
    rows = random.sample([list(row) for row in product(CHANNELS, CHANNELS)], 8)
    definitions = [
        {"type": "separation", "distance": random.randint(1, 3)},
        {"type": "offset", "distance": 1, "direction": "above"},
        {"type": random.choice(["allowed", "forbidden"]), "tuples": rows},
    ]
    return Entry(key, random.sample(["own", random.choice(CELLS[1:])], 2), random.choice(definitions))


def has_counterexample(conclusion, premises, entries):
    def is_true(nogood, channels):
        return all(codes >> CHANNELS.index(channels[cell]) & 1 for cell, codes in nogood)

    return any(
        is_true(conclusion, channels)
        and not any(is_true(premise, channels) for premise in premises)
        and all(is_satisfied(each.definition, [channels[cell] for cell in each.cells]) for each in entries)
        for channels in (dict(zip(CELLS, row, strict=True)) for row in product(CHANNELS, repeat=len(CELLS)))
    )


def test_accepted_step_follows_from_its_core_and_needs_each_new_entry():
    outcomes = Counter()
    for seed in range(600):
        random = Random(seed)
        entries = [draw_entry(key, random) for key in range(3)]
        conclusion = [(cell, random.choice([1, 2, 4, 8, 3, 6])) for cell in CELLS[1:]]
        premises = [
            [(cell, random.randrange(1, 16)) for cell in random.sample(CELLS, random.randint(1, 2))]
            for _ in range(random.randrange(3))
        ]
        checker = DeadEndChecker({"own": CHANNELS})
        checker.add_entries(entries)
        step = reduce_coded_step(conclusion, premises, CODEBOOKS)
        core = checker.find_core("own", *step, known_keys={0})
        outcomes[core is None] += 1
        if core is not None:
            assert not has_counterexample(conclusion, premises, [entries[key] for key in core]), seed
            for omitted in set(core) - {0}:
                checker = DeadEndChecker({"own": CHANNELS})
                checker.add_entries(entries[key] for key in core if key != omitted)
                assert checker.find_core("own", *step, known_keys=()) is None, seed
    assert min(outcomes.values()) > 100
