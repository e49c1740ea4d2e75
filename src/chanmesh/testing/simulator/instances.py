"""Small random instances at the phase transition, and changes that keep crossing it."""

from bisect import bisect_left
from collections.abc import Callable
from itertools import product
from random import Random
from typing import NamedTuple

from chanmesh.checkers.problem import JsonObject, get_neighbour, merge_patch, reverse_constraint
from chanmesh.testing.simulator.oracle import is_satisfiable

Documents = dict[str, JsonObject]

_MAX_CONSTRAINT_COUNT = 64


class Edit(NamedTuple):
    """An operator's next document. None removes the member, and a new name adds one."""

    kind: str
    operator: str
    document: JsonObject | None


class InstanceGenerator:
    """Holds the documents as they will be once every edit so far has been saved.

    With `is_colouring`, it starts from a graph 3-colouring over more operators, which needs a deep search.
    `has_all_forms` adds `max_separation`, `ranges` in `forbidden`, and `receivers` in `intermodulation`.
    """

    def __init__(
        self,
        random: Random,
        is_colouring: bool = False,
        has_locks: bool = False,
        has_directions: bool = False,
        has_all_forms: bool = False,
    ) -> None:
        self._has_all_forms = has_all_forms
        self._has_directions = has_directions
        self._has_locks = has_locks
        self._is_colouring = is_colouring
        self._random = random
        self._field_random = Random(repr(random.getstate()))
        """Draws the optional cell fields and the form of consent, without advancing `random`."""
        self._name_count = 0
        base = random.choice([0, 0, 0, 100, 2**31 - 12])
        self.channels = sorted(random.sample(range(base, base + 8), random.randint(3, 7)))
        self._max_cell_count = random.randint(1, 4)
        if is_colouring:
            self.channels, self._max_cell_count = self.channels[:3], 2
        self._earlier: dict[str, list[JsonObject]] = {}
        self.future_operator = self._create_name("op")
        """Constraints may name this operator before it joins."""
        self.documents: Documents = {}
        for _ in range(random.choice([10, 14] if is_colouring else [2, 3, 3, 4, 4, 5, 5, 6, 8])):
            operator = self._create_name("op")
            self.documents[operator] = self._create_document(operator)
        self._add_constraints_to_threshold()
        self._is_colouring = False

    def draw_edit(self, operator: str | None = None) -> Edit:
        """Return a change of `operator`, or of any member. About every second one flips the verdict."""
        random = self._random
        was_satisfiable = is_satisfiable(self.documents.values())
        must_flip = random.random() < (0.5 if was_satisfiable else 0.7)
        for _ in range(8):
            edit = self._draw_any_edit(operator)
            documents = {**self.documents, edit.operator: edit.document}
            if not must_flip or is_satisfiable(filter(None, documents.values())) != was_satisfiable:
                break
        return edit

    def create_edit(self, operator: str | None = None) -> Edit:
        return self._record_edit(self.draw_edit(operator))

    def create_any_edit(self, operator: str) -> Edit:
        """Return a change of `operator` that is drawn without regard to the verdict."""
        return self._record_edit(self._draw_any_edit(operator))

    def create_requests(self) -> list[Edit]:
        """Return edits that declare constraints on one operator, and its save that accepts them all."""
        acceptor, *others = self._random.sample(list(self.documents), len(self.documents))
        edits, accepted = [], {}
        for _ in range(self._random.randint(2, 4)):
            declarer, name = self._random.choice(others), self._create_name("k")
            own, other = (
                self._random.choice(list(self.documents[each]["cells"])) for each in (declarer, acceptor)
            )
            constraint = self._create_relation([own, f"{acceptor}/{other}"], is_rule=False)
            if self._random.random() < 0.4:
                constraint = {
                    "type": "separation",
                    "cells": constraint["cells"],
                    "distance": max(self.channels) + 1,
                }
            document = merge_patch(self.documents[declarer], {"constraints": {name: constraint}})
            edits.append(self._record_edit(Edit("request", declarer, document)))
            accepted[f"{declarer}/{name}"] = reverse_constraint(declarer, constraint)
        document = merge_patch(self.documents[acceptor], {"accepted": accepted})
        return [*edits, self._record_edit(Edit("accept_all", acceptor, document))]

    def create_rotation(self) -> list[list[Edit]]:
        """Return edits that pin a ring of new cells, and then edits that are satisfiable only together."""
        count = self._random.randint(2, min(len(self.documents), len(self.channels)))
        operators, cell = self._random.sample(list(self.documents), count), self._create_name("c")
        batches: list[list[Edit]] = [[], []]
        for shift, (index, operator) in product((0, 1), enumerate(operators)):
            cells = [cell, f"{operators[(index + 1) % count]}/{cell}"]
            channels = [self.channels[(index + shift) % count]]
            patch = {
                "cells": {cell: {"channels": channels, "shared_with": [operators[index - 1]]}},
                "constraints": {f"k{cell}": {"type": "separation", "cells": cells, "distance": 1}},
            }
            edit = Edit("rotate", operator, merge_patch(self.documents[operator], patch))
            batches[shift].append(self._record_edit(edit))
        return batches

    def create_contradiction(self) -> list[Edit]:
        """Return an edit with a private contradiction, or edits of two operators that conflict in the end."""
        first, second = self._random.sample(list(self.documents), 2)
        cell, other = self._create_name("c"), self._create_name("c")
        pinned, free = {"channels": self.channels[:1], "shared_with": []}, {"channels": self.channels[:2]}
        relation = {"type": "separation", "cells": [cell, other], "distance": 1}
        patches = [(first, {"cells": {cell: pinned, other: pinned}, "rules": {f"r{cell}": relation}})]
        if self._random.random() < 0.6:
            constraints = {f"k{cell}": relation | {"cells": [cell, f"{second}/{other}"]}}
            patches = [
                (second, {"cells": {other: free | {"shared_with": [first]}}}),
                (first, {"cells": {cell: pinned | free}, "constraints": constraints}),
                (first, {"cells": {cell: pinned}}),
                (second, {"cells": {other: pinned | {"shared_with": [first]}}}),
            ]
        return [
            self._record_edit(Edit("contradict", operator, merge_patch(self.documents[operator], patch)))
            for operator, patch in patches
        ]

    def _record_edit(self, edit: Edit) -> Edit:
        if edit.operator in self.documents:
            self._earlier.setdefault(edit.operator, []).append(self.documents[edit.operator])
        else:
            self.future_operator = self._create_name("op")
        if edit.document is None:
            del self.documents[edit.operator]
        else:
            self.documents[edit.operator] = edit.document
        return edit

    def _create_name(self, prefix: str) -> str:
        """The random letter keeps the order of names independent of the order of creation."""
        self._name_count += 1
        return f"{prefix}{self._random.choice('abcdefgh')}{self._name_count}"

    def _create_cell(self) -> JsonObject:
        random, channels = self._random, self.channels
        if self._is_colouring:
            return {"channels": channels, "shared_with": []}
        size = (
            random.randint(1, len(channels))
            if random.random() < 0.3
            else len(channels) - random.randint(0, 1)
        )
        cell: JsonObject = {"channels": random.sample(channels, size), "shared_with": []}
        return cell | {name: value for name, value in self._draw_tuning(cell).items() if value is not None}

    def _draw_tuning(self, cell: JsonObject) -> JsonObject:
        """Return the optional fields of `cell` as a patch, in which None selects the default."""
        random, channels = self._field_random, cell["channels"]
        preferred = random.sample(channels, random.randint(1, len(channels)))
        return {
            "current": random.choice(self.channels) if random.random() < 0.3 else None,
            "retune_cost": random.randint(2, 9) if random.random() < 0.2 else None,
            "preferred": preferred if random.random() < 0.2 else None,
            "locked": random.choice(channels) if self._has_locks and random.random() < 0.25 else None,
        }

    def _create_document(self, operator: str) -> JsonObject:
        random = self._random
        cell_count = random.randint(1, self._max_cell_count)
        cells = {self._create_name("c"): self._create_cell() for _ in range(cell_count)}
        document = {"operator": operator, "cells": cells, "rules": {}, "constraints": {}, "accepted": {}}
        for _ in range(random.randint(0, cell_count)):
            extended = merge_patch(document, self._add_rule(document) or {})
            if is_satisfiable([extended]):
                document = extended
        return document

    def _create_relation(self, cells: list[str], is_rule: bool) -> JsonObject:
        random, channels = self._random, self.channels
        if self._is_colouring:
            return {"type": "separation", "cells": cells, "distance": 1}
        types = ["separation"] * 4 + ["forbidden", "allowed"] + ["offset"] * (len(cells) == 2)
        if is_rule:
            types += ["max_distinct"] + ["intermodulation"] * 2 * (len(cells) > 2)
        if self._has_all_forms:
            types += (
                ["max_separation"] * 2
                + ["forbidden"]
                + ["intermodulation"] * 4 * (is_rule and len(cells) > 2)
            )
        relation: JsonObject = {"type": random.choice(types), "cells": cells}
        match relation["type"]:
            case "separation":
                relation["distance"] = random.choice([1, 1, 1, 1, 2, 2, 3])
            case "max_separation":
                relation["distance"] = random.randint(0, channels[-1] - channels[0])
            case "offset":
                relation["distance"] = abs(random.choice(channels) - random.choice(channels))
                if self._has_directions and relation["distance"] and random.random() < 0.5:
                    relation["direction"] = random.choice(["above", "below"])
            case "intermodulation":
                relation["distance"] = self._field_random.choice([1, 1, 2])
                relation["transmitters"] = self._field_random.choice([2, 3])
                if self._has_all_forms and random.random() < 0.7:
                    relation["receivers"] = random.sample(cells, random.randint(1, len(cells) - 2))
            case "forbidden" if self._has_all_forms and random.random() < 0.7:
                relation["tuples"] = [
                    random.choices(channels, k=len(cells)) for _ in range(random.randint(0, 2))
                ]
                relation["ranges"] = [
                    [sorted(random.choices(channels, k=2)) for _ in cells]
                    for _ in range(random.randint(1, 3))
                ]
            case "max_distinct":
                relation["count"] = random.randint(1, len(cells) - 1)
            case "forbidden" | "allowed":
                rows = [list(row) for row in product(channels, repeat=len(cells))]
                share = (
                    random.uniform(0.1, 0.45) if relation["type"] == "forbidden" else random.uniform(0.5, 0.9)
                )
                relation["tuples"] = random.sample(rows, max(1, int(share * len(rows))))
        return relation

    def _add_constraints_to_threshold(self) -> None:
        """Add random constraints up to the first that makes the instance unsatisfiable, or one fewer."""
        random, operators = self._random, list(self.documents)
        is_chain = random.random() < 0.25
        prefixes = [self.documents]
        for _ in range(_MAX_CONSTRAINT_COUNT):
            documents = dict(prefixes[-1])
            index = random.randrange(1, len(operators))
            pair = random.sample(operators[index - 1 : index + 1] if is_chain else operators, 2)
            own_cell, peer_cell = (random.choice(list(documents[name]["cells"])) for name in pair)
            constraint = self._create_relation([own_cell, f"{pair[1]}/{peer_cell}"], is_rule=False)
            name = self._create_name("k")
            patches = (
                {"constraints": {name: constraint}},
                self._give_consent(documents[pair[1]], pair[0], name, constraint),
            )
            for operator, patch in zip(pair, patches, strict=True):
                documents[operator] = merge_patch(documents[operator], patch)
            prefixes.append(documents)
        threshold = bisect_left(prefixes, True, key=lambda prefix: not is_satisfiable(prefix.values()))
        self.documents = prefixes[min(threshold - (random.random() < 0.55), _MAX_CONSTRAINT_COUNT)]

    def _draw_any_edit(self, editor: str | None) -> Edit:
        random = self._random
        patchers: list[Callable[[JsonObject], JsonObject | None]] = [
            self._add_cell,
            self._remove_cell,
            self._withdraw_channels,
            self._withdraw_channels,
            self._add_channels,
            self._add_rule,
            self._remove_rule,
            self._add_constraint,
            self._add_constraint,
            self._add_unbound_constraint,
            self._replace_constraint,
            self._remove_constraint,
            self._remove_constraint,
            self._accept_constraint,
            self._accept_constraint,
            self._repeat_constraint,
            self._withdraw_acceptance,
            self._set_tuning,
            self._share_any_cell,
            self._unshare_cell,
            self._drop_neighbour,
            self._save_unchanged,
        ]
        while True:
            operator = editor or random.choice(list(self.documents))
            document, draw = self.documents[operator], random.uniform(0.07 if editor else 0.0, 1.0)
            if draw < 0.03 and len(self.documents) > 2:
                return Edit("remove_member", operator, None)
            if 0.03 <= draw < 0.07:
                document = self._create_document(self.future_operator)
                for _ in range(random.randint(0, 3)):
                    patcher = random.choice(
                        [self._add_constraint, self._accept_constraint, self._share_any_cell]
                    )
                    document = merge_patch(document, patcher(document) or {})
                return Edit("add_member", self.future_operator, document)
            if 0.07 <= draw < 0.17 and operator in self._earlier:
                return Edit("revert", operator, self._earlier[operator][-1])
            create_patch = random.choice(patchers)
            if (patch := create_patch(document)) is not None:
                return Edit(create_patch.__name__.lstrip("_"), operator, merge_patch(document, patch))

    # Each of the following returns a merge patch, or None if it does not apply to `document`.

    def _add_cell(self, document: JsonObject) -> JsonObject | None:
        name = self._create_name("c")
        patch: JsonObject = {"cells": {name: self._create_cell()}}
        if self._random.random() < 0.7:
            constraint = self._create_relation([name, self._choose_reference(document)], is_rule=False)
            patch["constraints"] = {self._create_name("k"): constraint}
        return patch

    def _remove_cell(self, document: JsonObject) -> JsonObject | None:
        if len(document["cells"]) < 2:
            return None
        name = self._random.choice(list(document["cells"]))
        patch: JsonObject = {"cells": {name: None}}
        for section in ("rules", "constraints", "accepted"):
            patch[section] = {key: None for key, entry in document[section].items() if name in entry["cells"]}
        return patch

    def _withdraw_channels(self, document: JsonObject) -> JsonObject | None:
        name, cell = self._random.choice(list(document["cells"].items()))
        if len(cell["channels"]) < 2:
            return None
        size = self._random.randint(1, len(cell["channels"]) - 1)
        patch = {"channels": self._random.sample(cell["channels"], size)}
        return {"cells": {name: patch | self._draw_tuning(patch)}}

    def _set_tuning(self, document: JsonObject) -> JsonObject | None:
        name, cell = self._random.choice(list(document["cells"].items()))
        return {"cells": {name: self._draw_tuning(cell)}}

    def _add_channels(self, document: JsonObject) -> JsonObject | None:
        return {"cells": {self._random.choice(list(document["cells"])): {"channels": self.channels}}}

    def _add_rule(self, document: JsonObject) -> JsonObject | None:
        names = list(document["cells"])
        if len(names) < 2:
            return None
        cells = self._random.sample(names, self._random.randint(2, min(3, len(names))))
        name, rule = self._create_name("r"), self._create_relation(cells, is_rule=True)
        if rule.get("transmitters") == 3:
            rule["cells"] = list(dict.fromkeys([*rule.get("receivers", ()), *names]))[:4]
        return {"rules": {name: rule}}

    def _remove_rule(self, document: JsonObject) -> JsonObject | None:
        return {"rules": {self._random.choice(list(document["rules"])): None}} if document["rules"] else None

    def _add_constraint(self, document: JsonObject) -> JsonObject | None:
        return self._declare_constraint(document, self._choose_reference(document))

    def _add_unbound_constraint(self, document: JsonObject) -> JsonObject | None:
        peer = self._choose_peer(document)
        cells = [*self.documents[peer]["cells"], "missing"] if peer in self.documents else ["missing"]
        return self._declare_constraint(document, f"{peer}/{self._random.choice(cells)}")

    def _replace_constraint(self, document: JsonObject) -> JsonObject | None:
        if not document["constraints"]:
            return None
        name, constraint = self._random.choice(list(document["constraints"].items()))
        replacement = self._create_relation(constraint["cells"], is_rule=False)
        return {"constraints": {name: dict.fromkeys(constraint) | replacement}}

    def _remove_constraint(self, document: JsonObject) -> JsonObject | None:
        names = list(document["constraints"])
        return {"constraints": {self._random.choice(names): None}} if names else None

    def _accept_constraint(self, document: JsonObject) -> JsonObject | None:
        requests = self._list_requests(document)
        return self._give_consent(document, *self._random.choice(requests)) if requests else None

    def _repeat_constraint(self, document: JsonObject) -> JsonObject | None:
        if not (requests := self._list_requests(document)):
            return None
        peer, _, constraint = self._random.choice(requests)
        return {"constraints": {self._create_name("k"): reverse_constraint(peer, constraint)}}

    def _withdraw_acceptance(self, document: JsonObject) -> JsonObject | None:
        names = list(document["accepted"])
        return {"accepted": {self._random.choice(names): None}} if names else None

    def _share_any_cell(self, document: JsonObject) -> JsonObject | None:
        return _share_cell(
            document, self._random.choice(list(document["cells"])), self._choose_peer(document)
        )

    def _unshare_cell(self, document: JsonObject) -> JsonObject | None:
        name, cell = self._random.choice(list(document["cells"].items()))
        if not cell["shared_with"]:
            return None
        peer = self._random.choice(cell["shared_with"])
        return {"cells": {name: {"shared_with": [other for other in cell["shared_with"] if other != peer]}}}

    def _drop_neighbour(self, document: JsonObject) -> JsonObject | None:
        peer = self._choose_peer(document)
        return {
            "cells": {
                name: {"shared_with": [other for other in cell["shared_with"] if other != peer]}
                for name, cell in document["cells"].items()
            },
            "constraints": {
                name: None
                for name, constraint in document["constraints"].items()
                if get_neighbour(constraint) == peer
            },
            "accepted": {name: None for name in document["accepted"] if name.startswith(f"{peer}/")},
        }

    def _save_unchanged(self, document: JsonObject) -> JsonObject | None:
        return {}

    def _list_requests(self, document: JsonObject) -> list[tuple[str, str, JsonObject]]:
        """Return the declarer, name and terms of each constraint on `document` without standing consent."""
        return [
            (peer, name, constraint)
            for peer, other in self.documents.items()
            for name, constraint in other["constraints"].items()
            for cell in document["cells"]
            if constraint["cells"][1] == f"{document['operator']}/{cell}"
            and peer not in document["cells"][cell]["shared_with"]
        ]

    def _give_consent(self, document: JsonObject, peer: str, name: str, constraint: JsonObject) -> JsonObject:
        """Return a patch with standing consent to `peer`, or with consent to `constraint` alone."""
        entry, key = reverse_constraint(peer, constraint), f"{peer}/{name}"
        if self._field_random.random() < 0.6:
            return _share_cell(document, entry["cells"][0], peer)
        return {"accepted": {key: dict.fromkeys(document["accepted"].get(key, ())) | entry}}

    def _declare_constraint(self, document: JsonObject, reference: str) -> JsonObject:
        cells = [self._random.choice(list(document["cells"])), reference]
        return {"constraints": {self._create_name("k"): self._create_relation(cells, is_rule=False)}}

    def _choose_peer(self, document: JsonObject) -> str:
        peers = [
            name for name in [*self.documents] * 4 + [self.future_operator] if name != document["operator"]
        ]
        return self._random.choice(peers)

    def _choose_reference(self, document: JsonObject) -> str:
        """Prefer a cell that is shared with the operator, so that the constraint binds."""
        operator = document["operator"]
        cells = [
            (f"{peer}/{name}", operator in cell["shared_with"])
            for peer, other in self.documents.items()
            if peer != operator
            for name, cell in other["cells"].items()
        ]
        return self._random.choice([name for name, is_shared in cells if is_shared] or [n for n, _ in cells])


def _share_cell(document: JsonObject, cell: str, peer: str) -> JsonObject:
    return {
        "cells": {cell: {"shared_with": list(dict.fromkeys([*document["cells"][cell]["shared_with"], peer]))}}
    }
