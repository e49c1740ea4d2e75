"""Corrupts a clean history in one way at a time, and requires that the checks report each."""

import itertools
import multiprocessing
import sys

from scripts.promise_check.checks.checker import HistoryChecker
from scripts.promise_check.checks.run import run_checks
from scripts.promise_check.model.answers import get_state
from scripts.promise_check.model.documents import remove_peers, satisfies_relation, split_reference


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


def move_onto_announced_channel(checker):
    checker.history["announcements"] = [
        {"withdrawn": [1], "invoked_s": 0, "completed_s": 0},
        {"withdrawn": [], "invoked_s": 1e6, "completed_s": 1e6},
    ]
    return "W2 move onto an announced channel"


def transmit_after_deadline(checker):
    checker.history["plans"] = [{"withdrawn": [1], "invoked_s": 0, "completed_s": 0, "ended_s": 0}]
    return "W3 radio on an ended channel"


def omit_cells_after_deadline(checker):
    transmit_after_deadline(checker)
    for checkpoint in (each for each in checker.history["checkpoints"] if "air" in each):
        for cells in checkpoint["air"]["cells"].values():
            cells.clear()
    return "W3 unlisted radio on an ended channel"


def start_against_own_rule(checker):
    for use in checker.history["uses"]:
        use |= {"run_cells": [use["cell"]], "channel": 1}
    return "P13 start against an own rule"


def list_false_conflict(checker):
    find_answer(checker, lambda answer: "assignment" in answer)[2]["conflicts"] = ["k"]
    return "P1 conflicts are wrong"


def start_while_observing(checker):
    checker.history["arguments"]["observation"], checker.history["cut_over_s"] = True, 1e6
    return "M1 start in the observation mode"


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
        changes = {name: [None, 0] for name in events[0].get("assignment", ())}
        events.append(events[0] | {"status": "solved", "changes": changes, "assignment": {"c0": 0}})
    return "C5 watch goes back", "C5 watch gives wrong channels", "P2 watch mixes epochs"


def enforce_watch_events(checker):
    for event in itertools.chain(*checker.history["watches"].values()):
        event.update(is_enforced=True, status="solved", unenforced=[])
    return "C6 is_enforced"


def list_starts(checker):
    return [use for use in checker.history["uses"] if use["source"] != "current"]


def keep_radios_on(checker):
    """No radio ever leaves a channel."""
    for use in checker.history["uses"]:
        use.pop("end_s", None)
    return "P13 start into a conflict"


def keep_removed_radios_on(checker):
    """A removed cell is on every channel from its last start on."""
    epoch = checker.epochs[-1]
    for use in list(checker.history["uses"]):
        if use["cell"] not in get_state(checker.table[epoch].get(use["operator"]))[1]:
            checker.history["uses"] += [use | {"channel": each, "end_s": 1e6} for each in range(1, 9)]
    return "P13 start into a conflict", "P13 start on another channel than the target"


def start_without_consent(checker):
    epoch, operator, answer = find_answer(
        checker, lambda answer: "unbound" in answer and "assignment" in answer
    )
    cell = checker.get_document(operator, epoch)["constraints"][answer["unbound"][0]]["cells"][0]
    use = {"operator": operator, "cell": cell, "channel": answer["assignment"][cell], "epoch": epoch}
    checker.history["uses"].append(list_starts(checker)[-1] | use | {"is_first": True})
    return "P13 first start without consent"


def close_windows(checker):
    for write in itertools.chain(*checker.writes.values()):
        for cell in write["document"]["cells"].values():
            cell["window"] = "02:00-02:30 UTC"
    return "P13 retuning outside the window"


def corrupt_final_cells(checker):
    air = next(each["air"] for each in checker.history["checkpoints"] if "air" in each)
    first, second, third, *_ = (
        (operator, name, cell)
        for operator, cells in air["cells"].items()
        for name, cell in cells.items()
        if cell["state"] == "on_air"
    )
    blocker = {"operator": second[0], "cell": second[1], "constraint": "absent", "cause": "consent"}
    first[2].update(state="needs_consent", waiting_for=[blocker])
    air["radios"][second[0]][second[1]] = 0
    third[2]["target"] = 0
    return "P13 no progress", "P13 radio differs from its claims", "P13 outdated target"


