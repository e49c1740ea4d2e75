"""Withdrawals by a deadline: the announcement, and the radios afterwards."""

import itertools
from math import inf

from scripts.promise_check.model.oracle import has_solution_in_plan


def is_refused_by_announcement(checker, write, documents):
    """Return whether one of `documents` needs a channel that was announced before `write`.

    An agent that is cut off learns the end of an announcement later.
    """
    announcements = (
        each for each in checker.history["announcements"] if each["invoked_s"] < write["completed_s"]
    )
    return any(
        not has_solution_in_plan(document, announcement["withdrawn"], {})
        for announcement in announcements
        if announcement["withdrawn"]
        for document in documents
    )


def check_announcements(checker):
    """No epoch moves a cell onto an announced channel. An added cell may keep its `current`."""
    for announcement, end in itertools.pairwise(checker.history["announcements"]):
        first = checker.get_max_epoch(announcement["completed_s"])
        last = checker.get_min_epoch(end["invoked_s"])
        checker.counts["announcements"] += bool(announcement["withdrawn"])
        for operator in checker.moves:
            for move in checker.moves[operator] + checker.additions[operator]:
                epoch, name, old, new = move
                if not (first < epoch <= last and new in announcement["withdrawn"]):
                    continue
                cell = (checker.get_document(operator, epoch) or {"cells": {}})["cells"].get(name, {})
                is_kept = old is None and cell.get("current") == new
                if not is_kept and not checker.may_follow_loss(epoch, [operator]):
                    checker.report("W2 move onto an announced channel", f"{operator}: {move}, {announcement}")


def list_ended_channels(checker, time_s):
    """Return the channels whose deadline has passed at `time_s`, and that no later plan has restored."""
    ended = set()
    for plan in (each for each in checker.history["plans"] if each["invoked_s"] < time_s):
        ended = set(plan["withdrawn"]) if plan.get("ended_s", inf) < time_s else ended & {*plan["withdrawn"]}
    return ended


def check_deadlines(checker):
    """With working radios, none is on an ended channel."""
    for checkpoint in (each for each in checker.history["checkpoints"] if "air" in each):
        ended, air = list_ended_channels(checker, checkpoint["time_s"]), checkpoint["air"]
        checker.counts["checkpoints_after_a_deadline"] += bool(ended)
        for operator, cells in air["cells"].items():
            revision = checkpoint["/status"].get(operator, {}).get("saved_revision", 0)
            saved = checker.find_document(operator, revision, checkpoint["time_s"]) or {"cells": {}}
            for name in saved["cells"].keys() - cells.keys():  # It is not in force, as a held cell.
                channel = air["radios"][operator].get(name)
                if channel in ended and channel == saved["cells"][name].get("current"):
                    checker.report("W3 unlisted radio on an ended channel", f"{operator}/{name} on {channel}")
            for name, cell in cells.items():
                channel = air["radios"][operator].get(name)
                if channel in ended and cell["state"] != "unknown":
                    checker.report(
                        "W3 radio on an ended channel", f"{operator}/{name} on {channel} is {cell}"
                    )
                elif cell["may_transmit"] and cell["target"] in ended:
                    checker.report("W3 ended channel may be used", f"{operator}/{name} is {cell}")


def check_scheduled_plans(checker):
    check_announcements(checker)
    if not checker.history["arguments"]["no_radios"]:
        check_deadlines(checker)
