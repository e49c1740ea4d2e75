"""Generates the first documents."""

import itertools

from scripts.promise_check.model.documents import list_peers, mirror_constraint, satisfies_relation


def create_relation(rng, cells, channel_count):
    choice, channels = rng.random(), range(1, channel_count + 1)
    if choice < 0.8:
        return {"type": "separation", "cells": cells, "distance": 1 if choice < 0.6 else 2}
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


def generate_documents(rng, operator_count, channel_count):
    """Return documents on a scale-free graph, with a planted solution."""
    documents, planted, endpoints, max_length = {}, {}, [], min(5, channel_count)
    for index in range(operator_count):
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
            entry = create_relation(rng, [cell, f"{other}/{other_cell}"], channel_count)
            if satisfies_relation(entry, [planted[declarer, cell], planted[other, other_cell]]):
                documents[declarer]["constraints"][name := f"k{index}.{number}"] = entry
                if rng.random() < 0.4:
                    documents[other]["accepted"][f"{declarer}/{name}"] = mirror_constraint(entry, declarer)
                elif declarer not in (shared_with := documents[other]["cells"][other_cell]["shared_with"]):
                    shared_with.append(declarer)
        endpoints += [operator, *neighbours]
    return documents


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
