"""The cells of a walk, their fixed relations, and the log of what their radios do."""

import itertools
import json
import time

CHANNELS = list(range(1, 8))
PRIVATE_CURRENT = 7
"""The channel on which each private cell starts. Its `current` keeps it, as in a file that nobody updates."""


def is_violated(terms, first_channel, second_channel):
    difference, (kind, distance) = abs(first_channel - second_channel), terms
    return {
        "separation": difference < distance,
        "max_separation": difference > distance,
        "offset": difference != distance,
    }[kind]


class Network:
    """Each operator has three shared cells, and a private one that is named either p0 or p1."""

    def __init__(self, random, operators, has_all_types, has_acceptances):
        self.shared = [(operator, f"c{index}") for operator in operators for index in range(3)]
        self.private = [(operator, f"p{index}") for operator in operators for index in range(2)]
        self.names = self.shared + self.private
        self.removed = {name for name in self.private if name[1] == "p1"}
        pairs = random.sample(list(itertools.combinations(self.shared, 2)), 16 if has_all_types else 20)
        terms = [("separation", 1)] * 3 + [("separation", 2)]
        terms += [("max_separation", 2), ("offset", 2)] * has_all_types
        self.relations = [(*random.sample(pair, 2), random.choice(terms)) for pair in pairs]
        self.relations += [(name, (name[0], "c0"), ("separation", 1)) for name in self.private]
        self._has_acceptances = has_acceptances

    def build_patch(self, names, is_removal=False):
        """Return the patch that adds or removes the cells `names` of one operator, with their entries."""
        patch = {"cells": {}, "rules": {}, "constraints": {}, "accepted": {}}
        for name in names:
            operator, cell = name
            related = [(index, *each) for index, each in enumerate(self.relations) if name in each[:2]]
            peers = sorted({each[0] for _, a, b, _ in related for each in (a, b)} - {operator})
            fields = {"channels": CHANNELS, "shared_with": [] if self._has_acceptances else peers}
            fields |= {"current": PRIVATE_CURRENT} if name in self.private else {}
            patch["cells"][cell] = None if is_removal else fields
            for index, a, b, (kind, distance) in related:
                own, other = (a, b) if a[0] == operator else (b, a)
                is_rule = other[0] == operator
                cells = [own[1], other[1] if is_rule else "/".join(other)]
                entry = None if is_removal else {"type": kind, "cells": cells, "distance": distance}
                if own == b:
                    patch["accepted"] |= {f"{a[0]}/r{index}": entry} if self._has_acceptances else {}
                elif not (is_rule and {a, b}.difference(names) & self.removed):
                    patch["rules" if is_rule else "constraints"][f"r{index}"] = entry
        return patch


class AirLog:
    def __init__(self, path):
        self.path = path

    def append_record(self, **record):
        with self.path.open("a") as log:
            log.write(json.dumps({"time": time.time(), **record}) + "\n")

    def read_records(self):
        lines = self.path.read_text().splitlines(keepends=True)
        return [json.loads(line) for line in lines if line.endswith("\n")]

    def read_air(self):
        tunings = (each for each in self.read_records() if each["kind"] in ("tune", "repeat", "stray"))
        return {(each["operator"], each["cell"]): each["channel"] for each in tunings}
