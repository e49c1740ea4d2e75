"""Enumerates the fault sequences, and draws the saves, outages, backups and confirmations around each."""

from collections.abc import Callable, Iterator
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
    "a": (
        "a.move, a.claim:b, a.edit:b, a.edit:b a.edit:b, a.remove:b, a.declare:b, a.remove:b a.declare:b, "
        "a.declare:c, a.share:b, a.withdraw:b"
    ),
    "b": (
        "b.move, b.claim:a, b.claim:c, b.accept:a, b.withdraw:a, b.typo b.withdraw:a, b.share:a, b.mirror:a, "
        "b.typo-withdraw:a, b.remove:a, b.declare:c, b.declare:c, b.edit:c, b.remove:c"
    ),
    "c": "c.move, c.claim:b, c.withdraw:b, c.typo c.withdraw:b, c.accept:b, c.share:b, c.share:a, c.mirror:b",
}
_OWN_SAVES = "{0}.move, {0}.lock, {0}.typo {0}.lock, {0}.typo-lock, {0}.narrow, {0}.typo, {0}.free"
_SAVE_SEQUENCES = {
    name: [parse_script(each) for each in f"{text}, {_OWN_SAVES.format(name)}".split(",")]
    for name, text in _SAVES.items()
}
_JOINT_SAVES = parse_script("a.claim:b b.claim:a b.claim:c c.claim:b b.declare:c a.declare:c c.share:a")
_CLAIMS = parse_script("a.claim:b b.claim:a b.claim:c c.claim:b")
_RESTARTS = parse_script(
    "registry.restart registry.restart registry.failover registry.confirm registry.nightly"
)
_DELAYS_S = (0.0, 0.004, 0.012, 0.02, 0.03, 0.05, 0.08, 0.3, 1.2, 3.0)
"""These delays end a step before its fsync, before and after its commit, and within a cold start."""
_COMMIT_DELAYS_S = (0.016, 0.02, 0.024, 0.028, 0.032, 0.036, 0.04, 0.05)
"""A commit with a neighbour's vote is decided, and then applied, around these delays after its save."""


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
        if random.random() < 0.3:
            self._add_outage()
        for index, fault in enumerate(self._faults):
            if index and random.random() < 0.3:
                self._steps[-1] = self._steps[-1]._replace(delay_s=0.0)
            else:
                self._add_events(random.randint(0 if index else 1, 3))
            self._add_fault(fault, str(index + 1))
        self._add_events(random.randint(0, 2))
        for _ in range(random.randint(1, 2)):
            self._add_claim()
            self._add_events(random.randint(0, 1))
        if random.random() < 0.5:
            self._steps.insert(0, Step(RADIOS, "start", (str(random.randrange(1000)),)))
        return tuple(self._steps)

    def _add_step(self, step: Step) -> None:
        is_hurried = self._random.random() < self._hurry_probability
        self._steps.append(step._replace(delay_s=self._random.choice(_DELAYS_S)) if is_hurried else step)

    def _add_fault(self, fault: Step, backup_name: str) -> None:
        """In some scripts, only the members that were offline before the fault are online after it."""
        random, arguments = self._random, list[str]()
        if fault.action in ("restore", "rollback"):
            index = min(random.randint(0, len(self._steps)) for _ in range(2))
            self._steps.insert(index, Step(fault.actor, "backup", (backup_name,), 0.0))
            arguments.append(backup_name)
        if fault.actor != REGISTRY:
            self._damaged.append(fault.actor)
        elif random.random() < 0.25:
            arguments.append("files")
        returning = self._offline if random.random() < (0.6 if fault.actor == REGISTRY else 0.2) else []
        if returning:
            self._offline = [name for name in MEMBERS if name not in returning]
            self._steps += [Step(name, "stop", (), 0.0) for name in self._offline]
        elif not self._offline and random.random() < 0.3:
            self._add_outage()
        self._add_step(fault._replace(arguments=tuple(arguments)))
        for name in returning:
            self._add_step(Step(name, "start"))
        if returning and random.random() < 0.7:
            self._add_claim()

    def _add_outage(self, actions: tuple[str, ...] = ("stop", "stop", "cut")) -> None:
        operator = self._random.choice(MEMBERS)
        if operator not in self._offline:
            self._offline.append(operator)
        self._add_step(Step(operator, self._random.choice(actions)))

    def _add_claim(self) -> None:
        """A member asks for a neighbour's channel, which shows whether that is still protected."""
        self._add_step(
            self._random.choice([each for each in _CLAIMS if each.actor not in self._offline] or _CLAIMS)
        )

    def _add_events(self, count: int) -> None:
        random = self._random
        for _ in range(count):
            kinds: dict[Callable[[], None], float] = {
                self._add_saves: 10,
                self._add_interrupted_commit: 1.5,
                self._add_confirmation: 6 if self._damaged else 0,
                self._add_return: 2 if self._offline else 0,
                self._add_outage: 1,
                self._add_restart: 1.2,
                self._add_newcomer: 0.4,
            }
            random.choices(list(kinds), list(kinds.values()))[0]()

    def _add_saves(self) -> None:
        """A member whose store has a fault saves more often, and a stopped one rarely tries."""
        operators = [*MEMBERS, *(each.actor for each in self._faults if each.actor != REGISTRY)]
        operator = self._random.choice(
            operators + 2 * [name for name in operators if name not in self._offline]
        )
        for step in self._random.choice(_SAVE_SEQUENCES[operator]):
            self._add_step(step)

    def _add_interrupted_commit(self) -> None:
        self._steps.append(
            self._random.choice(_JOINT_SAVES)._replace(delay_s=self._random.choice(_COMMIT_DELAYS_S))
        )
        self._add_outage(("stop",))

    def _add_confirmation(self) -> None:
        random = self._random
        options = [random.choice(["", "", "first", "previous"])]
        options += [
            name for name, probability in (("bare", 0.35), ("defer", 0.25)) if random.random() < probability
        ]
        operator = self._damaged.pop(random.randrange(len(self._damaged)))
        self._add_step(Step(operator, "confirm", tuple(filter(None, options))))

    def _add_return(self) -> None:
        self._add_step(Step(self._offline.pop(0), "start"))

    def _add_restart(self) -> None:
        self._add_step(self._random.choice(_RESTARTS))

    def _add_newcomer(self) -> None:
        self._add_step(Step("c", "share", (NEWCOMER,)))
        self._add_step(Step(NEWCOMER, "join"))
