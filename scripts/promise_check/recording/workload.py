"""Generates the first documents."""

import itertools
import math

from scripts.promise_check.model.documents import list_peers, mirror_constraint, satisfies_relation

TOWN_OPERATOR_COUNT = 20
TOWN_CELL_COUNT = 4


def is_town_entry(name):
    """Random edits leave these cells and constraints alone, so that a town keeps its solution."""
    return name.startswith("t")


def create_relation(rng, cells, arguments):
    """The previous release has no `max_separation` and no `ranges`."""
    choice, channel_count = rng.random(), arguments.channels
    channels = range(1, channel_count + 1)
    if choice < (0.8 if arguments.upgrade_from else 0.7):
        return {"type": "separation", "cells": cells, "distance": 1 if choice < 0.52 else 2}
    if choice < 0.74:
        return {"type": "max_separation", "cells": cells, "distance": rng.randint(1, channel_count // 2)}
    if choice < 0.8:
        ranges = sorted([sorted(rng.choices(channels, k=2)) for _ in cells] for _ in range(2))
        return {"type": "forbidden", "cells": cells, "tuples": [], "ranges": ranges}
    if choice < 0.84:
        return {
            "type": "offset",
            "cells": cells,
            "distance": rng.randint(1, 2),
            "direction": rng.choice(["above", "below", "either"]),
        }
    pairs = [list(pair) for pair in itertools.product(channels, channels)]
    kind, fraction = ("forbidden", 0.2) if choice < 0.93 else ("allowed", 0.75)
    return {"type": kind, "cells": cells, "tuples": sorted(rng.sample(pairs, int(len(pairs) * fraction)))}


def generate_documents(rng, arguments):
    """Return documents on a scale-free graph, and their planted solution."""
    channel_count = arguments.channels
    documents, planted, endpoints, max_length = {}, {}, [], min(5, channel_count)
    for index in range(arguments.operators):
        operator, cells = f"op{index}", {}
        for cell in (f"c{number}" for number in range(6 if index < 2 else rng.randint(1, 3))):
            cells[cell] = {
                "channels": sorted(rng.sample(range(1, channel_count + 1), rng.randint(2, max_length))),
                "shared_with": [],
            }
            planted[operator, cell] = rng.choice(cells[cell]["channels"])
            if rng.random() < 0.7:
                is_planted = rng.random() < 0.8
                cells[cell]["current"] = (
                    planted[operator, cell] if is_planted else rng.choice(cells[cell]["channels"])
                )
        documents[operator] = {
            "operator": operator,
            "cells": cells,
            "rules": {},
            "constraints": {},
            "accepted": {},
        }
        for first, second in itertools.pairwise(cells):
            if planted[operator, first] != planted[operator, second]:
                documents[operator]["rules"][f"r{first}"] = {
                    "type": "separation",
                    "cells": [first, second],
                    "distance": 1,
                }
        neighbours = sorted({rng.choice(endpoints) for _ in range(rng.randint(1, 3))}) if endpoints else []
        for number, neighbour in enumerate(neighbours + neighbours[:1]):
            declarer, other = rng.sample([operator, neighbour], 2)
            cell, other_cell = (rng.choice(list(documents[each]["cells"])) for each in (declarer, other))
            entry = create_relation(rng, [cell, f"{other}/{other_cell}"], arguments)
            if satisfies_relation(entry, [planted[declarer, cell], planted[other, other_cell]]):
                documents[declarer]["constraints"][name := f"k{index}.{number}"] = entry
                if rng.random() < 0.4:
                    documents[other]["accepted"][f"{declarer}/{name}"] = mirror_constraint(entry, declarer)
                elif declarer not in (shared_with := documents[other]["cells"][other_cell]["shared_with"]):
                    shared_with.append(declarer)
        endpoints += [operator, *neighbours]
    return documents, planted


def add_current_channels(rng, documents, solution, wrong_fraction):
    """Put every cell on the air: on its channel of `solution`, except for `wrong_fraction` of them."""
    for operator, document in documents.items():
        for name, cell in document["cells"].items():
            is_wrong = rng.random() < wrong_fraction or (operator, name) not in solution
            cell["current"] = rng.choice(cell["channels"]) if is_wrong else solution[operator, name]


def add_contradictions(rng, documents, fraction):
    """Make `fraction` of `documents` unsatisfiable: by an own rule, or by a constraint with consent."""
    for operator in rng.sample(list(documents)[2:], int((len(documents) - 2) * fraction)):
        document, peers = documents[operator], sorted(list_peers(documents[operator]))
        if not peers or rng.random() < 0.3:
            document["cells"] |= {"x": {"channels": [1]}, "y": {"channels": [1]}}
            document["rules"]["rx"] = {"type": "separation", "cells": ["x", "y"], "distance": 1}
            continue
        peer = rng.choice(peers)
        document["cells"]["x"] = {"channels": [1]}
        documents[peer]["cells"][f"x-{operator}"] = {"channels": [1], "shared_with": [operator]}
        cells = ["x", f"{peer}/x-{operator}"]
        document["constraints"]["kx"] = {"type": "separation", "cells": cells, "distance": 1}


def add_towns(rng, documents, town_count, channel_count, hub_cell_count=0):
    """Give groups of operators cells whose solution backtracking alone does not find, and return it.

    Each of the two hubs gets `hub_cell_count` cells in every town.
    """
    solution = {}
    operators, channels = list(documents)[2:], range(1, channel_count - 1)  # No band plan withdraws these.
    for town in range(town_count):
        members = operators[town * TOWN_OPERATOR_COUNT :][:TOWN_OPERATOR_COUNT]
        planted = {
            (each, f"t{index}"): rng.choice(channels) for each in members for index in range(TOWN_CELL_COUNT)
        }
        for hub, index in itertools.product(list(documents)[:2], range(hub_cell_count)):
            planted[hub, f"t{town}-{index}"] = rng.choice(channels)
        solution |= planted
        for operator, cell in planted:
            documents[operator]["cells"][cell] = {"channels": list(channels), "shared_with": []}
        pairs = [
            (a, b) for a, b in itertools.combinations(planted, 2) if a[0] != b[0] and planted[a] != planted[b]
        ]
        # Random graphs with k colours are hardest near the mean degree (2k - 1) ln k.
        pair_count = round(len(planted) * (len(channels) - 0.5) * math.log(len(channels)) * 0.9)
        for number, pair in enumerate(rng.sample(pairs, min(pair_count, len(pairs)))):
            (operator, cell), (peer, peer_cell) = rng.sample(pair, 2)
            entry = {"type": "separation", "cells": [cell, f"{peer}/{peer_cell}"], "distance": 1}
            documents[operator]["constraints"][f"t{town}-{number}"] = entry
            if operator not in (shared_with := documents[peer]["cells"][peer_cell]["shared_with"]):
                shared_with.append(operator)
    return solution
