#!/usr/bin/env python3
"""Corrupt a clean history in one way at a time. Exit with 0 if history_checker.py reports each."""

import itertools
import json
import sys

from history_checker import HistoryChecker, get_state, satisfies_relation, split_reference


def find_answer(checker, predicate):
    return next(
        (epoch, operator, answer)
        for epoch in checker.epochs[len(checker.epochs) // 3 :]
        if checker.is_complete(epoch)
        for operator, answer in checker.table[epoch].items()
        if answer and predicate(answer)
    )


def violate_constraint(checker):
    for epoch in checker.epochs[50:]:
        for operator, answer in checker.table[epoch].items():
            for entry in (
                checker.get_document(operator, epoch)["constraints"].values()
                if answer and answer["status"] == "solved"
                else ()
            ):
                peer, cell = split_reference(entry["cells"][1])
                for channel in checker.get_document(operator, epoch)["cells"][entry["cells"][0]]["channels"]:
                    if not satisfies_relation(
                        entry, (channel, get_state(checker.table[epoch][peer])[1][cell])
                    ):
                        answer["assignment"][entry["cells"][0]] = channel
                        return "P1 constraint violated"


def violate_domain(checker):
    values = find_answer(checker, lambda answer: "assignment" in answer)[2]["assignment"]
    values[next(iter(values))] = 999
    return "P1 domain violated"


def remove_unbound(checker):
    del find_answer(checker, lambda answer: "unbound" in answer and "unverified" not in answer)[2]["unbound"]
    return "P11 unbound is wrong"


def remove_excluded(checker):
    del find_answer(checker, lambda answer: "excluded" in answer and "unverified" not in answer)[2][
        "excluded"
    ]
    return "P1 excluded is missing"


def refute_solution(checker):
    # A refutation that begins in an incomplete epoch is reported as one that outlives its proof.
    excluded = {
        id(answer)
        for epoch in checker.epochs
        if not checker.is_complete(epoch)
        for answer in checker.table[epoch].values()
    }
    answer = find_answer(checker, lambda answer: answer["status"] == "solved" and id(answer) not in excluded)[
        2
    ]
    answer.update(
        status="unsatisfiable",
        in_force={"revision": answer["revision"], "assignment": answer.pop("assignment")},
    )
    return "P3 false refutation"


def change_refuted_count(checker):
    find_answer(checker, lambda answer: "refuted_count" in answer)[2]["refuted_count"] += 1
    return "A9 refuted_count"


def repeat_old_read(checker):
    checker.history["reads"].append(checker.latest_reads[100] | {"invoked_s": 1e6, "completed_s": 1e6})
    return "A6 stale read"


def change_read(checker):
    values = next(read for read in checker.reads[200:] if "assignment" in read["answer"])["answer"][
        "assignment"
    ]
    values[next(iter(values))] += 1
    return "P2 epoch changed"


def lose_write(checker):
    writes = max(checker.writes.values(), key=len)
    checker.history["document_reads"].append(
        writes[-2] | {"invoked_s": 1e6, "completed_s": 1e6, "is_in_force": False}
    )
    return "P4 lost write"


def reuse_revision(checker):
    writes = max(checker.writes.values(), key=len)
    writes[-1]["revision"] = writes[-2]["revision"]
    return "A1 revision number"


def skip_feed_changes(checker):
    operator = max(checker.moves, key=lambda name: len(checker.moves[name]))
    next(read for read in checker.reads[::-1] if read["operator"] == operator and read["query"].get("after"))[
        "query"
    ]["after"] = 1
    return "A8 feed skips channels"


def lose_epochs(checker):
    max((scans[-1]["segments"] for scans in checker.history["scans"].values()), key=len)[-5][2] = None
    return "A7 epoch is 404"


def move_locked_cell(checker):
    operator = max(checker.moves, key=lambda name: len(checker.moves[name]))
    _, cell, channel, _ = checker.moves[operator][len(checker.moves[operator]) // 2]
    for write in checker.writes[operator]:
        write["document"]["cells"].get(cell, {})["locked"] = channel
    return "A10 locked cell moved"


def move_outside_plan(checker):
    checker.history["plans"] = [{"withdrawn": [1], "invoked_s": 0, "completed_s": 0}]
    return "P12 move onto a withdrawn channel"


def invert_what_ifs(checker):
    for what_if in checker.history["what_ifs"]:
        what_if["answer"]["status"] = (
            what_if["answer"]["status"].replace("fits", "unsatisfiable").replace("_alone", "")
        )
    return "A16 wrong what-if"


def clear_listing(checker):
    max(checker.history["checkpoints"][-1]["/neighbour-constraints"].values(), key=len).clear()
    return "P11 listing"


def block_solvable_change(checker):
    epoch, operator, answer = find_answer(checker, lambda answer: answer["status"] == "solved")
    status = {"saved_revision": answer["revision"], "state": "blocked", "waiting_for": []}
    checker.history["outages"] = [
        {"time_s": 1e6, "epoch": epoch, "offline": [], "statuses": {operator: status}}
    ]
    return "P8 change that fits is blocked"


def find_writes(checker, predicate):
    """Return the first two consecutive writes of an operator that satisfy `predicate`."""
    return next(
        pair for writes in checker.writes.values() for pair in itertools.pairwise(writes) if predicate(*pair)
    )


def reorder_writes(checker):
    first, second = find_writes(checker, lambda _, second: second.get("is_concurrent"))
    first["invoked_s"] = second["completed_s"] + 0.001
    return "A1 writes are reordered"


def ignore_if_match(checker):
    first, second = find_writes(
        checker, lambda first, second: first["if_match"] and second.get("is_concurrent")
    )
    second["if_match"] = first["if_match"]
    return "A3 If-Match ignored"


def lose_concurrent_update(checker):
    for read in checker.history["document_reads"]:
        write = checker.find_write(read["operator"], read["revision"], read["completed_s"])
        if write and write.get("is_concurrent"):
            read["document"]["cells"] = checker.writes[read["operator"]][write["index"] - 1]["document"][
                "cells"
            ]
    return "A3 wrong document"


def refuse_forced_write(checker):
    next(write for write in checker.history["writes"] if write["reply"].get("code") == "consent_change")[
        "is_forced"
    ] = True
    return "A5 unexpected status"


def remove_confirmations(checker):
    for write in checker.history["writes"]:
        write["is_forced"] = False
        write["path"] = write["path"].replace("/consent", "/document")
        write["reply"].pop("changes", None)
    return (
        "V11 unconfirmed write unbinds",
        "V11 unconfirmed resharing",
        "V11 unconfirmed replacement drops consent",
        "V11 dropped lock is not named",
    )


def unbind_earlier_terms(checker):
    """Edit each accepted constraint in force, and list it as unbound."""
    for checkpoint in checker.history["checkpoints"]:
        for item in itertools.chain(*checkpoint["/neighbour-constraints"].values()):
            if item["consent"] == "accepted":
                edited = {"type": "separation", "cells": item["constraint"]["cells"], "distance": 99}
                document = checker.get_document(item["operator"], checkpoint["status"]["epoch"])
                document["constraints"][item["name"]] = edited
                item.update(constraint=edited, bound=None)
    return "V9 wrong terms bind"


def bind_without_consent(checker):
    for checkpoint in checker.history["checkpoints"]:
        for item in itertools.chain(*checkpoint["/neighbour-constraints"].values()):
            item["bound"] = item["bound"] or item["constraint"]
    return "V9 wrong terms bind"


def revert_to_other_document(checker):
    _, second = find_writes(checker, lambda _, second: second["path"] == "/revert")
    second["document"]["cells"] = {
        name: cell | {"retune_cost": 2} for name, cell in second["document"]["cells"].items()
    }
    return "A4 revert"


def corrupt_watch_events(checker):
    for events in checker.history["watches"].values():
        events[:] = [event | {"is_enforced": True} for event in events[::4]] + [
            events[1]
            | {"status": "solved", "changes": {name: [None, 0] for name in events[-1]["assignment"]}}
        ]
    return (
        "C5 watch goes back",
        "C5 watch gives wrong channels",
        "C5 watch ends on outdated channels",
        "C6 is_enforced",
    )


def drop_recovered_entries(checker):
    for writes in checker.writes.values():
        for write in writes:
            if write.get("is_recovery") or write["method"] == "AGENT":
                write.update(is_forced=False, body={"operator": write["operator"]})
                write["document"].update(accepted={}, constraints={})
    return (
        "V12 acceptance is not returned",
        "V11 unconfirmed recovery unbinds",
        "V12 replacement differs from its file",
    )


def forget_lost_revisions(checker):
    for loss in checker.history["losses"]:
        loss.update(restored_revision=0)
    find_writes(checker, lambda first, second: second.get("is_recovery") and first["revision"] > 5)[1][
        "revision"
    ] = 1
    return "O3 backup lacks a revision", "O4 lost revision is unnoticed"


LOSS_CORRUPTIONS = (drop_recovered_entries, forget_lost_revisions)
CORRUPTIONS = (
    violate_constraint,
    violate_domain,
    remove_unbound,
    remove_excluded,
    refute_solution,
    change_refuted_count,
    repeat_old_read,
    change_read,
    lose_write,
    reuse_revision,
    skip_feed_changes,
    lose_epochs,
    move_locked_cell,
    move_outside_plan,
    invert_what_ifs,
    clear_listing,
    block_solvable_change,
    reorder_writes,
    ignore_if_match,
    lose_concurrent_update,
    refuse_forced_write,
    remove_confirmations,
    unbind_earlier_terms,
    bind_without_consent,
    revert_to_other_document,
    corrupt_watch_events,
)


def main(history_path):
    with open(history_path) as history_file:
        text = history_file.read()
    missed_count = 0
    for corrupt_history in LOSS_CORRUPTIONS if json.loads(text)["losses"] else CORRUPTIONS:
        if (checker := HistoryChecker(json.loads(text)).run_checks()).violations:
            print(f"{history_path} has the violations {list(checker.violations)}; expected none")
            return 2
        expected = corrupt_history(checker)
        kinds = {expected} if isinstance(expected, str) else set(expected)
        is_detected = kinds <= HistoryChecker(checker.history).run_checks().violations.keys()
        missed_count += not is_detected
        print("detected" if is_detected else "MISSED", corrupt_history.__name__, expected, flush=True)
    return int(bool(missed_count))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
