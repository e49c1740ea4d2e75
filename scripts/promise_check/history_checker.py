#!/usr/bin/env python3
"""Check a history of history_load.py against the promises that a client can observe.

It imports no chanmesh code.
"""

import argparse
import bisect
import copy
import itertools
import json
import sys
from collections import Counter, defaultdict
from math import inf

from pysat.solvers import Solver

SECTIONS = ("rules", "constraints", "accepted", "declined")
TERM_LISTS = ("certain_terms", "possible_terms")
MAX_WRITE_RETRY_S = 7
"""An agent whose disk has room again writes to it within this time."""
RELATION_FIELDS = {
    "separation": {"distance"},
    "offset": {"distance"},
    "forbidden": {"tuples"},
    "allowed": {"tuples"},
    "max_distinct": {"count"},
    "intermodulation": set(),
}


# The document model


def split_reference(reference):
    return tuple(reference.split("/", 1))


def apply_merge_patch(target, patch):
    if not isinstance(patch, dict):
        return patch
    merged = dict(target) if isinstance(target, dict) else {}
    for key, value in patch.items():
        if value is None:
            merged.pop(key, None)
        else:
            merged[key] = apply_merge_patch(merged.get(key), value)
    return merged


def normalize_entry(entry):
    defaults = {"direction": "either"} | (
        {"distance": 1, "transmitters": 2} if entry["type"] == "intermodulation" else {}
    )
    entry = {key: value for key, value in entry.items() if defaults.get(key) != value}
    return entry | {"tuples": sorted(entry["tuples"])} if "tuples" in entry else entry


def normalize_document(document):
    cells = {
        name: {
            key: sorted(value) if isinstance(value, list) else value
            for key, value in cell.items()
            if value not in ([], None)
        }
        for name, cell in document.get("cells", {}).items()
    }
    sections = {
        section: {name: normalize_entry(entry) for name, entry in document.get(section, {}).items()}
        for section in SECTIONS
    }
    return {"operator": document["operator"], "cells": cells, **sections}


def mirror_constraint(entry, operator):
    """Return `entry`, whose first cell belongs to `operator`, as the other party writes it."""
    mirrored = entry | {"cells": [split_reference(entry["cells"][1])[1], f"{operator}/{entry['cells'][0]}"]}
    if "tuples" in entry:
        mirrored["tuples"] = [row[::-1] for row in entry["tuples"]]
    if "direction" in entry:
        mirrored["direction"] = {"above": "below", "below": "above", "either": "either"}[entry["direction"]]
    return normalize_entry(mirrored)


def apply_write(saved, method, path, body):
    """Return the document that a PUT, a PATCH or a consent decision makes of `saved`."""
    if method == "PATCH":
        return normalize_document(apply_merge_patch(saved, body))
    if method == "PUT":
        document = normalize_document(body)
        if "accepted" not in body:
            document["accepted"] = {
                key: entry
                for key, entry in saved["accepted"].items()
                if entry["cells"][0] in document["cells"]
            }
            document["declined"] = dict(saved["declined"])
        return document
    document = copy.deepcopy(saved)
    for item in body["constraints"]:
        key, entry = (
            f"{item['operator']}/{item['name']}",
            mirror_constraint(item["constraint"], item["operator"]),
        )
        if body["decision"] == "accept":
            document["accepted"][key] = entry
            document["declined"].pop(key, None)
        else:
            document["declined"][key] = entry
            if document["accepted"].get(key) == entry:
                del document["accepted"][key]
    return document


def satisfies_relation(entry, values):
    kind, values = entry["type"], list(values)
    if kind == "separation":
        return all(abs(a - b) >= entry["distance"] for a, b in itertools.combinations(values, 2))
    if kind == "offset":
        signs = {"above": (1,), "below": (-1,), "either": (1, -1)}[entry.get("direction", "either")]
        return any(values[1] - values[0] == sign * entry["distance"] for sign in signs)
    if kind == "max_distinct":
        return len(set(values)) <= entry["count"]
    if kind == "intermodulation":
        return all(
            abs(2 * a - b - c) >= entry.get("distance", 1) for a, b, c in itertools.permutations(values, 3)
        )
    return (values in entry["tuples"]) == (kind == "allowed")


def list_shared_cells(document, peer):
    entries = (*document["constraints"].values(), *document["accepted"].values())
    cells = {entry["cells"][0] for entry in entries if split_reference(entry["cells"][1])[0] == peer}
    return cells | {name for name, cell in document["cells"].items() if peer in cell.get("shared_with", ())}


def list_peers(document):
    entries = (*document["constraints"].values(), *document["accepted"].values())
    return set(map(get_peer, entries)).union(
        *(cell.get("shared_with", ()) for cell in document["cells"].values())
    )


def remove_peers(document, peers):
    cells = {
        name: cell | {"shared_with": sorted(set(cell.get("shared_with", ())) - peers)}
        for name, cell in document["cells"].items()
    }
    sections = {
        section: {name: entry for name, entry in document[section].items() if get_peer(entry) not in peers}
        for section in ("constraints", "accepted")
    }
    return normalize_document(document | sections | {"cells": cells})


def fix_channels(document, values):
    cells = {
        name: cell | {"channels": {values.get(name)} & set(cell["channels"])}
        for name, cell in document["cells"].items()
    }
    return document | {"cells": cells}


def list_grants(document):
    """Return (peer, cell, key of the acceptance) for each consent. Standing consent has the key ""."""
    grants = {
        (peer, name, "") for name, cell in document["cells"].items() for peer in cell.get("shared_with", ())
    }
    return grants | {(get_peer(entry), entry["cells"][0], key) for key, entry in document["accepted"].items()}


def list_withdrawn_cells(in_force, saved):
    """Return the cells on which `saved` may lack consent that `in_force` gives, mirrored consent too."""
    terms = [*saved["constraints"].values(), *saved["accepted"].values()]
    entries = (*in_force["constraints"].values(), *in_force["accepted"].values())
    cells = {entry["cells"][0] for entry in entries if entry not in terms}
    return cells | {cell for _, cell, _ in list_grants(in_force) - list_grants(saved)}


def is_valid_document(document):
    cells = document["cells"]
    if not all(
        cell.get("channels") and cell.get("locked") in (None, *cell["channels"]) for cell in cells.values()
    ):
        return False
    return all(
        entry.keys() - {"direction"} == {"type", "cells", *RELATION_FIELDS.get(entry.get("type"), ())}
        and ("direction" not in entry or entry["type"] == "offset")
        and all(cell in cells or "/" in cell for cell in entry["cells"])
        for section in ("rules", "constraints", "accepted")
        for entry in document[section].values()
    )


def list_bound_terms(declarer, other, is_certain=True):
    """Return the terms that bind by the constraints of the document `declarer` on `other`, by name."""
    names = (
        [name for name, entry in declarer["constraints"].items() if get_peer(entry) == other["operator"]]
        if declarer and other
        else []
    )
    return {name: terms for name in names if (terms := find_bound_terms(declarer, name, other, is_certain))}


def find_bound_terms(declarer, name, other, is_certain=True):
    """Return the terms that bind under constraint `name` of the document `declarer`, by docs/consent.md.

    A client cannot always know whether a removal came into force before the name was used again. Earlier
    terms that depend on that bind only without `is_certain`.
    """
    declared, operator = declarer["constraints"][name], declarer["operator"]
    if other is None:
        return None
    if operator in other["cells"].get(split_reference(declared["cells"][1])[1], {}).get("shared_with", ()):
        return declared
    mirrored, accepted = mirror_constraint(declared, operator), other["accepted"].get(f"{operator}/{name}")
    if accepted == mirrored or mirrored in other["constraints"].values():
        return declared
    terms = accepted and mirror_constraint(accepted, other["operator"])
    earlier = declarer.get("certain_terms" if is_certain else "possible_terms", {}).get(
        name, [] if is_certain else None
    )
    if earlier is not None and terms not in earlier:
        return None
    return terms if terms and terms["cells"][0] in list_shared_cells(declarer, other["operator"]) else None


def get_peer(entry):
    return split_reference(entry["cells"][1])[0]


