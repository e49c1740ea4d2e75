"""The observation mode, by docs/protocol.md. It starts before the first save, so `current` is observed."""

from scripts.promise_check.model.documents import satisfies_relation


def mark_observed(document):
    cells = {
        name: cell | {"observed": cell["current"]} if "current" in cell else cell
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


def apply_observation(document):
    """Return `document` with each observed cell fixed, and without the rules that are conflicts."""
    if not (observed := get_observed(document)):
        return document
    cells = {
        name: document["cells"][name] | {"channels": [channel], "locked": channel}
        for name, channel in observed.items()
    }
    rules = {name: rule for name, rule in document["rules"].items() if not is_rule_conflict(rule, observed)}
    return document | {"cells": document["cells"] | cells, "rules": rules}
