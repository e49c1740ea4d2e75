"""Indexes a history by operator and epoch, and collects the violations."""

import bisect
import itertools
from collections import Counter, defaultdict
from math import inf

from scripts.promise_check.model.answers import get_state
from scripts.promise_check.model.consent import list_withdrawn_cells
from scripts.promise_check.model.documents import (
    list_peers,
    list_shared_cells,
    satisfies_relation,
    split_reference,
)
from scripts.promise_check.model.observation import mark_observed
from scripts.promise_check.model.oracle import find_contradiction

TERM_LISTS = ("certain_terms", "possible_terms")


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
        self.scan_times, self.document_cache, self.variants, self.marked_documents = {}, {}, {}, {}
        self.known_violations, self.completeness, self.epoch_ranges = defaultdict(list), {}, {}
        self.neighbours = defaultdict(set)
        """The operators that any saved document links to each operator, in either direction."""
        for operator, writes in self.writes.items():
            for peer in set().union(*(list_peers(write["document"]) for write in writes)):
                self.neighbours[operator].add(peer)
                self.neighbours[peer].add(operator)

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

    def may_be_removed(self, operator, epoch):
        """Return whether a revocation of `operator` may precede `epoch`."""
        times = [self.revoked[operator]["invoked_s"]] if operator in self.revoked else []
        losses = (each for each in self.history["losses"] if each["operator"] == operator)
        times += [each["time_s"] for each in losses if each["kind"] == "readmit"]
        return any(self.get_min_epoch(time_s) <= epoch for time_s in times)

    def may_be_frozen(self, operator, first_s, last_s):
        """Return whether the interval overlaps the time from a lost store until its next verified result."""
        losses = [each for each in self.history["losses"] if each["operator"] == operator]
        return any(
            loss["time_s"] <= last_s
            and all(each.get("recovered_s", inf) >= first_s for each in losses[index:])
            for index, loss in enumerate(losses)
        )

    def is_same_answer(self, first, second):
        """Sparse scans lack `refuted_count`."""
        ignored = {"refuted_count": 0} if self.history["has_sparse_scans"] else {}
        return first is second or first | ignored == second | ignored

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
        return (write := self.find_write(operator, revision, time_s)) and self.get_marked_document(write)

    def get_marked_document(self, write):
        if not write.get("is_observed"):
            return write["document"]
        if id(write) not in self.marked_documents:
            self.marked_documents[id(write)] = mark_observed(write["document"], write.get("regained"))
        return self.marked_documents[id(write)]

    def get_write(self, operator, epoch, is_saved=False):
        answer = self.table[epoch].get(operator)
        return answer and self.find_write(
            operator, answer["revision"] if is_saved else get_state(answer)[0], self.scan_times[id(answer)]
        )

    def get_document(self, operator, epoch, is_saved=False):
        if not (write := self.get_write(operator, epoch, is_saved)):
            return None
        answer, document = self.table[epoch][operator], self.get_marked_document(write)
        if is_saved or not (held := answer.get("held")):
            return document
        if (key := (id(write), *held.items())) not in self.variants:
            self.variants[key] = self.build_variant(document, held, self.scan_times[id(answer)])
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
        if id(events) not in self.epoch_ranges:
            ends = [self.get_max_epoch(each["completed_s"]) for each in events[1:]] + [inf]
            starts = (self.get_min_epoch(each["invoked_s"]) for each in events)
            self.epoch_ranges[id(events)] = list(zip(events, starts, ends, strict=False))
        return [each for each, start, end in self.epoch_ranges[id(events)] if start <= epoch <= end]

    def build_table(self):
        for operator, scans in self.history["scans"].items():
            for scan in scans:
                for first, last, answer in scan["segments"]:
                    self.scan_times[id(answer)] = scan["time_s"]
                    for epoch in range(first, last + 1):
                        self.counts["epoch_results"] += 1
                        if (
                            (known := self.table[epoch].get(operator))
                            and answer
                            and not self.is_same_answer(known, answer)
                        ):
                            self.report(
                                "P2 epoch changed", f"{operator} epoch {epoch}: {known} became {answer}"
                            )
                        self.table[epoch][operator] = known or answer
        self.epochs = sorted(epoch for epoch, row in self.table.items() if any(row.values()))
        self.first_epochs = {}
        for operator, scans in self.history["scans"].items():
            if epochs := [
                first for scan in scans for first, _, each in scan["segments"] if get_state(each)[0]
            ]:
                self.first_epochs[operator] = min(epochs)
        self.term_starts = [
            second for first, second in itertools.pairwise([-1, *self.epochs]) if second > first + 1
        ]

    def is_in_gap(self, operator, epoch):
        """Return whether a 404 of `operator` for `epoch` may hide a revision in force."""
        first = self.first_epochs.get(operator, inf)
        return epoch > first or (
            first < inf and "unverified" in self.table[first][operator] and self.get_term(epoch) > 1
        )

    def get_term(self, epoch):
        return bisect.bisect_right(self.term_starts, epoch)

    def is_complete(self, epoch, ignored=None):
        """Return whether every member's revision in force in `epoch` is known."""
        if epoch not in self.completeness:
            self.completeness[epoch] = self.list_unknown_members(epoch)
        return self.completeness[epoch] <= {ignored}

    def list_unknown_members(self, epoch):
        row = self.table[epoch]
        return {
            operator
            for operator in self.writes
            if self.writes[operator]
            and not (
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
            )
        }

    def list_unlinked(self, epoch):
        """Return both ends of each unverified link. Their documents in force may contradict each other."""
        return {
            name
            for operator, answer in self.table[epoch].items()
            for peer in (answer or {}).get("unverified", ())
            if self.get_document(peer, epoch)
            for name in (operator, peer)
        }

    def is_listed(self, operator, peer, epoch):
        return peer in (self.table[epoch].get(operator) or {}).get("unverified", ())

    def is_cold_start(self, epoch):
        """The status may have missed the first `epoch` of a term. A single coordinator has no failover."""
        if (summary := self.history["epochs"].get(str(epoch))) is not None:
            return summary["kind"] == "recovery"
        return self.history["arguments"]["coordinators"] == 1

    def list_pinning_peers(self, operator, epoch, offline):
        """Return the `offline` or frozen neighbours whose links the last cold start has left unverified.

        A neighbour that only defers the link pins nothing once it has reported.
        """
        starts = [each for each in self.term_starts[1:] if each <= epoch and self.is_cold_start(each)]
        if not starts:
            return []
        epochs = [each for each in self.list_epochs(0, epoch) if self.table[each].get(operator)]
        count = bisect.bisect_left(epochs, starts[-1])
        reported = {read["operator"] for read in self.latest_reads if starts[-1] <= read["latest"] <= epoch}
        return [
            peer
            for peer in (self.table[epoch].get(operator) or {}).get("unverified", ())
            if peer in offline or not get_state(self.table[epoch].get(peer))[0]
            if peer not in reported
            or (
                all(self.is_listed(operator, peer, each) for each in epochs[count:])
                and not any(self.is_listed(operator, peer, each) for each in epochs[:count][-1:])
            )
        ]

    def omit_deferred_conflicts(self, document, epoch, replaced):
        """Drop the constraints that `epoch` violates on unverified links to operators outside `replaced`.

        They are deferred. An unsatisfiable one would otherwise justify every refutation of the epoch.
        """
        operator, answers = document["operator"], self.table[epoch]

        def is_deferred_conflict(entry):
            peer, cell = split_reference(entry["cells"][1])
            own, other = answers[operator], answers.get(peer) or {}
            if peer in replaced or not (
                peer in own.get("unverified", ()) or operator in other.get("unverified", ())
            ):
                return False
            values = (get_state(own)[1].get(entry["cells"][0]), get_state(other)[1].get(cell))
            return None not in values and not satisfies_relation(entry, values)

        constraints = document["constraints"].items()
        return document | {
            "constraints": {name: each for name, each in constraints if not is_deferred_conflict(each)}
        }

    def solve_epoch(
        self, epoch, replacements, is_restricted=True, fixed=(), omitted=(), has_pins=False, plan_epoch=None
    ):
        """Solve the documents in force with `replacements`, under every lock and plan that may hold.

        The plans are those of `plan_epoch`, if that is given.
        """
        documents = {
            operator: self.omit_deferred_conflicts(document, epoch, replacements)
            for operator in self.table[epoch]
            if (document := self.get_document(operator, epoch))
        } | replacements
        documents = {
            operator: document for operator, document in documents.items() if operator not in omitted
        }
        withdrawn = {
            channel
            for plan in self.list_possible(self.history["plans"], plan_epoch or epoch)
            for channel in plan["withdrawn"]
        }
        announced = {
            channel
            for announcement in self.list_possible(self.history["announcements"], plan_epoch or epoch)
            for channel in announcement["withdrawn"]
        }
        saved = {operator: self.list_possible(self.writes[operator], epoch) for operator in documents}
        pinning_peers = {
            operator: self.list_pinning_peers(operator, epoch, fixed) if has_pins else ()
            for operator in documents
        }

        def is_pinned(operator, name):
            return any(
                name in list_withdrawn_cells(documents[operator], write["document"])
                for write in saved[operator]
            )

        def get_channels(operator, name, cell):
            if not is_restricted:
                return cell["channels"]
            held = None if operator in replacements else get_state(self.table[epoch][operator])[1].get(name)
            if any(name in list_shared_cells(documents[operator], peer) for peer in pinning_peers[operator]):
                pinned = get_state(self.table[epoch][operator])[1].get(name)
                return [channel for channel in cell["channels"] if pinned in (None, channel)]
            if held and (operator in fixed or (has_pins and is_pinned(operator, name))):
                return [held]
            if held and any(
                write["document"]["cells"].get(name, {}).get("locked") == held for write in saved[operator]
            ):
                return [held]
            kept = get_state(self.table[epoch].get(operator))[1].get(name, cell.get("current"))
            channels = (each for each in cell["channels"] if each not in announced or each == kept)
            return [channel for channel in channels if channel not in withdrawn or channel == held]

        self.counts["sat_calls"] += 1
        area = set(replacements).union(*(self.neighbours[each] for each in replacements))
        nearby = {operator: document for operator, document in documents.items() if operator in area}
        return find_contradiction(nearby, get_channels, not is_restricted) or find_contradiction(
            documents, get_channels, not is_restricted
        )
