"""Follows `waiting_for` from each cell that is off its target to a cause that no radio can end."""


def list_stuck_cells(cells_by_operator, is_cause_valid):
    """Return (operator, cell) for each late cell that waits, directly or not, for no valid cause.

    `is_cause_valid(operator, name, blocker)` judges a blocker that is no late cell. A window has no blocker.
    """
    late = {
        (operator, name): cell
        for operator, cells in cells_by_operator.items()
        for name, cell in cells.items()
        if cell["state"] != "on_air" and (cell["state"] != "unknown" or cell["target"] is not None)
    }
    frozen = {
        operator
        for operator, cells in cells_by_operator.items()
        if any(cell["state"] == "unknown" and cell["target"] is None for cell in cells.values())
    }
    reporting = cells_by_operator.keys() - frozen

    def is_excused(key, stuck):
        cell = late[key]
        if cell["state"] in ("retune_due", "unknown"):
            return False
        if cell.get("opens_at") and is_cause_valid(*key, None):
            return True
        for blocker in cell["waiting_for"]:
            other = (blocker["operator"], blocker["cell"])
            if blocker["cause"] in ("channel", "own_cell") and other[0] in reporting:
                if other in late and other not in stuck:
                    return True
            elif is_cause_valid(*key, blocker):
                return True
        return False

    stuck = set(late)
    while excused := {key for key in stuck if is_excused(key, stuck)}:
        stuck -= excused
    return sorted(stuck)
