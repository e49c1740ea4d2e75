"""Enumerates the fault sequences, and draws the saves, outages, backups and confirmations around each."""

from collections.abc import Iterator
from itertools import product
from random import Random
from typing import NamedTuple

from chanmesh.testing.simulator.sweep.scripts import (
    MEMBERS,
    NEWCOMER,
    RADIOS,
    REGISTRY,
    REGISTRY_FAULTS,
    STORE_FAULTS,
    Script,
    Step,
    parse_script,
)

MAX_FAULT_COUNT = 3
FAULTS = (
    *(Step(actor, action) for actor in MEMBERS for action in STORE_FAULTS),
    *(Step(REGISTRY, action) for action in REGISTRY_FAULTS),
)
_VARIANT_FACTOR = 8
"""A sequence with one fault fewer gets this many times the scripts, because there are fewer of them."""

_SAVES = {
    "a": "a.move a.claim:b a.edit:b a.edit:b a.remove:b a.declare:b a.declare:c a.share:b a.withdraw:b",
    "b": "b.move b.claim:a b.claim:c b.accept:a b.withdraw:a b.withdraw:a b.share:a b.mirror:a b.remove:a "
    "b.declare:c b.declare:c b.edit:c b.remove:c",
    "c": "c.move c.claim:b c.withdraw:b c.withdraw:b c.accept:b c.share:b c.share:a c.mirror:b",
}
_STEPS = {
    name: parse_script(f"{text} {name}.lock {name}.narrow {name}.typo {name}.free")
    for name, text in _SAVES.items()
}
_CLAIMS = parse_script("a.claim:b b.claim:a b.claim:c c.claim:b")
_RESTARTS = parse_script(
    "registry.restart registry.restart registry.failover registry.confirm registry.nightly"
)
_DELAYS_S = (0.0, 0.004, 0.012, 0.02, 0.03, 0.05, 0.08, 0.3, 1.2, 3.0)
"""They end a step before its fsync, before and after its commit, and within a cold start."""


class Case(NamedTuple):
    faults: Script
    seed: int
    variant: int


def iterate_cases(seeds: range, max_fault_count: int = MAX_FAULT_COUNT) -> Iterator[Case]:
    """Yield, for each seed, every sequence of up to `max_fault_count` faults at least once."""
    for seed, length in product(seeds, range(1, max_fault_count + 1)):
        for faults in product(FAULTS, repeat=length):
            for variant in range(_VARIANT_FACTOR ** (MAX_FAULT_COUNT - length)):
                yield Case(faults, seed, variant)


def build_script(case: Case) -> Script:
    return _ScriptBuilder(case).build_script()


class _ScriptBuilder:
    def __init__(self, case: Case) -> None:
        self._faults = case.faults
        self._random = Random(f"{' '.join(map(str, case.faults))} {case.seed} {case.variant}")
        self._steps: list[Step] = []
        self._offline: list[str] = []
        self._damaged: list[str] = []
        """The members that may be frozen."""
        self._hurry_probability = self._random.choice([0.0, 0.15, 0.5])

    def build_script(self) -> Script:
        random = self._random
        if random.random() < 0.7:
            self._steps.append(Step("b", "declare", ("c",)))
        for index, fault in enumerate(self._faults):
            if index and random.random() < 0.3:
                self._steps[-1] = self._steps[-1]._replace(delay_s=0.0)
            else:
                self._add_events(random.randint(0 if index else 1, 4))
            self._add_fault(fault, str(index + 1))
        self._add_events(random.randint(0, 3))
        for _ in range(random.randint(1, 2)):
            self._add_step(random.choice(_CLAIMS))
            self._add_events(random.randint(0, 1))
        if random.random() < 0.5:
            self._steps.insert(0, Step(RADIOS, "start", (str(random.randrange(1000)),)))
        return tuple(self._steps)

    def _add_step(self, step: Step) -> None:
        is_hurried = self._random.random() < self._hurry_probability
        self._steps.append(step._replace(delay_s=self._random.choice(_DELAYS_S)) if is_hurried else step)

    def _add_fault(self, fault: Step, backup_name: str) -> None:
        random, arguments = self._random, list[str]()
        if fault.action in ("restore", "rollback"):
            index = min(random.randint(0, len(self._steps)) for _ in range(2))
            self._steps.insert(index, Step(fault.actor, "backup", (backup_name,), 0.0))
            arguments.append(backup_name)
        if fault.actor != REGISTRY:
            self._damaged.append(fault.actor)
        elif random.random() < 0.25:
            arguments.append("files")
        if not self._offline and random.random() < 0.4:
            self._add_outage()
        self._add_step(fault._replace(arguments=tuple(arguments)))

    def _add_outage(self) -> None:
        operator = self._random.choice(MEMBERS)
        self._offline.append(operator)
        self._add_step(Step(operator, self._random.choice(["stop", "stop", "cut"])))

    def _add_events(self, count: int) -> None:
        random = self._random
        for _ in range(count):
            draw = random.random()
            if draw < 0.3 and self._damaged:
                self._add_confirmation(self._damaged.pop(random.randrange(len(self._damaged))))
            elif 0.3 <= draw < 0.42 and self._offline:
                self._add_step(Step(self._offline.pop(0), "start"))
            elif 0.42 <= draw < 0.48:
                self._add_outage()
            elif 0.48 <= draw < 0.54:
                self._add_step(random.choice(_RESTARTS))
            elif 0.54 <= draw < 0.56:
                self._add_step(Step("c", "share", (NEWCOMER,)))
                self._add_step(Step(NEWCOMER, "join"))
            else:
                operators = [*MEMBERS, *(each.actor for each in self._faults if each.actor != REGISTRY)]
                self._add_step(random.choice(_STEPS[random.choice(operators)]))

    def _add_confirmation(self, operator: str) -> None:
        random = self._random
        options = [random.choice(["", "", "first", "previous"])]
        options += [
            name for name, probability in (("bare", 0.35), ("defer", 0.25)) if random.random() < probability
        ]
        self._add_step(Step(operator, "confirm", tuple(filter(None, options))))