def get_state(answer):
    """Return the revision in force and its channels."""
    state = (answer or {}).get("in_force", answer or {})
    return (state["revision"], state["assignment"]) if "assignment" in state else (0, {})


def list_refuted_acceptances(answer):
    """A held acceptance is not `excluded` between the end of its refutation and its commit."""
    return {name for name in answer.get("excluded", ()) if f"accepted.{name}" in answer.get("held", {})}


def is_refuted(answer):
    return answer["status"] == "unsatisfiable" or bool(list_refuted_acceptances(answer))


def find_contradiction(documents, get_channels, is_certain):
    """Return the operators of an unsatisfiable core of `documents`, or None if they have a solution."""
    numbers, variables, domains = itertools.count(1), {}, {}
    selectors = {operator: next(numbers) for operator in documents}
    with Solver(name="cadical153") as solver:
        for operator, document in documents.items():
            for name, cell in document["cells"].items():
                domains[operator, name] = [
                    each for each in get_channels(operator, name, cell) if cell.get("locked", each) == each
                ]
                variables |= {(operator, name, channel): next(numbers) for channel in domains[operator, name]}
                solver.add_clause(
                    [
                        -selectors[operator],
                        *(variables[operator, name, each] for each in domains[operator, name]),
                    ]
                )
        for operator, document in documents.items():
            relations = [
                (rule, [(operator, cell) for cell in rule["cells"]]) for rule in document["rules"].values()
            ]
            for name, entry in document["constraints"].items():
                if terms := find_bound_terms(document, name, documents.get(get_peer(entry)), is_certain):
                    relations.append(
                        (terms, [(operator, terms["cells"][0]), split_reference(terms["cells"][1])])
                    )
            for entry, cells in relations:
                for values in itertools.product(*(domains[cell] for cell in cells)):
                    if not satisfies_relation(entry, values):
                        solver.add_clause(
                            [-variables[*cell, value] for cell, value in zip(cells, values, strict=False)]
                        )
        if solver.solve(assumptions=list(selectors.values())):
            return None
        core = set(solver.get_core())
    return {operator for operator, selector in selectors.items() if selector in core}


def has_solution_in_plan(document, withdrawn, kept):
    """Return whether the own rules have a solution in which only `kept` cells are on `withdrawn` channels."""

    def get_channels(_, name, cell):
        return [each for each in cell["channels"] if each not in withdrawn or each == kept.get(name)]

    own = {document["operator"]: document | {"constraints": {}}}
    return find_contradiction(own, get_channels, True) is None


