"""The observation mode, by docs/protocol.md. It starts before the first save, so `current` is observed."""

from itertools import combinations

from scripts.promise_check.model.documents import satisfies_relation


def mark_observed(document, regained=None):
    """`regained` has the channels of the cells without `current` that are observed since a lost store."""
    channels = (regained or {}) | {
        name: cell["current"] for name, cell in document["cells"].items() if "current" in cell
    }
    cells = {
        name: cell | {"observed": channels[name]} if name in channels else cell
        for name, cell in document["cells"].items()
    }
    return document | {"cells": cells}


def get_observed(document):
    cells = (document or {"cells": {}})["cells"].items()
    return {name: cell["observed"] for name, cell in cells if "observed" in cell}


def is_rule_conflict(rule, observed):
    """The observed cells alone can violate a rule that applies to any number of cells."""
    cells = [name for name in rule["cells"] if name in observed]
    if len(cells) < len(rule["cells"]) and (rule["type"] in ("offset", "allowed", "forbidden") or not cells):
        return False
    return not satisfies_relation(rule | {"cells": cells}, map(observed.get, cells))


def list_own_conflicts(document):
    observed = get_observed(document)
    conflicts = {
        f"rules.{name}" for name, rule in document["rules"].items() if is_rule_conflict(rule, observed)
    }
    for name, channel in observed.items():
        cell = document["cells"][name]
        conflicts.update(
            [f"cells.{name}"] * (channel not in cell["channels"] or cell.get("locked", channel) != channel)
        )
    return conflicts


def iterate_enforced_rules(document, observed):
    """A conflict still binds its unobserved cells. Under `max_distinct`, they add no channel.

    The load's other rules have at most three cells, so all cells of their conflicts are observed.
    """
    for name, rule in document["rules"].items():
        if not is_rule_conflict(rule, observed):
            yield name, rule
        elif rule["type"] in ("separation", "max_separation"):
            pairs = (pair for pair in combinations(rule["cells"], 2) if not observed.keys() >= {*pair})
            yield from ((f"{name} {pair}", rule | {"cells": list(pair)}) for pair in pairs)
        elif rule["type"] == "max_distinct":
            yield name, rule | {"count": len({observed[cell] for cell in rule["cells"] if cell in observed})}


def apply_observation(document):
    """Return `document` with each observed cell fixed, and without its conflicts among those cells."""
    if not (observed := get_observed(document)):
        return document
    cells = {
        name: document["cells"][name] | {"channels": [channel], "locked": channel}
        for name, channel in observed.items()
    }
    rules = dict(iterate_enforced_rules(document, observed))
    return document | {"cells": document["cells"] | cells, "rules": rules}