def corrupt_checkpoint(checker):
    checkpoint = next(each for each in checker.history["checkpoints"] if each["status"]["changes"])
    checkpoint["status"]["verdict"], checkpoint["audit"][0] = "solved", 1
    checkpoint["/explanation"], checkpoint["/retunings"] = {}, dict.fromkeys(checkpoint["/retunings"], ())
    checkpoint["status"]["band_plan"] = {"unit_hz": 1}
    return (
        "O20 status",
        "P10 audit failed",
        "P10 empty explanation",
        "C9 retuning not listed",
        "O16 outdated band plan",
    )


def withhold_verdicts(checker):
    checker.history["checkpoints"][-1]["is_converged"] = False
    return "P6 no verdict"


def retune_in_nightly_run(checker):
    checker.history["nightly_after"] = 1
    return "P9 nightly run retunes"


def move_cell_after_withdrawal(checker):
    """A save withdraws all consent, and is acknowledged before a neighbour moves a cell."""
    for operator, retunings in checker.history["checkpoints"][-1]["/retunings"].items():
        for retuning in (each for each in retunings if "/" in "".join(each["causes"])):
            write = checker.get_write(operator, retuning["epoch"], is_saved=True)
            document = remove_peers(write["document"], set(checker.writes))
            checker.history["writes"].append(
                write | {"revision": 10**6, "document": document, "invoked_s": 0}
            )
            for each in checker.history["writes"]:
                each["completed_s"] = 0
    return "P11 withdrawn consent moves a cell"


def violate_rule(checker):
    for write in itertools.chain(*checker.writes.values()):
        for rule in write["document"]["rules"].values():
            rule.update(type="separation", distance=99)
    return "P1 rule violated"


def refuse_intact_member(checker):
    """A member is still said to be frozen after its recovery."""
    loss = next(each for each in checker.history["losses"][::-1] if "recovered_s" in each)
    write = checker.writes[loss["operator"]][-1] | {"invoked_s": 1e6, "completed_s": 1e6, "status": 409}
    checker.history["writes"].append(
        write | {"reply": {"error": "the agent is frozen"}, "expected_status": 200}
    )
    return "A5 unexpected status"


def lose_mirrored_save(checker):
    loss = next(each for each in checker.history["losses"] if "mirrored_document" in each)
    loss["stored_document"] = {"operator": loss["operator"]}
    return "P4 mirror lacks an acknowledged save"


def unprotect_lost_members(checker):
    for write in itertools.chain(*checker.writes.values()):
        for entry in (*write["document"]["constraints"].values(), *write["document"]["accepted"].values()):
            entry.update(type="separation", distance=99)
    return "P12 lost member unprotected"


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


LOSS_CORRUPTIONS = (
    drop_recovered_entries,
    forget_lost_revisions,
    refuse_intact_member,
    lose_mirrored_save,
    unprotect_lost_members,
)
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
    move_onto_announced_channel,
    transmit_after_deadline,
    omit_cells_after_deadline,
    start_against_own_rule,
    list_false_conflict,
    start_while_observing,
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
    enforce_watch_events,
    keep_radios_on,
    keep_removed_radios_on,
    start_without_consent,
    close_windows,
    corrupt_final_cells,
    corrupt_checkpoint,
    withhold_verdicts,
    retune_in_nightly_run,
    violate_rule,
    move_cell_after_withdrawal,
)


def check_corruption(checker, corrupt_history):
    expected = corrupt_history(checker)
    kinds = {expected} if isinstance(expected, str) else set(expected)
    missed = kinds - run_checks(HistoryChecker(checker.history)).violations.keys()
    print(f"MISSED {missed} of" if missed else "detected", corrupt_history.__name__, expected, flush=True)
    sys.exit(bool(missed))


def check_corruptions(history):
    """Return 0 if each corruption of `history` is reported, 1 if not, and 2 if `history` is not clean."""
    if (checker := run_checks(HistoryChecker(history))).violations:
        print(f"the history has the violations {list(checker.violations)}; expected none")
        return 2
    exit_codes = []
    for corrupt_history in LOSS_CORRUPTIONS if history["losses"] else CORRUPTIONS:
        # Each child corrupts its own copy of the checked history.
        child = multiprocessing.get_context("fork").Process(
            target=check_corruption, args=(checker, corrupt_history)
        )
        child.start()
        child.join()
        exit_codes.append(child.exitcode)
    return int(any(exit_codes))