class HistoryChecker:
    """Strict under ordinary faults. After a loss, it skips what docs/recovery.md excludes."""

    def __init__(self, history):
        self.history, self.violations, self.counts = history, defaultdict(list), Counter()
        self.writes, self.loss_times, self.table = defaultdict(list), defaultdict(list), defaultdict(dict)
        for write in history["writes"]:
            if write["status"] == 200:
                self.writes[write["operator"]].append(write)
        for loss in history["losses"]:
            self.loss_times[loss["operator"]].append(loss["time_s"])
        self.has_losses = bool(history["losses"])
        self.revoked = {each["operator"]: each for each in history["revocations"]}
        self.reads = [read for read in history["reads"] if read["status"] == 200]
        self.latest_reads = [read for read in self.reads if "epoch" not in read["query"]]
        for read in self.reads:
            read["latest"] = read["answer"].get("latest_epoch", read["answer"]["epoch"])
        completed = sorted((read["completed_s"], read["latest"]) for read in self.reads)
        self.lower_bounds = (
            [each[0] for each in completed],
            [0, *itertools.accumulate((each[1] for each in completed), max)],
        )
        invoked = sorted((read["invoked_s"], read["latest"]) for read in self.latest_reads)
        self.upper_bounds = (
            [each[0] for each in invoked],
            [inf, *itertools.accumulate((each[1] for each in invoked[::-1]), min)][::-1],
        )
        self.scan_times, self.document_cache, self.variants = {}, {}, {}
        self.known_violations = defaultdict(list)

    def report(self, kind, message):
        self.violations[kind].append(message)

    def get_min_epoch(self, time_s):
        """Return an epoch that was decided before `time_s`."""
        return self.lower_bounds[1][bisect.bisect_left(self.lower_bounds[0], time_s)]

    def get_max_epoch(self, time_s):
        """Return an epoch such that all later ones were decided after `time_s`."""
        return self.upper_bounds[1][bisect.bisect_right(self.upper_bounds[0], time_s)]

    def get_generation(self, operator, time_s):
        return bisect.bisect_left(self.loss_times[operator], time_s)

    def may_follow_loss(self, epoch, owners):
        """Return whether `epoch` may be the latest at a loss of `owners`, or later. None is the registry."""
        return any(self.get_min_epoch(time_s) <= epoch for each in owners for time_s in self.loss_times[each])

    def find_write(self, operator, revision, time_s=inf):
        """A revision for a band plan repeats the document. A store lost after `time_s` may reuse numbers."""
        generation = self.get_generation(operator, time_s)
        if (key := (operator, revision, generation)) not in self.document_cache:
            writes = [
                each
                for each in self.writes[operator]
                if each["revision"] <= revision
                and self.get_generation(operator, each["invoked_s"]) <= generation
            ]
            self.document_cache[key] = writes[-1] if writes else None
        return self.document_cache[key]

    def find_document(self, operator, revision, time_s=inf):
        return (write := self.find_write(operator, revision, time_s)) and write["document"]

    def get_write(self, operator, epoch, is_saved=False):
        answer = self.table[epoch].get(operator)
        return answer and self.find_write(
            operator, answer["revision"] if is_saved else get_state(answer)[0], self.scan_times[id(answer)]
        )

    def get_document(self, operator, epoch, is_saved=False):
        if not (write := self.get_write(operator, epoch, is_saved)):
            return None
        answer = self.table[epoch][operator]
        if is_saved or not (held := answer.get("held")):
            return write["document"]
        if (key := (id(write), *held.items())) not in self.variants:
            self.variants[key] = self.build_variant(write["document"], held, self.scan_times[id(answer)])
        return self.variants[key]

    def build_variant(self, document, held, time_s):
        """Return `document` with each entry of `held` as it is in the revision that `held` gives it."""
        variant = {key: dict(value) if isinstance(value, dict) else value for key, value in document.items()}
        for path, revision in held.items():
            section, name = path.split(".", 1)
            source = self.find_document(document["operator"], revision, time_s) or {}
            for each in (section, *(TERM_LISTS if section == "constraints" else ())):
                variant.get(each, {}).pop(name, None)
                if name in source.get(each, {}):
                    variant[each][name] = source[each][name]
        return variant

    def list_epochs(self, first, last):
        return self.epochs[bisect.bisect_left(self.epochs, first) : bisect.bisect_right(self.epochs, last)]

    def find_last_state(self, operator, time_s):
        """Return the last epoch before `time_s` for which the state in force of `operator` is known."""
        epochs = self.list_epochs(0, self.get_min_epoch(time_s))
        return next((epoch for epoch in reversed(epochs) if self.get_write(operator, epoch)), None)

    def list_possible(self, events, epoch):
        """Return the sequential `events` that may have been the latest when `epoch` was decided."""
        ends = [self.get_max_epoch(each["completed_s"]) for each in events[1:]] + [inf]
        return [
            each
            for each, end in zip(events, ends, strict=False)
            if self.get_min_epoch(each["invoked_s"]) <= epoch <= end
        ]

    def build_table(self):
        for operator, scans in self.history["scans"].items():
            for scan in scans:
                for first, last, answer in scan["segments"]:
                    self.scan_times[id(answer)] = scan["time_s"]
                    for epoch in range(first, last + 1):
                        self.counts["epoch_results"] += 1
                        if (known := self.table[epoch].get(operator)) and answer and known != answer:
                            self.report(
                                "P2 epoch changed", f"{operator} epoch {epoch}: {known} became {answer}"
                            )
                        self.table[epoch][operator] = known or answer
        self.epochs = sorted(epoch for epoch, row in self.table.items() if any(row.values()))
        self.term_starts = [
            second for first, second in itertools.pairwise([-1, *self.epochs]) if second > first + 1
        ]

    def derive_earlier_terms(self, operator):
        """Add to each document the earlier terms of its constraints that must bind, and those that may."""
        writes, commit_epochs, declared, removal_epochs = self.writes[operator], {}, {}, {}
        for index, write in enumerate(writes):
            write["index"] = index
        for epoch in self.epochs:
            if write := self.get_write(operator, epoch):
                commit_epochs.setdefault(write["index"], epoch)

        def list_certain(document, name, peer):
            entry = document["constraints"].get(name)
            return [*document["certain_terms"][name], entry] if entry and get_peer(entry) == peer else []

        committed = None
        for index, write in enumerate(writes):
            document, min_epoch = write["document"], self.get_min_epoch(write["invoked_s"])
            document["certain_terms"], document["possible_terms"] = {}, {}
            for name, entry in document["constraints"].items():
                peer = get_peer(entry)
                certain = list_certain(writes[index - 1]["document"], name, peer) if index else []
                if write.get("is_recovery") or write["method"] == "RESTORE":
                    certain = []
                    if epoch := self.find_last_state(operator, write["invoked_s"]):
                        told = self.get_write(operator, epoch)
                        terms = list_bound_terms(told["document"], self.get_document(peer, epoch), False).get(
                            name
                        )
                        if terms and all(
                            terms in list_certain(each["document"], name, peer)
                            for each in writes[told["index"] : index]
                        ):
                            certain = [terms]
                elif (
                    committed
                    and commit_epochs[committed["index"]] <= min_epoch
                    and committed["document"]["constraints"].get(name) == entry
                    and self.get_generation(operator, committed["invoked_s"])
                    == self.get_generation(operator, write["invoked_s"])
                ):
                    certain += committed["document"]["certain_terms"][name]  # It may undo a removal.
                if removal_epochs.pop(name, inf) <= min_epoch:
                    del declared[name]
                if entry not in (possible := declared.setdefault(name, [])):
                    declared[name] = [*possible, entry]
                document["certain_terms"][name] = [
                    each for position, each in enumerate(certain) if each not in certain[:position]
                ]
                document["possible_terms"][name] = declared[name]
            if index in commit_epochs:
                committed = write
                for name in declared.keys() - document["constraints"].keys():
                    removal_epochs.setdefault(name, commit_epochs[index])

    def matches_in_force(self, document, expected):
        """Return whether `document` is `expected`, or a variant of it that was in force."""
        if expected is None:
            return False
        operator = expected["operator"]
        variants = {
            id(variant := self.get_document(operator, epoch)): variant
            for epoch in self.epochs
            if (self.get_write(operator, epoch) or {}).get("document") is expected
        }
        return any(self.matches_variant(document, each) for each in variants.values() or [expected])

    def matches_variant(self, document, expected):
        """The document in force lacks the entries for deferred neighbours if those are refuted."""
        operator, peers = expected["operator"], list_peers(expected) - list_peers(document)
        return normalize_document(document) == remove_peers(expected, peers) and (
            not peers
            or any(
                peers <= set(self.table[epoch][operator].get("unverified", ()))
                for epoch in self.epochs
                if self.get_document(operator, epoch) is expected
            )
        )

    def is_refusal_justified(self, write, has_own_revisions):
        operator, status, error = write["operator"], write["status"], write["reply"].get("error", "")
        writes, is_lost = self.writes[operator], self.get_generation(operator, write["completed_s"]) > 0
        bases = [
            each
            for each, successor in itertools.pairwise([*writes, {"completed_s": inf}])
            if each["invoked_s"] <= write["completed_s"] and successor["completed_s"] >= write["invoked_s"]
        ]
        if status == 412:
            if write["path"] == "/revert" and write.get("is_concurrent"):
                return True
            return write["if_match"] is not None and (
                has_own_revisions or any(each["revision"] != write["if_match"] for each in bases)
            )
        if write["reply"].get("code") == "consent_change":
            patch = write["body"] if write["method"] == "PATCH" else None
            is_private = (
                patch
                and patch.keys() <= {"cells", "rules"}
                and all(cell and "shared_with" not in cell for cell in patch.get("cells", {}).values())
            )
            return not (write["is_forced"] or is_private or write["path"] == "/consent")
        if status == 409:
            return "no revision is in force" in error or (
                is_lost
                and ("is frozen" in error or (write["path"] == "/revert" and "in force is lost" in error))
            )
        if status != 400 or write["path"] == "/revert":
            return False
        if "band plan" in error:
            return any(
                plan["withdrawn"] and plan["invoked_s"] < write["completed_s"]
                for plan in self.history["plans"]
            )
        if write["method"] == "PATCH":
            return is_lost or not all(
                is_valid_document(apply_merge_patch(each["document"], write["body"])) for each in bases
            )
        return write["path"] == "/consent" and ("binds because" in error or "unknown cell" in error)

    def list_unbound_names(self, old, new, peer, epoch):
        """Return the constraints of `peer` that bind in `epoch` and with `old`, but not with `new`."""
        operator, declarer = old["operator"], self.get_document(peer, epoch)
        names = (
            list_bound_terms(declarer, old).keys()
            & list_bound_terms(declarer, self.get_document(operator, epoch)).keys()
        )
        if {operator, peer} <= self.list_unlinked(epoch):  # The link may be deferred.
            names -= set(self.table[epoch][peer].get("unbound", ()))
        return names - list_bound_terms(declarer, new, False).keys()

    def check_guards(self, operator):
        """Check that no unconfirmed write has an effect that docs/consent.md guards."""
        withdrawn = set()
        for previous, write in itertools.pairwise(self.writes[operator]):
            old, new = previous["document"], write["document"]
            if (
                write.get("is_recovery")
                and not write["is_forced"]
                and (epoch := self.find_last_state(operator, write["invoked_s"]))
            ):
                lost = self.writes[operator][self.get_write(operator, epoch)["index"] : write["index"]]
                if repeated := (withdrawn & list_grants(new)).difference(
                    *(list_grants(each["document"]) for each in lost)
                ):
                    message = f"{repeated} by {operator} revision {write['revision']}: {write['reply']}"
                    self.report("V11 unconfirmed resharing after a loss", message)
            if write.get("is_recovery") or "target" not in write:
                withdrawn = set()
                continue
            dropped = {
                grant
                for grant in list_grants(old) - list_grants(new)
                if grant[1] in new["cells"] and grant[2] not in new["accepted"]
            }
            added = {
                grant for grant in list_grants(new) - list_grants(old) if grant[2] not in old["accepted"]
            }
            context = f"{operator} revision {write['revision']} at {write['invoked_s']}: {write['reply']}"
            for name, cell in old["cells"].items():
                is_dropped = "locked" in cell and new["cells"].get(name, cell).get("locked") != cell["locked"]
                if is_dropped and not any(
                    f"lock of {name!r}" in each["message"] for each in write["reply"].get("changes", ())
                ):
                    self.report("V11 dropped lock is not named", f"{name} of {context}")
            if not write["is_forced"] and write["path"] == "/document":
                self.counts["unforced_writes"] += 1
                if repeated := withdrawn & added:
                    self.report("V11 unconfirmed resharing", f"{repeated} by {context}")
                if dropped and write["method"] == "PUT":
                    self.report("V11 unconfirmed replacement drops consent", f"{dropped} by {context}")
                epochs = self.list_epochs(
                    self.get_min_epoch(write["invoked_s"]), self.get_max_epoch(write["completed_s"])
                )
                for peer in list_peers(old) if epochs else ():
                    unbound = [self.list_unbound_names(old, new, peer, epoch) for epoch in epochs]
                    if names := set.intersection(*unbound):
                        self.report("V11 unconfirmed write unbinds", f"{names} of {peer} by {context}")
            withdrawn = (withdrawn - list_grants(new)) | dropped

    def check_recovery(self, loss):
        """Compare the first state after `loss` with every revision that may have been in force before it."""
        operator, writes = loss["operator"], self.writes[loss["operator"]]
        backup = loss.get("backup")
        if (
            backup
            and not backup["is_recovering"]
            and loss.get("restored_revision", inf) < backup["min_revision"]
        ):
            self.report("O3 backup lacks a revision", str(loss))
        generation = self.get_generation(operator, loss["time_s"]) + 1
        later = [each for each in writes if self.get_generation(operator, each["invoked_s"]) == generation]
        if not later or not (told_epoch := self.find_last_state(operator, loss["time_s"])):
            return
        self.counts["recoveries"] += 1
        told_revision = get_state(self.table[told_epoch][operator])[0]
        if later[0]["revision"] + (later[0]["method"] == "RESTORE") <= told_revision:
            is_registry_lost = any(
                told_epoch <= self.get_max_epoch(time_s) and time_s < later[0]["completed_s"]
                for time_s in self.loss_times[None]
            )
            violations = self.known_violations if is_registry_lost else self.violations
            violations["O4 lost revision is unnoticed"].append(
                f"{loss}: revision {told_revision} was in force"
            )
        epochs = self.list_epochs(told_epoch, inf)
        epoch = next(
            (
                each
                for each in epochs
                if (self.get_write(operator, each) or {}).get("index", -1) >= later[0]["index"]
            ),
            None,
        )
        if not epoch or later[0]["method"] == "RESTORE":
            return
        steps = writes[later[0]["index"] : self.get_write(operator, epoch)["index"] + 1]
        lost = [
            each["document"]
            for each in writes[self.get_write(operator, told_epoch)["index"] : later[0]["index"]]
        ]
        replacements, regained = [each for each in steps if each.get("is_recovery")], steps[-1]["document"]
        if (
            not lost
            or len(steps) > len(later)
            or any(each["method"] != "AGENT" and not each.get("is_recovery") for each in steps)
        ):
            return  # The operator has changed its document meanwhile, which `check_guards` covers.
        self.counts["compared_recoveries"] += 1
        is_forced = any(each["is_forced"] for each in replacements)
        keeps_consent = all("accepted" not in each["body"] for each in replacements)
        for peer in list_peers(lost[0]) - set(self.table[told_epoch][operator].get("unverified", ())):
            others = list(
                {
                    id(document): document
                    for each in self.list_epochs(told_epoch, epoch)
                    for document in [self.get_document(peer, each)]
                }.values()
            )
            if None in others or operator in self.table[told_epoch][peer].get("unverified", ()):
                continue
            context = f"{peer}, after {loss}, in epoch {epoch} with revision {steps[-1]['revision']}"
            pairs = list(itertools.product(lost, others))
            for name, terms in list_bound_terms(others[-1], lost[0]).items():
                entry, key = mirror_constraint(terms, peer), f"{peer}/{name}"
                if entry["cells"][0] not in regained["cells"] or any(
                    list_bound_terms(other, own).get(name) != terms for own, other in pairs
                ):
                    continue
                self.counts["recovered_constraints"] += 1
                is_accepted = all(own["accepted"].get(key) == entry for own in lost)
                if (
                    keeps_consent
                    and is_accepted
                    and entry not in (regained["accepted"].get(key), regained["declined"].get(key))
                ):
                    self.report("V12 acceptance is not returned", f"{name} of {context}")
                elif not is_forced and name not in list_bound_terms(others[-1], regained, False):
                    self.report("V11 unconfirmed recovery unbinds", f"{name} of {context}")
            for name in (
                set.intersection(*(set(list_bound_terms(*pair)) for pair in pairs)) if not is_forced else ()
            ):
                if name not in regained["constraints"] and all(
                    own["constraints"][name]["cells"][0] in regained["cells"] for own in lost
                ):
                    self.report("V11 unconfirmed recovery unbinds", f"{name} on {context}")

    def check_backups(self):
        for backup in self.history["backups"]:
            self.counts["backups"] += 1
            if backup["exit_code"] and not backup["is_recovering"]:
                self.report("O3 backup failed", str(backup))
        for loss in self.history["losses"]:
            self.counts[f"loss_{loss['kind']}"] += 1
            if loss["kind"].endswith("disk"):
                self.check_recovery(loss)

    def check_watches(self):
        """A command is told only targets, and no cell that may retune is left out."""
        for operator, events in self.history["watches"].items():
            told, last_epoch = {}, 0
            for index, event in enumerate(events):
                self.counts["watch_events"] += 1
                answer = self.table[event["epoch"]].get(operator)
                started = {cell: new for cell, (_, new) in event["changes"].items() if new is not None}
                told |= {cell: new for cell, (_, new) in event["changes"].items()}
                if answer and not started.items() <= get_state(answer)[1].items():
                    self.report("C5 watch gives wrong channels", f"{event}; expected {answer}")
                if event["status"] in ("unconfirmed", "revoked"):
                    continue
                if event["epoch"] < last_epoch:
                    self.report("C5 watch goes back", f"{event} follows epoch {last_epoch}")
                if answer and not event["assignment"].items() <= get_state(answer)[1].items():
                    self.report("P2 watch mixes epochs", f"{event}; expected {answer}")
                # The status can be later than the event's epoch, which is that of its channels.
                next_epoch = next(
                    (each["epoch"] for each in events[index:] if each["epoch"] > event["epoch"]), inf
                )
                results = (
                    self.table[epoch].get(operator) for epoch in self.list_epochs(last_epoch, next_epoch)
                )
                if event["is_enforced"] and (
                    event["status"] != "solved"
                    or event["unenforced"]
                    or all(each and each["status"] != "solved" for each in results)
                ):
                    self.report("C6 is_enforced", f"{event}; the result is {answer}")
                last_epoch = event["epoch"]
            checkpoint = self.history["checkpoints"][-1]
            is_solved = (checkpoint["answers"].get(operator) or {}).get("status") == "solved"
            for event in events[-1:] if checkpoint["is_converged"] else ():
                if event["status"] != "unconfirmed" and event["is_enforced"] != is_solved:
                    self.report("C6 is_enforced", f"the last event is {event}; {is_solved=}")
            cells = (self.history["watched_cells"][operator] or {}).get("cells", {})
            for name, cell in cells.items() if checkpoint["is_converged"] else ():
                self.counts[f"watched_cells_{cell['state']}"] += 1
                is_outdated = cell["state"] != "unknown" and cell.get("on_air") != told.get(name)
                if is_outdated or cell["state"] in ("retune_due", "failed"):
                    message = f"{name} of {operator} is {cell}; the command was told {told.get(name)}"
                    self.report("C5 watch ends on outdated channels", message)

    def list_writes_in_force(self, write):
        """Return the write in force in each epoch that may have been the latest during `write`."""
        first, last = self.get_min_epoch(write["invoked_s"]), self.get_max_epoch(write["completed_s"])
        return [self.get_write(write["operator"], epoch) for epoch in self.list_epochs(first, last)]

    def is_revert_outdated(self, previous, write):
        """Return whether `write` undoes `previous`, which a read had shown as saved and in force."""
        return not self.matches_in_force(write["document"], previous["document"]) and any(
            read["operator"] == write["operator"]
            and read["query"].keys() <= {"timeout"}
            and "assignment" in read["answer"]
            and read["answer"]["revision"] == previous["revision"]
            and previous["invoked_s"] < read["completed_s"] < write["completed_s"]
            for read in self.latest_reads
        )

    def may_have_own_revisions(self, write):
        """Return whether a withdrawal, or a loss of its store or the registry, preceded the reply."""
        time_s = write["completed_s"]
        return any(plan["withdrawn"] and plan["invoked_s"] < time_s for plan in self.history["plans"]) or any(
            self.get_generation(owner, time_s) for owner in (write["operator"], None)
        )

    def check_replacement(self, write, earlier_writes, context):
        """The saved document is the file. Without `accepted`, it may take earlier acceptances."""
        saved, stated = normalize_document(write["document"]), normalize_document(write["body"])
        sections = ("cells", *SECTIONS) if "accepted" in write["body"] else ("cells", "rules", "constraints")
        has_new_consent = any(
            all(each["document"]["accepted"].get(key) != entry for each in earlier_writes)
            for key, entry in saved["accepted"].items()
            if key not in stated["accepted"]
        )
        if has_new_consent or any(saved[section] != stated[section] for section in sections):
            self.report("V12 replacement differs from its file", context)

    def check_writes(self):
        for write in self.history["writes"]:
            has_own_revisions = self.may_have_own_revisions(write)
            self.counts[f"writes_{write['status']}"] += 1
            self.counts["concurrent_writes"] += write.get("is_concurrent", False)
            message = f"{write['operator']} {write['method']} {write['path']} at {write['invoked_s']}: "
            message += f"{write['statuses'][-3:]} {write['reply']}"
            if write["status"] != write.get("expected_status", 200) and not self.is_refusal_justified(
                write, has_own_revisions
            ):
                self.report("A5 unexpected status", message)
            if write["status"] == 200 and write["if_match"] not in (None, write["revision"] - 1):
                self.report("A3 If-Match ignored", message)
        for operator, writes in list(self.writes.items()):
            self.check_guards(operator)
            last_invoked_s = 0
            for previous, write in itertools.pairwise([{"revision": 0}, *writes]):
                step, context = (
                    write["revision"] - previous["revision"],
                    f"{operator} revision {write['revision']}",
                )
                is_first = write.get("is_recovery") or write["method"] == "RESTORE"
                if not is_first and (step < 1 or (step > 1 and not self.may_have_own_revisions(write))):
                    self.report("A1 revision number", f"{context} follows {previous['revision']}")
                if write["completed_s"] < (last_invoked_s := max(last_invoked_s, write["invoked_s"])):
                    self.report(
                        "A1 writes are reordered",
                        f"{context} was acknowledged before an earlier revision was sent",
                    )
                if write["method"] == "AGENT" and (
                    normalize_document(write["document"]) != normalize_document(previous["document"])
                ):
                    self.report("V12 agent changes the document", context)
                if write.get("is_recovery"):
                    self.check_replacement(write, writes[: write["index"]], context)
                if write["path"] == "/revert":
                    in_force = self.list_writes_in_force(write)
                    documents = [
                        each and each["document"]
                        for each in in_force
                        if not each or each["index"] < write["index"]
                    ]
                    is_unknown = None in documents and (self.has_losses or operator in self.revoked)
                    if not is_unknown and not any(
                        self.matches_in_force(write["document"], each) for each in documents
                    ):
                        self.report(
                            "A4 revert",
                            f"{context} was not in force at {write['invoked_s']}",
                        )
                    elif self.is_revert_outdated(previous, write):
                        self.report("A4 revert races with a commit", context)
        for read in self.history["document_reads"]:
            operator, revision = read["operator"], read["revision"]
            generation = self.get_generation(operator, read["completed_s"])
            earlier = [
                each["revision"]
                for each in self.writes[operator]
                if each["completed_s"] < read["invoked_s"]
                and self.get_generation(operator, each["invoked_s"]) == generation
            ]
            self.counts["document_reads"] += 1
            if generation and not earlier:
                continue
            expected = self.find_document(operator, revision, read["completed_s"]) or {"operator": operator}
            if read["document"] != normalize_document(expected) and not (
                revision and read["is_in_force"] and self.matches_in_force(read["document"], expected)
            ):
                self.report(
                    "A3 wrong document",
                    f"{operator} revision {revision} at {read['invoked_s']}, "
                    f"is_in_force={read['is_in_force']}",
                )
            if not read["is_in_force"] and revision < max(earlier, default=0):
                self.report(
                    "P4 lost write",
                    f"{operator} has revision {revision} at {read['invoked_s']}; expected {max(earlier)}",
                )

    def report_missing_epoch(self, read):
        """It is a known issue if the disk was full from `read` until a registry loss and a restart."""
        stop_times = [
            fault["start_s"]
            for fault in self.history["faults"]
            if fault["kind"] not in ("pause", "partition", "delay", "full-disk")
            and read["operator"] in fault["operators"]
        ]
        is_known = any(
            fault["kind"] == "full-disk"
            and read["operator"] in fault["operators"]
            and fault["start_s"] <= read["completed_s"]
            and read["invoked_s"] <= lost_s <= fault.get("end_s", inf) + MAX_WRITE_RETRY_S
            and any(
                read["invoked_s"] <= stop_s <= fault.get("end_s", inf) + MAX_WRITE_RETRY_S
                for stop_s in stop_times
            )
            for fault in self.history["faults"]
            for lost_s in self.loss_times[None]
        )
        if is_known:
            self.known_violations["P2 epoch that a full disk reported is 404"].append(str(read))
        else:
            self.report("P2 reported epoch is 404", str(read))

    def check_reads(self):
        for read in self.history["reads"]:
            has_old_token = read["status"] == 401 and self.get_generation(
                read["operator"], read["completed_s"]
            )
            if (
                read["status"] not in (0, 200, 503)
                and not has_old_token
                and not (read["status"] == 404 and "epoch" in read["query"])
            ):
                self.report("A5 unexpected status", str(read))
        for read in self.reads:
            operator, answer, query = read["operator"], read["answer"], read["query"]
            self.counts["reads"] += 1
            generation = self.get_generation(operator, read["completed_s"])
            if "epoch" not in query:
                if read["latest"] < (minimum := self.get_min_epoch(read["invoked_s"])):
                    self.report("A6 stale read", f"{read}; epoch {minimum} was reported before")
                saved = [
                    each["revision"]
                    for each in self.writes[operator]
                    if each["completed_s"] < read["invoked_s"]
                    and (not generation or self.get_generation(operator, each["invoked_s"]) == generation)
                ]
                if "latest_epoch" not in answer and answer.get("saved_revision", answer["revision"]) < max(
                    saved, default=0
                ):
                    self.report("A6 read misses a write", f"{read}; revision {max(saved)} was saved before")
                if (
                    operator in self.revoked
                    and read["invoked_s"] > self.revoked[operator]["completed_s"]
                    and get_state(answer)[0]
                ):
                    self.report("O12 revoked member has channels", str(read))
            if operator not in (row := self.table[answer["epoch"]]):
                continue
            fields = {key: value for key, value in answer.items() if key not in ("epoch", "latest_epoch")}
            if row[operator] is None:
                if (answer["status"] != "pending" or "in_force" in answer) and read["invoked_s"] > max(
                    self.loss_times[operator], default=0
                ):
                    self.report_missing_epoch(read)
            elif (
                get_state(answer) != get_state(row[operator])
                if answer["status"] == "pending"
                else fields != row[operator]
            ):
                self.report("P2 epoch changed", f"{read}; the later scan returned {row[operator]}")
            if query.get("after") and query["after"] > max(
                map(self.get_max_epoch, self.loss_times[operator][:generation]), default=0
            ):
                between = self.epochs[
                    bisect.bisect_left(self.epochs, query["after"]) : bisect.bisect_left(
                        self.epochs, answer["epoch"]
                    )
                ]
                results = [each for epoch in between if (each := self.table[epoch].get(operator))]
                self.counts["feed_reads"] += 1
                if len(list(itertools.groupby(get_state(each)[1] for each in (*results, answer)))) > 2:
                    self.report("A8 feed skips channels", str(read))
                elif (
                    row[operator]
                    and len(
                        list(
                            itertools.groupby(
                                each | {"refuted_count": 0} for each in (*results, row[operator])
                            )
                        )
                    )
                    > 2
                ):
                    self.report("A8 feed skips a result", str(read))

    def check_result(self, operator, epoch):
        """Check the result against the own document, and its constraints against both ends' results."""
        row = self.table[epoch]
        answer, document, (revision, values) = (
            row[operator],
            self.get_document(operator, epoch),
            get_state(row[operator]),
        )
        context = f"{operator} epoch {epoch} {answer}"
        if not revision:
            return
        self.counts["checked_results"] += 1
        if document is None or values.keys() != document["cells"].keys():
            return self.report("P1 wrong cells", context)
        for name, cell in document["cells"].items():
            if values[name] not in cell["channels"] or cell.get("locked", values[name]) != values[name]:
                self.report("P1 domain violated", f"{name} of {context}")
        for name, rule in document["rules"].items():
            if not satisfies_relation(rule, map(values.get, rule["cells"])):
                self.report("P1 rule violated", f"{name} of {context}")
        if (answer["status"] == "solved") == any(
            map(answer.get, ("unbound", "excluded", "unverified", "outside_band_plan", "held"))
        ) and "assignment" in answer:
            self.report("A9 status contradicts lists", context)
        for name, entry in document["constraints"].items():
            peer = get_peer(entry)
            other = row.get(peer)
            is_unverified = peer in answer.get("unverified", ())
            if (is_unverified and (other or {}).get("status") != "solved") or (
                peer not in row and self.writes.get(peer)
            ):
                continue
            if not get_state(other)[0] and (
                self.may_follow_loss(epoch, [peer, None]) or (other is None and self.is_in_gap(peer, epoch))
            ):
                continue
            terms, other_values = (
                find_bound_terms(document, name, self.get_document(peer, epoch)),
                get_state(other)[1],
            )
            self.counts["checked_constraints"] += 1
            self.counts["checked_earlier_terms"] += terms not in (None, entry)
            is_unbound = name in answer.get("unbound", ())
            if operator in (other or {}).get("unverified", ()) and is_unbound:
                continue  # The neighbour has deferred the link.
            if not is_unverified and (terms is not entry) != is_unbound:
                self.report("P11 unbound is wrong", f"{name} of {context}; {peer} has {other}")
            other_value = terms and other_values.get(split_reference(terms["cells"][1])[1])
            if other_value is not None and not satisfies_relation(
                terms, (values[terms["cells"][0]], other_value)
            ):
                kind = "P1 solved beside an unverified link" if is_unverified else "P1 constraint violated"
                self.report(kind, f"{name} of {context}; {peer} has {other}")

    def check_exclusions(self, epoch, refuted):
        row = self.table[epoch]
        for operator, answer in row.items():
            if (
                not answer
                or "assignment" not in answer
                or not (document := self.get_document(operator, epoch))
            ):
                continue
            listed, expected, ignored = (
                set(answer.get("excluded", ())),
                set(),
                {*answer.get("unverified", ()), *(self.revoked.keys() - row.keys())},
            )
            possible = list_refuted_acceptances(answer)
            for peer in refuted:
                if f"{peer}/*" in listed or operator in row[peer].get("unverified", ()):
                    ignored.add(peer)
                saved, in_force = self.get_document(peer, epoch, True), self.get_document(peer, epoch)
                for is_certain, names in ((True, expected), (False, possible)):
                    for prefix, new, old in (
                        ("", (document, saved), (document, in_force)),
                        (f"{peer}/", (saved, document), (in_force, document)),
                    ):
                        bound = list_bound_terms(*old, not is_certain)
                        names.update(
                            prefix + name
                            for name, terms in list_bound_terms(*new, is_certain).items()
                            if terms != bound.get(name)
                        )
            for name in (expected - listed) | (listed - possible):
                peer = (
                    get_peer(document["constraints"][name])
                    if name in document["constraints"]
                    else split_reference(name)[0]
                )
                is_known = (
                    get_state(row.get(peer))[0]
                    if self.has_losses
                    else row.get(peer) or not self.is_in_gap(peer, epoch)
                )
                if peer not in ignored and is_known:
                    kind = "P1 excluded is missing" if name in expected else "A9 excluded is spurious"
                    self.report(kind, f"{name} at epoch {epoch}: {answer}; {peer} has {row.get(peer)}")

    def solve_epoch(self, epoch, replacements, is_restricted=True, fixed=(), omitted=(), has_pins=False):
        """Solve the documents in force with `replacements`, under every lock and plan that may hold."""
        documents = {
            operator: document
            for operator in self.table[epoch]
            if (document := self.get_document(operator, epoch))
        } | replacements
        documents = {
            operator: document for operator, document in documents.items() if operator not in omitted
        }
        withdrawn = {
            channel
            for plan in self.list_possible(self.history["plans"], epoch)
            for channel in plan["withdrawn"]
        }
        saved = {operator: self.list_possible(self.writes[operator], epoch) for operator in documents}

        def is_pinned(operator, name):
            return any(
                name in list_withdrawn_cells(documents[operator], write["document"])
                for write in saved[operator]
            )

        def get_channels(operator, name, cell):
            if not is_restricted:
                return cell["channels"]
            held = None if operator in replacements else get_state(self.table[epoch][operator])[1].get(name)
            if held and (operator in fixed or (has_pins and is_pinned(operator, name))):
                return [held]
            if held and any(
                write["document"]["cells"].get(name, {}).get("locked") == held for write in saved[operator]
            ):
                return [held]
            return [channel for channel in cell["channels"] if channel not in withdrawn or channel == held]

        self.counts["sat_calls"] += 1
        return find_contradiction(documents, get_channels, not is_restricted)

    def is_in_gap(self, operator, epoch):
        """Return whether a 404 of `operator` for `epoch` may hide a revision in force."""
        first = self.first_epochs.get(operator, inf)
        return epoch > first or (
            first < inf and "unverified" in self.table[first][operator] and self.get_term(epoch) > 1
        )

    def get_term(self, epoch):
        return bisect.bisect_right(self.term_starts, epoch)

    def is_missed_in_upgrade(self, operator, epochs):
        """Return whether `epochs` follow the coordinators' upgrade, and precede the agent's next result."""
        if not (times := self.history.get("upgrade", {}).get("processes")):
            return False
        upgraded_s = min(times.values())
        reads = (each for each in self.latest_reads if each["operator"] == operator)
        next_epoch = min((each["latest"] for each in reads if each["invoked_s"] > upgraded_s), default=0)
        return self.get_min_epoch(upgraded_s) < epochs[0] and epochs[-1] < next_epoch

    def check_gaps(self):
        """Without a loss, only whole terms, and the epochs that an agent missed in an upgrade, may be 404."""
        for operator, first in self.first_epochs.items() if not self.has_losses else ():
            epochs = [epoch for epoch in self.epochs if epoch >= first and operator in self.table[epoch]]
            is_missing = {epoch: self.table[epoch][operator] is None for epoch in epochs}
            runs = [list(group) for _, group in itertools.groupby(epochs, is_missing.get)]
            for gap, following in itertools.zip_longest(runs[1::2], runs[2::2]):
                self.counts["gaps"] += 1
                answer = self.table[following[0]][operator] if following else {}
                is_whole_term = following and {gap[0], following[0]} <= set(self.term_starts)
                if not (
                    operator in self.revoked or is_whole_term or self.is_missed_in_upgrade(operator, gap)
                ):
                    self.report(
                        "A7 epoch is 404",
                        f"{operator} epochs {gap[0]} to {gap[-1]}, then {answer}; "
                        f"terms start at {self.term_starts}",
                    )

    def is_complete(self, epoch, ignored=None):
        """Return whether every member's revision in force in `epoch` is known."""
        row = self.table[epoch]
        return all(
            (get_state(row[operator])[0] if self.has_losses and row.get(operator) else row.get(operator))
            or (
                epoch < self.first_epochs.get(operator, inf)
                and operator in row
                and not self.loss_times[operator]
            )
            or (
                operator in self.revoked
                and epoch > self.get_max_epoch(self.revoked[operator]["completed_s"] + 5)
            )
            for operator in self.writes
            if self.writes[operator] and operator != ignored
        )

    def check_epochs(self):
        declarers, previous, cores = defaultdict(set), {}, {}
        for operator, writes in self.writes.items():
            for peer in {
                get_peer(entry) for write in writes for entry in write["document"]["constraints"].values()
            }:
                declarers[peer].add(operator)
        self.first_epochs = {
            operator: epoch
            for epoch in self.epochs[::-1]
            for operator, answer in self.table[epoch].items()
            if get_state(answer)[0]
        }
        self.moves, self.additions, self.avoidable_retunings, was_complete = (
            defaultdict(list),
            defaultdict(list),
            [],
            False,
        )
        for epoch in self.epochs:
            row, summary = self.table[epoch], self.history["epochs"].get(str(epoch), {})
            current = {operator: answer for operator, answer in row.items() if answer}
            changed = {
                operator
                for operator, answer in current.items()
                if answer is not previous.get(operator)
                and answer | {"refuted_count": 0} != previous.get(operator, {}) | {"refuted_count": 0}
            }
            refuted = [operator for operator, answer in current.items() if is_refuted(answer)]
            counts = {
                answer.get("refuted_count", 0) for answer in (*current.values(), *filter(None, [summary]))
            }
            is_complete = self.is_complete(epoch)
            self.counts["epochs"] += 1
            self.counts["complete_epochs"] += is_complete
            if len(counts) > 1 or len(refuted) > max(counts) or (is_complete and counts != {len(refuted)}):
                self.report("A9 refuted_count", f"epoch {epoch}: counts {counts}, unsatisfiable at {refuted}")
            for operator in changed.union(*(declarers[each] for each in changed)) & current.keys():
                self.check_result(operator, epoch)
            self.check_exclusions(epoch, refuted)
            for operator in changed:
                (old_revision, old), (revision, new) = (
                    get_state(previous.get(operator)),
                    get_state(current[operator]),
                )
                min_revision = min([old_revision, *previous.get(operator, {}).get("held", {}).values()])
                if revision < min_revision and not self.may_follow_loss(epoch, [operator]):
                    self.report(
                        "P4 revision in force decreased",
                        f"{operator} epoch {epoch}: {old_revision} to {revision}",
                    )
                for cell in (cell for cell in old.keys() & new.keys() if old[cell] != new[cell]):
                    self.moves[operator].append((epoch, cell, old[cell], new[cell]))
                    self.counts["own_retunings" if revision != old_revision else "neighbour_retunings"] += (
                        summary.get("kind") != "cold"
                    )
                    if (
                        epoch > (self.history.get("nightly_after") or inf)
                        and self.history["checkpoints"][-1]["is_converged"]
                    ):
                        self.report("P9 nightly run retunes", f"{operator} {cell} in epoch {epoch}")
            cores = {
                operator: core
                for operator, core in cores.items()
                if operator in refuted and core.isdisjoint(changed)
            }
            for operator in (each for each in refuted if each not in cores and self.is_complete(epoch, each)):
                self.counts["refutation_checks"] += 1
                if core := self.solve_epoch(epoch, {operator: self.get_document(operator, epoch, True)}):
                    cores[operator] = core | {operator}
                else:
                    is_new = (
                        previous.get(operator, {}).get("status"),
                        previous.get(operator, {}).get("revision"),
                    ) != ("unsatisfiable", row[operator]["revision"])
                    self.report(
                        "P3 false refutation" if is_new else "P3 refutation outlives its proof",
                        f"epoch {epoch}: {row[operator]}",
                    )
            moved = {
                operator
                for operator in changed
                if self.moves[operator] and self.moves[operator][-1][0] == epoch
            }
            if moved and is_complete and was_complete and summary.get("kind") == "change":
                self.check_retuning(epoch, previous, moved)
            for operator in changed:
                old, new = get_state(previous.get(operator))[1], get_state(current[operator])[1]
                self.additions[operator] += [
                    (epoch, cell, None, new[cell]) for cell in new.keys() - old.keys()
                ]
            previous, was_complete = previous | current, is_complete

    def check_retuning(self, epoch, previous, moved):
        """Count the epochs that needed no retuning. Concurrent changes can cause them."""
        documents = {}
        for operator, answer in self.table[epoch].items():
            if document := self.get_document(operator, epoch):
                values = get_state(answer)[1] | get_state(previous.get(operator))[1]
                documents[operator] = fix_channels(document, values)
        if not self.solve_epoch(epoch, documents):
            self.counts["avoidable_retuning_epochs"] += 1
            self.avoidable_retunings.append((epoch, sorted(moved)))

    def check_outages(self):
        """A change is undecided only if it needs an offline member or a pinned cell to move."""
        for outage in self.history.get("outages", ()):
            epoch, offline = outage["epoch"], outage["offline"]
            if not self.is_complete(epoch):
                continue
            self.counts["outages"] += 1
            for operator, status in outage["statuses"].items():
                replacements = {
                    operator: self.find_document(operator, status["saved_revision"], outage["time_s"])
                }
                context = f"epoch {epoch}, offline {offline}: {operator} revision {status['saved_revision']}"
                context += f" is {status['state']} by {status['waiting_for']}"
                self.counts["blocked_changes"] += 1
                if not self.solve_epoch(epoch, replacements, fixed=offline, has_pins=True):
                    self.report("P8 change that fits is blocked", context)
                elif set(status["waiting_for"]) <= set(offline) and self.solve_epoch(
                    epoch, replacements, is_restricted=False, omitted=offline
                ):
                    self.report("O18 contradictory change is not refuted", context)

    def check_protections(self):
        for operator, writes in self.writes.items():
            for index, write in enumerate(writes):
                old_cells = writes[index - 1]["document"]["cells"] if index else {}
                for name, cell in write["document"]["cells"].items():
                    if (channel := cell.get("locked")) in (None, old_cells.get(name, {}).get("locked")):
                        continue
                    unlocks = (
                        each["invoked_s"]
                        for each in writes[index:]
                        if each["document"]["cells"].get(name, {}).get("locked") != channel
                    )
                    end_s = min(
                        next(unlocks, inf),
                        *(each for each in [*self.loss_times[operator], inf] if each > write["invoked_s"]),
                    )
                    first, last = self.get_max_epoch(write["completed_s"]), self.get_min_epoch(end_s)
                    self.counts["locks"] += 1
                    for move in self.moves[operator]:
                        if (
                            first < move[0] <= last
                            and move[1:3] == (name, channel)
                            and self.get_write(operator, self.list_epochs(0, move[0])[-2])
                        ):
                            self.report(
                                "A10 locked cell moved", f"{operator} revision {write['revision']}: {move}"
                            )
        for plan, successor in itertools.pairwise([*self.history["plans"], {"invoked_s": inf}]):
            first, last = self.get_max_epoch(plan["completed_s"]), self.get_min_epoch(successor["invoked_s"])
            self.counts["band_plans"] += 1
            for operator, moves in self.moves.items():
                for move in (
                    move
                    for move in moves + self.additions[operator]
                    if first < move[0] <= last and move[3] in plan["withdrawn"]
                ):
                    self.report("P12 move onto a withdrawn channel", f"{operator}: {move} after {plan}")
        last_told, readmitted = (
            {},
            {loss["operator"] for loss in self.history["losses"] if loss["kind"] == "readmit"},
        )
        for epoch in self.epochs if self.has_losses else ():
            row = self.table[epoch]
            last_told |= {operator: epoch for operator, answer in row.items() if get_state(answer)[0]}
            for operator, told_epoch in last_told.items():
                is_lost = any(
                    self.get_max_epoch(each) < epoch
                    and self.get_min_epoch(each) <= told_epoch <= self.get_max_epoch(each)
                    for each in self.loss_times[operator]
                )
                if told_epoch < epoch and is_lost and operator not in readmitted.union(self.revoked):
                    self.check_lost_member(operator, told_epoch, epoch)

    def check_lost_member(self, operator, told_epoch, epoch):
        """A neighbour that is `solved` in `epoch` must fit the channels that `operator` lost."""
        document, values = (
            self.get_document(operator, told_epoch),
            get_state(self.table[told_epoch][operator])[1],
        )
        for peer, answer in self.table[epoch].items():
            if answer and answer["status"] == "solved" and (other := self.get_document(peer, epoch)):
                for first, second, own, others in (
                    (document, other, values, answer["assignment"]),
                    (other, document, answer["assignment"], values),
                ):
                    for name in (
                        name
                        for name, entry in first["constraints"].items()
                        if get_peer(entry) == second["operator"]
                    ):
                        if terms := find_bound_terms(first, name, second):
                            self.counts["lost_member_constraints"] += 1
                            if not satisfies_relation(
                                terms, (own[terms["cells"][0]], others[split_reference(terms["cells"][1])[1]])
                            ):
                                self.report(
                                    "P12 lost member unprotected",
                                    f"{name}: {operator} had {values} in epoch {told_epoch}; "
                                    f"epoch {epoch}: {answer}",
                                )

    def check_what_ifs(self):
        for what_if in self.history["what_ifs"]:
            status, epochs = what_if["answer"]["status"], self.list_epochs(*what_if["epochs"])
            self.counts[f"what_if_{status}"] += 1
            if status in ("undecided", "fits_alone") or not epochs or not all(map(self.is_complete, epochs)):
                continue
            if not any(self.is_what_if_correct(what_if, epoch) for epoch in epochs):
                self.report("A16 wrong what-if", str(what_if | {"document": None}))

    def is_what_if_correct(self, what_if, epoch):
        operator, answer, document = what_if["operator"], what_if["answer"], what_if["document"]
        if answer["status"] == "unsatisfiable":
            return self.solve_epoch(epoch, {operator: document})
        documents = {operator: fix_channels(document, answer["assignment"])}
        for peer, each in self.table[epoch].items() if answer["status"] == "fits" else ():
            if get_state(each)[0] and peer != operator:
                documents[peer] = fix_channels(self.get_document(peer, epoch), get_state(each)[1])
        return not self.solve_epoch(
            epoch, documents, is_restricted=False, omitted=self.list_unlinked(epoch) - {operator}
        )

    def list_unlinked(self, epoch):
        """Return both ends of each unverified link. Their documents in force may contradict each other."""
        return {
            name
            for operator, answer in self.table[epoch].items()
            for peer in (answer or {}).get("unverified", ())
            if self.get_document(peer, epoch)
            for name in (operator, peer)
        }

    def check_checkpoints(self):
        for checkpoint in self.history["checkpoints"]:
            answers, status, context = (
                checkpoint["answers"],
                checkpoint["status"],
                f"at {checkpoint['time_s']:.0f} s",
            )
            self.counts["max_recovery_s"] = max(
                self.counts["max_recovery_s"], round(checkpoint["recovery_s"])
            )
            if not checkpoint["is_converged"]:
                keys = ("state", "saved_revision", "waiting_for", "unverified")
                open_states = {
                    operator: [checkpoint["/status"].get(operator, {}).get(key) for key in keys]
                    for operator, answer in answers.items()
                    if not answer or answer.get("saved_revision") or answer.get("unverified")
                }
                self.report("P6 no verdict", f"{context}: {open_states}, attempts {status.get('attempts')}")
                continue
            self.counts["checkpoints"] += 1
            epoch, refuted = (
                status["epoch"],
                {operator for operator, answer in answers.items() if is_refuted(answer)},
            )
            changes = {
                change["operator"]
                for change in status["changes"]
                if not (self.has_losses and change["state"] == "blocked")
            }
            if refuted != changes or bool(refuted) != (status["verdict"] == "partial"):
                self.report(
                    "O20 status",
                    f"{context}: {status['verdict']}, {status['changes']}; unsatisfiable at {refuted}",
                )
            if refuted and checkpoint["audit"][0]:
                self.report("P10 audit failed", f"{context}: {checkpoint['audit']}")
            if (
                refuted
                and self.is_complete(epoch)
                and not self.solve_epoch(
                    epoch, {each: self.get_document(each, epoch, True) for each in refuted}
                )
            ):
                self.report("P6 solvable instance stays refuted", f"{context}, epoch {epoch}: {refuted}")
            for operator, answer in answers.items():
                if checkpoint["/band-plan"].get(operator) != status.get("band_plan"):
                    self.report(
                        "O16 outdated band plan",
                        f"{context}: {operator} has {checkpoint['/band-plan'].get(operator)}; "
                        f"expected {status.get('band_plan')}",
                    )
                plans = [plan for plan in self.history["plans"] if plan["completed_s"] < checkpoint["time_s"]]
                document, values = self.get_document(operator, epoch), get_state(answer)[1]
                outside = {name for name in values if plans and values[name] in plans[-1]["withdrawn"]}
                if document and (member := checkpoint.get("members", {}).get(operator)):
                    shared = set().union(
                        *(list_shared_cells(document, each) for each in list_peers(document))
                    )
                    is_outside = not outside.isdisjoint(shared)
                    if (
                        is_outside != (member["condition"] == "outside_band_plan")
                        or (is_outside and operator not in refuted)
                        or (outside != set(answer.get("outside_band_plan", ())) and operator not in refuted)
                    ):
                        self.report("O16 outside_band_plan", f"{context}: {answer}, {member}, {plans[-1:]}")
                    for name in outside if operator not in refuted else ():
                        kept = {each: values[each] for each in outside - {name}}
                        if has_solution_in_plan(document, plans[-1]["withdrawn"], kept):
                            self.report(
                                "O16 cell can leave a withdrawn channel", f"{name} {context}: {answer}"
                            )
                    if "assignment" in answer and member["unbound_count"] != len(answer.get("unbound", ())):
                        self.report("O20 unbound_count", f"{context}: {answer}, {member}")
                if answer.get("held") and operator not in refuted:
                    self.report("P6 held without a refutation", f"{context}: {answer}")
                explanation = checkpoint["/explanation"].get(operator, {})
                if operator in refuted and not any(
                    map(explanation.get, ("cells", "rules", "constraints", "neighbour_constraints"))
                ):
                    self.report("P10 empty explanation", f"{context}: {operator} has {explanation}")
                for peer in answer.get("unverified", ()):
                    if (
                        get_state(answer)[0]
                        and get_state(answers.get(peer))[0]
                        and not refuted & {operator, peer}
                    ):
                        self.report("P6 link stays unverified", f"{context}: {answer}")
                if not get_state(answer)[0] or not self.is_complete(epoch):
                    continue
                ignored = {
                    *answer.get("unverified", ()),
                    *(peer for peer, each in answers.items() if operator in each.get("unverified", ())),
                }
                listed = {
                    (item["operator"], item["name"]): normalize_entry(item["constraint"])
                    for item in checkpoint["/neighbour-constraints"][operator]
                    if item["operator"] not in ignored
                }
                expected = {
                    (peer, name): entry
                    for peer in answers.keys() - ignored
                    if (document := self.get_document(peer, epoch))
                    for name, entry in document["constraints"].items()
                    if get_peer(entry) == operator
                }
                if listed != expected:
                    self.report(
                        "P11 listing", f"{context}: {operator} differs in {listed.keys() ^ expected.keys()}"
                    )
                for item in checkpoint["/neighbour-constraints"][operator]:
                    if (item["operator"], item["name"]) in expected:
                        arguments = (
                            self.get_document(item["operator"], epoch),
                            item["name"],
                            self.get_document(operator, epoch),
                        )
                        if (item["bound"] and normalize_entry(item["bound"])) not in (
                            find_bound_terms(*arguments),
                            find_bound_terms(*arguments, False),
                        ):
                            self.report(
                                "V9 wrong terms bind",
                                f"{context}: {operator} lists {item}; "
                                f"expected {find_bound_terms(*arguments)}",
                            )
                retunings = {
                    (each["epoch"], each["cell"], each["previous_channel"], each["channel"])
                    for each in checkpoint["/retunings"][operator]
                }
                if not self.has_losses and (
                    missing := {move for move in self.moves[operator] if move[0] <= epoch} - retunings
                ):
                    self.report("C9 retuning not listed", f"{context}: {operator} {missing}")

    def run_checks(self):
        for kind, message in self.history["errors"]:
            self.report(kind, message)
        self.counts.update(f"fault_{fault['kind']}" for fault in self.history["faults"])
        self.counts.update(f"epochs_{summary['kind']}" for summary in self.history["epochs"].values())
        self.build_table()
        for operator in list(self.writes):
            self.derive_earlier_terms(operator)
        self.check_epochs()
        self.check_backups()
        self.check_watches()
        self.check_gaps()
        self.check_writes()
        self.check_reads()
        self.check_protections()
        self.check_what_ifs()
        self.check_checkpoints()
        self.check_outages()
        return self


def check_history(history, example_count=2, is_strict=False):
    """Print the counts and the violations. Return the exit status."""
    checker = HistoryChecker(history).run_checks()
    print(json.dumps(dict(sorted(checker.counts.items()))))
    for kind, messages in checker.known_violations.items():
        print(f"KNOWN {kind}: {len(messages)}", messages[0][:300], sep="\n    ")
    for kind, messages in checker.violations.items():
        print(
            f"VIOLATION {kind}: {len(messages)}",
            *(message[:900] for message in messages[:example_count]),
            sep="\n    ",
        )
    if "harness_error" in checker.violations:
        return 2
    return int(bool(checker.violations or (is_strict and checker.known_violations)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=argparse.FileType())
    parser.add_argument("--examples", type=int, default=2)
    parser.add_argument("--strict", action="store_true", help="a KNOWN violation also fails the check")
    arguments = parser.parse_args()
    sys.exit(check_history(json.load(arguments.history), arguments.examples, arguments.strict))
