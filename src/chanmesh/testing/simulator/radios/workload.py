"""Small crowded instances, and edits that keep retuning them, often in chains and swaps."""

from itertools import combinations, count
from random import Random

from chanmesh.checkers.problem import JsonObject, merge_patch, reverse_constraint
from chanmesh.testing.simulator.oracle import is_satisfiable

Patches = dict[str, JsonObject]
"""Operator to a merge patch of its document."""


class RetuningWorkload:
    """Holds the documents as they will be once every edit so far is saved. They always have a solution."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._numbers = count()
        self._channels = list(range(random.choice([3, 4, 4, 5])))
        self.documents: dict[str, JsonObject] = {
            name: {"operator": name, "cells": {}, "rules": {}, "constraints": {}, "accepted": {}}
            for name in "abcd"[: random.choice([2, 3, 3, 4])]
        }
        for operator in [*self.documents, *random.choices(list(self.documents), k=random.randint(0, 4))]:
            self._apply_patches({operator: {"cells": {self._create_name("c"): self._create_cell()}}})
        for first, second in combinations(self._list_cells(), 2):
            if random.random() < 0.65:
                self._apply_patches(self._relate_cells(first, second))

    def create_edit(self) -> list[JsonObject]:
        """Return the documents that one random change replaces."""
        editors = (
            self._add_cell,
            self._remove_cell,
            self._add_relation,
            self._remove_relation,
            self._set_window,
        )
        while True:
            patches = self._random.choice((*editors, *[self._move_cell] * 8))()
            if self._apply_patches(patches):
                return [self.documents[operator] for operator in patches]

    def remove_windows(self) -> list[JsonObject]:
        for operator, cell in self._list_cells():
            self._apply_patches({operator: {"cells": {cell: {"window": None}}}})
        return list(self.documents.values())

    def _apply_patches(self, patches: Patches) -> bool:
        changed = {name: merge_patch(self.documents[name], patch) for name, patch in patches.items()}
        if is_applied := bool(patches) and is_satisfiable((self.documents | changed).values()):
            self.documents |= changed
        return is_applied

    def _create_name(self, prefix: str) -> str:
        return f"{prefix}{next(self._numbers)}"

    def _list_cells(self) -> list[tuple[str, str]]:
        return [(operator, cell) for operator, each in self.documents.items() for cell in each["cells"]]

    def _create_cell(self) -> JsonObject:
        current = self._random.choice(self._channels) if self._random.random() < 0.6 else None
        return {"channels": self._channels, "current": current}

    def _create_relation(self, cells: list[str]) -> JsonObject:
        random, kind = self._random, self._random.choices(["separation", "offset", "allowed"], [12, 1, 1])[0]
        if kind == "allowed":
            rows = [[a, b] for a in self._channels for b in self._channels]
            return {"type": kind, "cells": cells, "tuples": random.sample(rows, len(rows) * 2 // 3)}
        return {"type": kind, "cells": cells, "distance": 2 if random.random() < 0.1 else 1}

    def _relate_cells(self, first: tuple[str, str], second: tuple[str, str]) -> Patches:
        if first[0] == second[0]:
            return {
                first[0]: {"rules": {self._create_name("r"): self._create_relation([first[1], second[1]])}}
            }
        name, constraint = self._create_name("k"), self._create_relation([first[1], "/".join(second)])
        consent: JsonObject = {"accepted": {f"{first[0]}/{name}": reverse_constraint(first[0], constraint)}}
        if self._random.random() < 0.3:
            shared_with = self.documents[second[0]]["cells"][second[1]].get("shared_with", [])
            consent = {"cells": {second[1]: {"shared_with": sorted({*shared_with, first[0]})}}}
        return {first[0]: {"constraints": {name: constraint}}, second[0]: consent}

    def _move_cell(self) -> Patches:
        """Pin one cell, and free the other cells of its operator and of one more."""
        operator, cell = self._random.choice(self._list_cells())
        patches: Patches = {
            name: {"cells": {each: {"channels": self._channels} for each in self.documents[name]["cells"]}}
            for name in (self._random.choice(list(self.documents)), operator)
        }
        patches[operator]["cells"][cell] = {"channels": [self._random.choice(self._channels)]}
        return patches

    def _add_cell(self) -> Patches:
        if len(cells := self._list_cells()) >= 8:
            return {}
        added = (self._random.choice(list(self.documents)), self._create_name("c"))
        patches: Patches = {added[0]: {"cells": {added[1]: self._create_cell()}}}
        for other in self._random.sample(cells, 2):
            for operator, patch in self._relate_cells(added, other).items():
                patches[operator] = merge_patch(patches.get(operator), patch)
        return patches

    def _remove_cell(self) -> Patches:
        operator, cell = self._random.choice(self._list_cells())
        document = self.documents[operator]
        patch: JsonObject = {"cells": {cell: None}}
        for section in ("rules", "constraints", "accepted"):
            patch[section] = {key: None for key, entry in document[section].items() if cell in entry["cells"]}
        return {operator: patch} if len(document["cells"]) > 1 else {}

    def _add_relation(self) -> Patches:
        first, second = self._random.sample(self._list_cells(), 2)
        cells = list(self.documents[first[0]]["cells"])
        if len(cells) > 2 and self._random.random() < 0.3:
            rule = {"type": "max_distinct", "cells": cells[:3], "count": 2}
            return {first[0]: {"rules": {self._create_name("r"): rule}}}
        return self._relate_cells(first, second)

    def _remove_relation(self) -> Patches:
        operator, section = (
            self._random.choice(list(self.documents)),
            self._random.choice(["rules", "constraints"]),
        )
        names = list(self.documents[operator][section])
        return {operator: {section: {self._random.choice(names): None}}} if names else {}

    def _set_window(self) -> Patches:
        operator, cell = self._random.choice(self._list_cells())
        start = self._random.choice([1, 2, 3, 50])
        return {operator: {"cells": {cell: {"window": f"00:{start:02}-00:{start + 1:02} UTC"}}}}
