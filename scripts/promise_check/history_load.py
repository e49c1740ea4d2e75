#!/usr/bin/env python3
"""Record a client history of a chanmesh cluster under faults, and check it with history_checker.py.

Exit status: 0 without a violation, 1 with one, 2 on a harness error.
"""

import argparse
import asyncio
import contextlib
import copy
import itertools
import json
import os
import random
import shlex
import shutil
import signal
import sys
import tempfile
import traceback
from collections import defaultdict
from pathlib import Path

from history_checker import (
    apply_write,
    check_history,
    list_peers,
    mirror_constraint,
    normalize_document,
    satisfies_relation,
    split_reference,
)
from history_harness import HOST, Cluster, HarnessError, Process, read_http_response, wait_until

ORDINARY_FAULTS = "kill,stop,pause,partition,delay,full-disk,kill-all"
LOSS_FAULTS = "readmit,old-disk,empty-disk,new-key-disk,old-registry,empty-registry,restored-registry"
WAN_OPTIONS = ["--rtt-ms=100", "--jitter-ms=20", "--loss-percent=1", "--reorder-percent=1"]
MAX_EPOCH_GAP = 300  # Epoch numbers jump by more than this at a change of leader.
ACTION_WEIGHTS = {
    "edit_channels": 22,
    "add_cell": 8,
    "remove_cell": 5,
    "add_constraint": 12,
    "edit_constraint": 4,
    "remove_constraint": 7,
    "decide_consent": 12,
    "share_cell": 5,
    "unshare_cell": 3,
    "lock_cell": 6,
    "unlock_cells": 6,
    "edit_rule": 4,
    "replace_document": 4,
    "revert_document": 4,
    "run_what_if": 8,
    "claim_channel": 8,
    "swap_channels": 3,
    "repeat_write": 3,
    "send_invalid_write": 2,
    "add_mirrored_constraint": 2,
    "send_concurrent_writes": 8,
    "change_accepted_constraint": 9,
    "readd_constraint": 3,
    "request_acceptance": 6,
}
LARGE_PATCH_BYTES = 4096
LOST_STATE_TIMEOUT_S = 15
PINNED_CELL_TIMEOUT_S = 6
LOSS_SCAN_TIMEOUT_S = 30
UNCOMPARED_STATES = ("connecting", "recovering")
RETRIED_STATUSES = (0, 429, 500, 503)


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


class Recorder:
    """The clients of a cluster, its fault injector, and the history of both."""

    def __init__(self, arguments, cluster):
        self.arguments, self.cluster, self.get_time = arguments, cluster, cluster.get_time
        self.rng = random.Random(arguments.seed)
        self.initial = generate_documents(self.rng, arguments.operators, arguments.channels)
        self.operators = list(self.initial)
        self.documents = {operator: normalize_document({"operator": operator}) for operator in self.operators}
        self.revisions, self.channels = defaultdict(int), defaultdict(dict)
        self.write_locks, self.tasks, self.counter = defaultdict(asyncio.Lock), set(), itertools.count()
        self.revoked, self.refuted, self.offline, self.is_loading = set(), set(), set(), True
        keys = (
            "writes",
            "reads",
            "document_reads",
            "what_ifs",
            "plans",
            "faults",
            "losses",
            "revocations",
            "errors",
            "checkpoints",
            "outages",
            "backups",
        )
        self.history = {key: [] for key in keys} | {
            "epochs": {},
            "scans": {},
            "watches": {},
            "watched_cells": {},
            "arguments": vars(arguments),
        }
        self.retried_writes = {}
        """The last response of each write without a definite outcome, for the message of an aborted run."""
        self.recoveries = {}
        """The loss of each operator whose agent may still be frozen."""
        self.is_registry_recovering, self.outage_process = False, None
        self.backups, self.backup_locks, self.watchers = {}, defaultdict(asyncio.Lock), {}

    def start_task(self, coroutine):
        def record_exception(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                traceback.print_exception(task.exception())
                self.record_error("harness_error", repr(task.exception()))

        self.tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(record_exception)
        return task

    def record_error(self, kind, message):
        self.history["errors"].append([kind, f"at {self.get_time():.1f} s: {message}"])

    def list_members(self):
        return [operator for operator in self.operators if operator not in self.revoked]

    def is_old_release(self, operator):
        return self.cluster.operator_processes[operator].command[0] != os.environ["CHANMESH"]

    def list_saved_documents(self, operator):
        return [
            write["document"]
            for write in self.history["writes"]
            if write["operator"] == operator and "document" in write
        ]

    # Requests

    async def read_assignment(self, operator, **query):
        invoked_s, path = (
            self.get_time(),
            "/assignment?" + "&".join(f"{key}={value}" for key, value in query.items()),
        )
        response = await self.cluster.call_agent(operator, "GET", path)
        self.history["reads"].append(
            {
                "operator": operator,
                "query": query,
                "invoked_s": invoked_s,
                "completed_s": self.get_time(),
                "status": response.status,
                "answer": response.body,
            }
        )
        if response.status != 200:
            return None
        answer = response.body
        if "epoch" not in query and "latest_epoch" not in answer:
            self.channels[operator] = answer.get("in_force", answer).get("assignment", {})
            (self.refuted.add if answer["status"] == "unsatisfiable" else self.refuted.discard)(operator)
        return answer

    async def read_document(self, operator, is_in_force=False):
        invoked_s = self.get_time()
        response = await self.cluster.call_agent(
            operator, "GET", "/document?in_force=true" if is_in_force else "/document"
        )
        if response.status != 200:
            return None
        self.history["document_reads"].append(
            {
                "operator": operator,
                "invoked_s": invoked_s,
                "completed_s": self.get_time(),
                "is_in_force": is_in_force,
                "revision": response.etag,
                "document": normalize_document(response.body),
            }
        )
        return response

    async def submit_write(
        self, operator, method, path, body, if_match=None, is_forced=False, query="", key=None, **fields
    ):
        """Retry with one Idempotency-Key until the outcome is definite."""
        if if_match is None and operator in self.recoveries and not fields.get("is_recovery"):
            if_match = self.revisions[operator]
        headers = {"Idempotency-Key": key or f"key-{next(self.counter)}"} | (
            {} if if_match is None else {"If-Match": f'"{if_match}"'}
        )
        target = f"{path}?force={str(is_forced).lower()}{query}"
        write = {
            "operator": operator,
            "method": method,
            "path": path,
            "target": target,
            "body": body,
            "headers": headers,
            "if_match": if_match,
            "is_forced": is_forced,
            "invoked_s": self.get_time(),
            "statuses": [],
            **fields,
        }
        while True:
            timeout_s = (
                self.rng.uniform(0.001, 0.01) if self.rng.random() < 0.05 else 25
            )  # A lost connection.
            response = await self.cluster.call_agent(operator, method, target, body, headers, timeout_s)
            write["statuses"].append(response.status)
            if response.status not in RETRIED_STATUSES:
                self.retried_writes.pop(id(write), None)
                break
            self.retried_writes[id(write)] = f"{method} {path} of {operator}: {response}"
            if response.status == 500:
                self.record_error("status_500", f"{method} {path} of {operator}: {response.body}")
            await asyncio.sleep(0.25)
        write |= {"completed_s": self.get_time(), "status": response.status, "reply": response.body}
        if response.status == 200:
            write["revision"] = response.body["revision"]
            self.start_task(self.read_assignment(operator, revision=write["revision"], timeout=10))
            self.start_task(self.read_assignment(operator))
        return write

    def record_write(self, write, document=None):
        """Call it in the order of the revisions. Without `document`, the checker's model computes it."""
        if write["status"] == 200:
            operator = write["operator"]
            document = document or apply_write(
                self.documents[operator], write["method"], write["path"], write["body"]
            )
            write["document"] = self.documents[operator] = normalize_document(document)
            self.revisions[operator] = write["revision"]
        self.history["writes"].append(write)

    def record_observed_revision(self, operator, method, revision, document, invoked_s):
        """Record a revision that no request saved: the agent's own (AGENT), or a backup's (RESTORE)."""
        write = {
            "operator": operator,
            "method": method,
            "path": "",
            "if_match": None,
            "status": 200,
            "statuses": [],
            "reply": {},
            "revision": revision,
            "invoked_s": invoked_s,
            "completed_s": self.get_time(),
        }
        self.record_write(write, document)

    async def record_agent_revisions(self, operator):
        """The caller holds the write lock."""
        if (response := await self.read_document(operator)) and response.etag > self.revisions[operator]:
            last = next(
                each
                for each in reversed(self.history["writes"])
                if each["operator"] == operator and each["status"] == 200
            )
            documents = {
                read["revision"]: read["document"]
                for read in self.history["document_reads"]
                if read["operator"] == operator
                and read["completed_s"] > last["invoked_s"]
                and read["revision"] > last["revision"]
                and not read["is_in_force"]
            }
            for revision, document in sorted(documents.items()):
                self.record_observed_revision(operator, "AGENT", revision, document, last["invoked_s"])

    async def send_write(self, operator, method, path, body, if_match=None, **fields):
        """Usually try without force first, and confirm after a 409. The caller holds the write lock."""
        for is_forced in (False, True) if self.rng.random() < 0.75 else (True,):
            write = await self.submit_write(operator, method, path, body, if_match, is_forced, **fields)
            document = None
            if write["status"] == 200 and (path == "/revert" or fields.get("is_recovery")):
                document = (await wait_until(lambda: self.read_document(operator), "a document", 300)).body
            self.record_write(write, document)
            if write["reply"].get("code") != "consent_change" or self.rng.random() < 0.3:
                break
        return write

    async def send_patch(self, operator, patch):
        if patch:
            if_match = self.revisions[operator] if self.rng.random() < 0.2 else None
            await self.send_write(operator, "PATCH", "/document", patch, if_match)

    # Actions. Each runs under the operator's write lock, and may return a patch to save.

    def select_channels(self, low=1, high=5):
        high = min(high, self.arguments.channels)
        return sorted(self.rng.sample(range(1, self.arguments.channels + 1), self.rng.randint(low, high)))

    def select_cell(self, operator):
        return self.rng.choice(list(self.documents[operator]["cells"] or self.initial[operator]["cells"]))

    def list_incoming(self, operator):
        return [
            (peer, name, entry)
            for peer, document in self.documents.items()
            for name, entry in document["constraints"].items()
            if split_reference(entry["cells"][1])[0] == operator
        ]

    def list_cell_pairs(self, operator):
        """Return (own cell, neighbour, neighbour's cell) for each constraint in either direction."""
        pairs = [
            (entry["cells"][0], *split_reference(entry["cells"][1]))
            for entry in self.documents[operator]["constraints"].values()
        ]
        pairs += [
            (split_reference(entry["cells"][1])[1], peer, entry["cells"][0])
            for peer, _, entry in self.list_incoming(operator)
        ]
        return [pair for pair in pairs if pair[0] in self.documents[operator]["cells"]]

    def create_constraint(self, operator, cell):
        shared = [
            (peer, name)
            for peer, document in self.documents.items()
            for name, each in document["cells"].items()
            if operator in each.get("shared_with", ())
        ]
        peer = self.rng.choice([each for each in self.operators if each != operator])
        peer, peer_cell = (
            self.rng.choice(shared) if shared and self.rng.random() < 0.6 else (peer, self.select_cell(peer))
        )
        return create_relation(self.rng, [cell, f"{peer}/{peer_cell}"], self.arguments.channels)

    async def edit_channels(self, operator, document):
        return {"cells": {self.select_cell(operator): {"channels": self.select_channels(), "locked": None}}}

    async def add_cell(self, operator, document):
        if (cell := f"c{self.rng.randrange(7)}") not in document["cells"]:
            return {
                "cells": {cell: {"channels": self.select_channels()}},
                "constraints": {f"k{next(self.counter)}": self.create_constraint(operator, cell)},
            }

    async def remove_cell(self, operator, document):
        if len(document["cells"]) > 1:
            cell = self.select_cell(operator)
            return {"cells": {cell: None}} | {
                section: {name: None for name, entry in document[section].items() if cell in entry["cells"]}
                for section in ("rules", "constraints", "accepted", "declined")
            }

    async def add_constraint(self, operator, document):
        return {
            "constraints": {
                f"k{next(self.counter)}": self.create_constraint(operator, self.select_cell(operator))
            }
        }

    async def edit_constraint(self, operator, document):
        if document["constraints"]:
            name, old = self.rng.choice(list(document["constraints"].items()))
            peer = split_reference(old["cells"][1])[0]
            cells = (
                old["cells"]
                if self.rng.random() < 0.6
                else [self.select_cell(operator), f"{peer}/{self.select_cell(peer)}"]
            )
            return {
                "constraints": {
                    name: dict.fromkeys(old) | create_relation(self.rng, cells, self.arguments.channels)
                }
            }

    async def remove_constraint(self, operator, document):
        section = self.rng.choice(["constraints", "constraints", "accepted"])
        return document[section] and {section: {self.rng.choice(list(document[section])): None}}

    async def add_mirrored_constraint(self, operator, document):
        entries = [mirror_constraint(entry, peer) for peer, _, entry in self.list_incoming(operator)]
        entries = [entry for entry in entries if entry["cells"][0] in document["cells"]]
        return entries and {"constraints": {f"k{next(self.counter)}": self.rng.choice(entries)}}

    async def decide_consent(self, operator, document):
        if decision := await self.create_decision(operator):
            await self.send_write(operator, "POST", "/consent", decision)

    async def create_decision(self, operator):
        response = await self.cluster.call_agent(operator, "GET", "/neighbour-constraints")
        decision = "accept" if self.rng.random() < 0.8 else "decline"
        states = ("waiting", "declined") if decision == "accept" else ("waiting", "accepted", "unknown_cell")
        if (
            items := [item for item in response.body if item["consent"] in states]
            if response.status == 200
            else []
        ):
            items = [
                {key: item[key] for key in ("operator", "name", "constraint")}
                for item in self.rng.sample(items, min(len(items), 2))
            ]
            return {"decision": decision, "constraints": items}

    async def share_cell(self, operator, document):
        if pairs := self.list_cell_pairs(operator):
            cell, peer, _ = self.rng.choice(pairs)
            return {
                "cells": {
                    cell: {
                        "shared_with": sorted({peer, *document["cells"].get(cell, {}).get("shared_with", ())})
                    }
                }
            }

    async def unshare_cell(self, operator, document):
        if peers := document["cells"].get(cell := self.select_cell(operator), {}).get("shared_with"):
            return {"cells": {cell: {"shared_with": sorted(set(peers) - {self.rng.choice(peers)})}}}

    async def lock_cell(self, operator, document):
        channel = self.channels[operator].get(cell := self.select_cell(operator))
        if channel in document["cells"].get(cell, {}).get("channels", ()):
            for own_cell, peer, peer_cell in self.list_cell_pairs(operator):
                if own_cell == cell:
                    self.start_task(self.set_channel(peer, peer_cell, channel))
                    await asyncio.sleep(self.rng.uniform(0, 0.3 if self.arguments.wan else 0.02))
                    break
            return {"cells": {cell: {"locked": channel}}}

    async def unlock_cells(self, operator, document):
        cells = {name: {"locked": None} for name, cell in document["cells"].items() if "locked" in cell}
        return cells and {"cells": cells}

    async def edit_rule(self, operator, document):
        cells, choice = list(document["cells"]), self.rng.random()
        if document["rules"] and choice < 0.4:
            return {"rules": {self.rng.choice(list(document["rules"])): None}}
        if len(cells) > 2 and choice < 0.7:
            rule = self.rng.choice(
                [
                    {"type": "max_distinct", "count": 2},
                    {"type": "intermodulation"},
                    {"type": "separation", "distance": 1},
                ]
            )
            return {"rules": {f"r{next(self.counter)}": rule | {"cells": self.rng.sample(cells, 3)}}}
        if len(cells) > 1:
            return {
                "rules": {
                    f"r{next(self.counter)}": create_relation(
                        self.rng, self.rng.sample(cells, 2), self.arguments.channels
                    )
                }
            }

    async def replace_document(self, operator, document):
        earlier = self.list_saved_documents(operator)
        await self.send_write(operator, "PUT", "/document", self.create_file(earlier[-4:] + earlier[:1]))

    def create_file(self, documents):
        """Return a copy of one of `documents`, with or without its consent sections."""
        body = copy.deepcopy(self.rng.choice(documents))
        if self.rng.random() < 0.5:
            del body["accepted"], body["declined"]
        return body

    async def send_concurrent_writes(self, operator, document):
        """Several clients edit the same revision, some conditionally, and some send their request twice."""
        if operator in self.recoveries:
            return
        rng, requests, in_force = self.rng, [], None
        actions = (
            self.edit_channels,
            self.edit_channels,
            self.add_cell,
            self.remove_cell,
            self.add_constraint,
            self.edit_constraint,
            self.remove_constraint,
            self.share_cell,
            self.unshare_cell,
            self.unlock_cells,
            self.lock_cell,
            self.edit_rule,
        )
        for create_patch in rng.choices(actions, k=rng.randint(2, 5)):
            if patch := await create_patch(operator, document):
                if rng.random() < 0.3:  # The agent applies a large patch in a thread.
                    padding = {f"absent-{index:057}": None for index in range(LARGE_PATCH_BYTES // 64)}
                    patch["rules"] = patch.get("rules", {}) | padding
                requests.append(("PATCH", "/document", patch, ""))
        if rng.random() < 0.2:
            requests.append(
                ("PUT", "/document", self.create_file(self.list_saved_documents(operator)[-3:]), "")
            )
        if rng.random() < 0.4 and (decision := await self.create_decision(operator)):
            requests.append(("POST", "/consent", decision, ""))
        if (
            rng.random() < 0.3
            and (answer := await self.read_assignment(operator, timeout=1))
            and not answer.get("unverified")
        ):
            in_force = await self.read_document(operator, is_in_force=True)
            if in_force and in_force.etag == answer.get("in_force", answer)["revision"]:
                requests.append(("POST", "/revert", None, f"&revision={in_force.etag}"))

        async def submit_request(method, path, body, query):
            if_match = self.revisions[operator] if rng.random() < 0.35 else None
            arguments = (
                operator,
                method,
                path,
                body,
                if_match,
                rng.random() < 0.5,
                query,
                f"key-{next(self.counter)}",
            )
            await asyncio.sleep(rng.uniform(0, 0.004))
            copies = await asyncio.gather(
                *(self.submit_write(*arguments, is_concurrent=True) for _ in range(rng.choice((1, 1, 2))))
            )
            self.start_task(self.read_document(operator))
            if len(revisions := {each["revision"] for each in copies if "revision" in each}) > 1:
                self.record_error(
                    "A2 idempotency", f"concurrent copies of a write of {operator} saved {revisions}"
                )
            return min(copies, key=lambda each: each["status"]) | {"invoked_s": copies[0]["invoked_s"]}

        writes = await asyncio.gather(*itertools.starmap(submit_request, requests))
        for write in sorted(writes, key=lambda each: each.get("revision", 0)):
            self.record_write(write, in_force.body if write["path"] == "/revert" else None)

    async def set_constraint(self, operator, name, terms):
        old = self.documents[operator]["constraints"].get(name, {})
        await self.send_patch(operator, {"constraints": {name: terms and dict.fromkeys(old) | terms}})

    async def change_accepted_constraint(self, operator, document):
        """Edit, remove and add again an accepted constraint, with or without commits between."""
        entries = [
            (name, entry)
            for name, entry in document["constraints"].items()
            if f"{operator}/{name}" in self.documents[split_reference(entry["cells"][1])[0]]["accepted"]
        ]
        if entries:
            name, original = self.rng.choice(entries)
            edited = create_relation(self.rng, original["cells"], self.arguments.channels)
            sequences = (
                [edited],
                [edited],
                [edited, original],
                [None, original],
                [None, edited],
                [edited, None, edited],
                [edited, None, original],
            )
            for terms in self.rng.choice(sequences):
                await self.set_constraint(operator, name, terms)
                await asyncio.sleep(self.rng.choice((0, 0.02, 0.4)))

    async def readd_constraint(self, operator, document):
        removed = {
            name: entry
            for each in self.list_saved_documents(operator)
            for name, entry in each["constraints"].items()
            if name not in document["constraints"]
            and entry["cells"][0] in document["cells"]
            and f"{operator}/{name}" in self.documents[split_reference(entry["cells"][1])[0]]["accepted"]
        }
        if removed:
            name, entry = self.rng.choice(list(removed.items()))
            return {
                "constraints": {
                    name: self.rng.choice(
                        (entry, create_relation(self.rng, entry["cells"], self.arguments.channels))
                    )
                }
            }

    async def request_acceptance(self, operator, document):
        """Have the neighbour of one own constraint decide on its requests."""
        if document["constraints"]:
            entry = self.rng.choice(list(document["constraints"].values()))
            self.start_task(self.run_action(split_reference(entry["cells"][1])[0], "decide_consent"))

    async def revert_document(self, operator, document):
        if (await self.send_write(operator, "POST", "/revert", None))["status"] in (400, 409):
            cells = {
                name: {"channels": list(range(1, self.arguments.channels - 1)), "locked": None}
                for name in document["cells"]
            }
            return {"cells": cells}

    async def set_channel(self, operator, cell, channel):
        async with self.write_locks[operator]:
            if cell in self.documents[operator]["cells"] and operator not in self.revoked | self.offline:
                await self.send_patch(operator, {"cells": {cell: {"channels": [channel], "locked": None}}})

    async def claim_channel(self, operator, document):
        if pairs := self.list_cell_pairs(operator):
            cell, peer, peer_cell = self.rng.choice(pairs)
            channel = self.channels[peer].get(peer_cell)
            return channel and {"cells": {cell: {"channels": [channel], "locked": None}}}

    async def swap_channels(self, operator, document):
        async def save_halves(cell, peer, peer_cell):
            own, other = self.channels[operator].get(cell), self.channels[peer].get(peer_cell)
            for first, second in ((own, other), (other, own)) if own and other else ():
                await self.set_channel(operator, cell, first)
                await asyncio.sleep(self.rng.choice((0, 0.1, 0.7)))
                await self.set_channel(peer, peer_cell, second)

        if pairs := self.list_cell_pairs(operator):
            self.start_task(save_halves(*self.rng.choice(pairs)))

    async def run_what_if(self, operator, document):
        create_patch = self.rng.choice(
            [self.edit_channels, self.claim_channel, self.add_cell, self.add_constraint]
        )
        if (patch := await create_patch(operator, document)) and (
            before := await self.read_assignment(operator)
        ):
            invoked_s, query = (
                self.get_time(),
                self.rng.choice(["local=true", "disclose=true", "disclose=true"]),
            )
            response = await self.cluster.call_agent(
                operator, "POST", f"/what-if?timeout=3&{query}", {"patch": patch}
            )
            completed_s = self.get_time()
            if response.status == 200 and (after := await self.read_assignment(operator)):
                self.history["what_ifs"].append(
                    {
                        "operator": operator,
                        "patch": patch,
                        "document": apply_write(document, "PATCH", "/document", patch),
                        "answer": response.body,
                        "epochs": [before["epoch"], after["epoch"]],
                        "invoked_s": invoked_s,
                        "completed_s": completed_s,
                    }
                )

    async def repeat_write(self, operator, document):
        lost_s = max(
            (loss["time_s"] for loss in self.history["losses"] if loss["operator"] == operator), default=0
        )
        writes = [
            each
            for each in self.history["writes"]
            if each["operator"] == operator
            and {"revision", "target"} <= each.keys()
            and each["invoked_s"] > lost_s
        ]
        if writes:
            write = self.rng.choice(writes[-900:])
            response = await self.cluster.call_agent(
                operator, write["method"], write["target"], write["body"], write["headers"]
            )
            if response.status not in (0, 500, 503) and (
                response.status != 200 or response.body["revision"] != write["revision"]
            ):
                self.record_error(
                    "A2 idempotency",
                    f"a repeat of revision {write['revision']} of {operator} returned {response}",
                )

    async def send_invalid_write(self, operator, document):
        if self.rng.random() < 0.5:
            await self.send_write(
                operator,
                "PATCH",
                "/document",
                await self.edit_channels(operator, document),
                self.revisions[operator] - 1,
                expected_status=412,
            )
        else:
            patch = await self.edit_channels(operator, document) | {
                "rules": {"x": {"type": "separation", "cells": ["y", "z"], "distance": 1}}
            }
            await self.send_write(operator, "PATCH", "/document", patch, expected_status=400)

    async def run_action(self, operator, action):
        async with self.write_locks[operator]:
            if operator in self.revoked | self.offline:
                return
            if self.revisions[operator]:
                await self.send_patch(
                    operator, await getattr(self, action)(operator, self.documents[operator])
                )
            else:
                await self.send_write(operator, "PUT", "/document", self.initial[operator])

    # Load

    async def generate_writes(self):
        order = self.rng.sample(self.operators, len(self.operators))
        weights = [
            1 / (rank + 2) ** 0.8 + (0.15 if operator in self.operators[:2] else 0)
            for rank, operator in enumerate(order)
        ]
        while True:
            await asyncio.sleep(self.rng.expovariate(self.arguments.rate))
            operator = self.rng.choices(order, weights)[0]
            action = self.rng.choices(list(ACTION_WEIGHTS), list(ACTION_WEIGHTS.values()))[0]
            if self.rng.random() < min(0.5, len(self.refuted) / len(order)):
                operator, action = self.rng.choice(sorted(self.refuted)), "revert_document"
            if not self.write_locks[operator].locked():
                self.start_task(self.run_action(operator, action))

    async def generate_reads(self):
        while True:
            await asyncio.sleep(self.rng.expovariate(self.arguments.read_rate))
            operator, choice = self.rng.choice(self.operators), self.rng.random()
            if choice < 0.2:
                self.start_task(self.read_document(operator, choice < 0.07))
            elif choice < 0.35 and self.history["epochs"]:
                self.start_task(
                    self.read_assignment(
                        operator, epoch=int(self.rng.choice(list(self.history["epochs"])[-60:])), timeout=3
                    )
                )
            else:
                self.start_task(self.read_assignment(operator, timeout=5))

    async def follow_feed(self, operator):
        epoch = 0
        while True:
            if answer := await self.read_assignment(operator, after=epoch, timeout=3):
                epoch = answer["epoch"]
            if not answer or "latest_epoch" not in answer:
                await asyncio.sleep(self.rng.choice((0.1, 0.5, 2, 5)))

    async def record_epochs(self):
        status = await self.cluster.get_status()
        for summary in status.get("history", ()):
            known = self.history["epochs"].setdefault(str(summary["epoch"]), summary)
            if any(known.get(key) != summary.get(key) for key in ("verdict", "kind", "refuted_count")):
                self.record_error("O8 epoch reused", f"{known} became {summary}")
        return status

    async def monitor_cluster(self):
        while True:
            for process in self.cluster.processes.values():
                if process.child and process.child.poll() is not None:
                    self.record_error(
                        "process_exit", f"{process.name} exited with status {process.child.returncode}"
                    )
                    process.kill()
                    process.start()
            self.supervise_watchers()
            await self.record_epochs()
            await asyncio.sleep(0.7)

    async def call_until_answered(self, method, path, body=None):
        while (response := await self.cluster.call_coordinator(method, path, body, timeout_s=40)).status in (
            0,
            503,
        ):
            await asyncio.sleep(0.3)
        return response

    async def publish_plan(self):
        count = self.arguments.channels
        withdrawn = self.rng.choice([[], [], [count], [count - 1]])
        plan = {"withdrawn": withdrawn, "invoked_s": self.get_time()}
        bands = [
            {"first": channel, "last": channel} for channel in range(1, count + 1) if channel not in withdrawn
        ]
        if withdrawn or self.rng.random() < 0.5:
            response = await self.call_until_answered(
                "PUT", "/v1/band-plan?confirm=1&force=1", {"unit_hz": 12500, "bands": bands}
            )
        else:
            response = await self.call_until_answered("DELETE", "/v1/band-plan?confirm=1&force=1")
        if response.status == 200:
            self.history["plans"].append(plan | {"completed_s": self.get_time()})
        else:
            self.record_error("plan_refused", str(response))

    async def revoke_member(self):
        operator = self.rng.choice(self.list_members()[2:])
        async with self.write_locks[operator]:
            if operator in self.recoveries or not await self.read_assignment(operator, timeout=1):
                return
            self.revoked.add(operator)
            invoked_s = self.get_time()
            await self.scan_epochs(operator, self.list_epochs(), timeout_s=5)
            await self.call_until_answered("DELETE", f"/v1/members/{operator}?force=1")
            self.history["revocations"].append(
                {"operator": operator, "invoked_s": invoked_s, "completed_s": self.get_time()}
            )

    async def generate_administration(self):
        kinds = [kind for kind in self.arguments.administration.split(",") if kind]
        while kinds and self.is_loading:
            await asyncio.sleep(min(self.rng.expovariate(1 / self.arguments.administration_interval_s), 8))
            kind = self.rng.choice(kinds)
            if kind == "plan":
                await self.publish_plan()
            elif kind == "revoke" and len(self.revoked) < len(self.operators) // 10:
                await self.revoke_member()
            elif kind == "cancel" and (attempts := (await self.cluster.get_status()).get("attempts")):
                await self.cluster.call_coordinator(
                    "DELETE", f"/v1/attempts/{self.rng.choice(attempts)['id']}"
                )
            elif kind == "rotate":
                body = {"action": self.rng.choice(("start", "finish")), "is_forced": False}
                response = await self.cluster.call_coordinator("POST", "/v1/authority/rotation", body)
                self.history.setdefault("rotations", []).append(
                    [self.get_time(), body["action"], response.status]
                )
            elif kind == "backup":
                await self.back_up_store(self.rng.choice(self.list_members()))
            elif kind in ("nightly", "cold"):
                await self.cluster.call_coordinator("POST", "/v1/solve", {"kind": kind})

    async def back_up_store(self, operator):
        """Overwrite the operator's backup file of its present store. Return whether that succeeded."""
        async with self.backup_locks[operator]:
            generation = sum(loss["operator"] == operator for loss in self.history["losses"])
            backup = {
                "operator": operator,
                "file": f"{operator}-{generation}.backup",
                "invoked_s": self.get_time(),
                "is_recovering": operator in self.recoveries,
                "min_revision": self.revisions[operator],
            }
            result = await self.cluster.run_operator_command(
                operator, "backup", self.cluster.directory / backup["file"]
            )
            self.history["backups"].append(
                backup | {"exit_code": result.returncode, "error": result.stderr[-300:]}
            )
            if not result.returncode:
                self.backups[operator] = backup
            return not result.returncode

    async def upgrade_cluster(self):
        """Follow the steps of CHANGELOG.md while the load and the faults continue."""
        cluster, upgrade = self.cluster, self.history["upgrade"]
        await asyncio.sleep(self.arguments.duration_s / 3)

        async def run_administration(*arguments, exit_codes=(0,)):
            async def has_succeeded():
                directory = self.rng.choice(cluster.coordinators).directory
                result = await cluster.run_command(
                    "cooperative", *arguments, "--data-dir", directory, check=False
                )
                upgrade["commands"].append([str(arguments), result.returncode, result.stderr[-300:]])
                return result.returncode in exit_codes

            await wait_until(has_succeeded, f"cooperative {arguments}", 120, 1)

        await run_administration("backup", cluster.directory / "upgrade.backup")
        await asyncio.gather(*map(self.back_up_store, self.list_members()))
        for processes in (
            cluster.coordinators,
            *([each] for each in self.rng.sample(cluster.agents, len(cluster.agents))),
        ):
            async with contextlib.AsyncExitStack() as stack:
                for process in processes:
                    await stack.enter_async_context(process.fault_lock)
                await asyncio.gather(*(process.terminate() for process in processes))
                for process in processes:
                    cluster.executable = process.command[0] = os.environ["CHANMESH"]
                    upgrade["processes"][process.name] = self.get_time()
                    process.start()
            if processes is cluster.coordinators:
                await run_administration("confirm-registry")
            await asyncio.sleep(self.rng.uniform(1, 4))
        upgrade["completed_s"] = self.get_time()
        await asyncio.gather(*map(self.back_up_store, self.list_members()))

    def supervise_watchers(self):
        """Run `chanmesh watch --exec` for the first operators, and start it again after an exit."""
        for operator in self.operators[: self.arguments.watchers]:
            if operator not in self.watchers and not self.is_old_release(operator):
                path = self.cluster.directory / f"watch-{operator}"
                watcher = self.watchers[operator] = Process(path.name, path, 0, 0)
                command = f'printf "%s\\n" "$(cat)" >> {shlex.quote(str(path.with_suffix(".jsonl")))}'
                watcher.command = [
                    os.environ["CHANMESH"],
                    "watch",
                    "--state",
                    path.with_suffix(".state"),
                    "--confirm",
                    "--exec",
                    command,
                    "--data-dir",
                    self.cluster.get_directory(operator),
                ]
            if (watcher := self.watchers.get(operator)) and (
                not watcher.child or watcher.child.poll() is not None
            ):
                watcher.start()

    # Faults

    async def inject_fault(self, kind):
        cluster, rng = self.cluster, self.rng
        duration_s = rng.choice(
            (rng.uniform(0.05, 1), rng.uniform(1, 5), rng.uniform(4, self.arguments.max_fault_s))
        )
        choice = rng.random()
        targets = [
            rng.choice(
                cluster.agents if choice < 0.68 or kind in LOSS_FAULTS.split(",") else cluster.coordinators
            )
        ]
        if targets[0] in cluster.coordinators and choice < 0.88:
            targets = [await cluster.find_leader() or targets[0]]
        elif choice > 0.94 and cluster.etcd_members and kind in ("kill", "pause", "partition"):
            targets = [rng.choice(cluster.etcd_members)]
        if kind == "kill-all":
            targets, duration_s = (
                [each for each in cluster.processes.values() if each is not self.outage_process],
                0.2,
            )
        elif kind.endswith("registry"):
            targets = cluster.coordinators + cluster.etcd_members
            if not await self.reserve_registry_loss():
                return
        elif targets[0].fault_lock.locked():
            return
        async with contextlib.AsyncExitStack() as stack:
            for process in targets:
                await stack.enter_async_context(process.fault_lock)
            fault = {"kind": kind, "targets": [each.name for each in targets], "start_s": self.get_time()}
            fault["operators"] = [operator for each in targets for operator in each.operators]
            self.history["faults"].append(fault)
            if kind in ("kill", "kill-all", "stop"):
                for process in targets:
                    if kind == "stop" and (exit_code := await process.terminate()) not in (
                        0,
                        -signal.SIGTERM,
                    ):
                        self.record_error(
                            "O1 unclean stop", f"{process.name} exited with {exit_code} after SIGTERM"
                        )
                    process.kill()
                    stack.callback(process.start)
            elif kind == "pause":
                process.send_signal(signal.SIGSTOP)
                stack.callback(process.send_signal, signal.SIGCONT)
            elif kind == "full-disk":
                if (await process.send_request("GET", "/healthz", "", timeout_s=1)).status:
                    process.set_disk_full(True)
                    stack.callback(process.set_disk_full, False)
            elif kind == "partition":
                groups = {
                    "all": list(cluster.processes.values()),
                    "agents": cluster.agents,
                    "control": cluster.coordinators + cluster.etcd_members,
                }
                fault["group"], fault["directions"] = (
                    rng.choice(["all", *groups]),
                    rng.choice([(1, -1), (1, -1), (1,), (-1,)]),
                )
                pairs = {
                    (process.name, each.name)[::step]
                    for each in groups[fault["group"]]
                    for step in fault["directions"]
                }
                stack.callback(cluster.proxies.remove_partition, cluster.proxies.add_partition(pairs))
            elif kind == "delay":
                for pair in {(process.name, name)[::step] for name in cluster.processes for step in (1, -1)}:
                    cluster.proxies.delays_s[pair] = rng.choice((0.02, 0.2, 0.8))
                    stack.callback(cluster.proxies.delays_s.pop, pair, None)
            elif kind == "readmit":
                await self.readmit_member(process, duration_s)
                duration_s = 0
            elif kind.endswith("disk"):
                await self.replace_store(process, kind, duration_s)
                duration_s = 0
            else:
                await self.replace_registry(kind, duration_s)
                self.start_task(self.wait_for_registry_recovery())
                duration_s = 0
            await asyncio.sleep(duration_s)
        fault["end_s"] = self.get_time()

    async def enrol_again(self, process, operator):
        """A lost registry drops its invitations, so invite again if one was lost meanwhile."""
        while True:
            invoked_s = self.get_time()
            try:
                return await self.cluster.enrol_operators(process, [operator], is_replacement=True)
            except HarnessError:
                if not any(
                    loss["operator"] is None and loss["time_s"] > invoked_s for loss in self.history["losses"]
                ):
                    raise

    async def readmit_member(self, process, duration_s):
        """Revoke one operator of `process`, and enrol it again on its store after `duration_s`."""
        if not self.may_lose_store(operator := self.rng.choice(process.operators)):
            return
        self.history["losses"].append({"operator": operator, "kind": "readmit", "time_s": self.get_time()})
        if self.rng.random() < 0.5:
            process.kill()
        await self.call_until_answered("DELETE", f"/v1/members/{operator}?force=1")
        await asyncio.sleep(duration_s)
        process.kill()
        await self.enrol_again(process, operator)
        process.start()

    def may_lose_store(self, operator):
        """Without --overlapping-losses, the registry and the neighbours must have recovered first."""
        if operator in self.revoked or not self.revisions[operator]:
            return False
        return self.arguments.overlapping_losses or not (
            self.is_registry_recovering
            or any(
                first == second
                or any(second in list_peers(each) for each in self.list_saved_documents(first))
                for other in self.recoveries
                for first, second in ((operator, other), (other, operator))
            )
        )

    async def reserve_registry_loss(self):
        if self.arguments.overlapping_losses:
            return True
        if self.is_registry_recovering:
            return False
        self.is_registry_recovering, deadline_s = True, self.get_time() + 10
        while self.recoveries and self.get_time() < deadline_s:
            await asyncio.sleep(0.2)
        self.is_registry_recovering = not self.recoveries
        return self.is_registry_recovering

    async def wait_for_registry_recovery(self):
        for operator in self.operators if not self.arguments.overlapping_losses else ():
            while operator not in self.revoked and not await self.read_assignment(operator):
                await asyncio.sleep(0.3)
        self.is_registry_recovering = False

    async def replace_store(self, process, kind, age_s):
        """Restart one operator of `process` on no store, or on a backup that is at least `age_s` old."""
        operator, cluster = self.rng.choice(process.operators), self.cluster
        directory, lock = cluster.get_directory(operator), self.write_locks[operator]
        if kind == "old-disk":
            if (operator not in self.backups or self.rng.random() < 0.6) and not await self.back_up_store(
                operator
            ):
                return
            await asyncio.sleep(age_s)
        async with self.backup_locks[operator]:
            if lock.locked() or not self.may_lose_store(operator):
                return
            await lock.acquire()
            if operator in self.recoveries:
                await self.record_agent_revisions(operator)
            loss = self.recoveries[operator] = {"operator": operator, "kind": kind}
            await self.scan_before_loss(operator)
            process.kill()
            loss["time_s"] = self.get_time()
            self.history["losses"].append(loss)
            is_overwritten = kind == "old-disk" and self.rng.random() < 0.5
            for path in () if is_overwritten else directory.glob("store.sqlite*"):
                path.unlink()
            if kind == "old-disk":
                backup = loss["backup"] = self.backups[operator]
                result = await cluster.run_operator_command(
                    operator, "restore", cluster.directory / backup["file"], *["--force"] * is_overwritten
                )
                if result.returncode:
                    self.record_error("O4 restore failed", f"{backup}: {result.stderr}")
            elif kind == "new-key-disk":
                shutil.rmtree(directory)
                await self.enrol_again(process, operator)
                if operator in self.watchers:  # It has the old token.
                    self.watchers[operator].kill()
            process.start()
        self.start_task(self.recover_operator(operator, loss))

    async def recover_operator(self, operator, loss):
        """Apply a file if the agent is frozen. It releases the write lock."""

        async def read_compared_status():
            status = await self.read_status(operator)
            return (
                status and status["state"] not in UNCOMPARED_STATES and not status["is_restored"] and status
            )

        try:
            await self.cluster.wait_for_session(operator, 300)
            status = await wait_until(read_compared_status, f"the recovery state of {operator}", 300)
            loss["restored_revision"], loss["is_frozen"] = (
                status["saved_revision"],
                status["needs_replacement"],
            )
            if status["saved_revision"] and not status["needs_replacement"]:
                response = await wait_until(lambda: self.read_document(operator), "a document", 300)
                loss["restored_revision"] = response.etag
                self.record_observed_revision(
                    operator, "RESTORE", response.etag, response.body, loss["time_s"] + 1e-6
                )
            else:
                await self.replace_lost_revisions(operator)
        finally:
            self.write_locks[operator].release()

    async def read_status(self, operator):
        response = await self.cluster.call_agent(operator, "GET", "/status")
        return response.body if response.status == 200 else None

    async def replace_lost_revisions(self, operator):
        """Apply an older file or the latest one, until a write is saved."""
        earlier = self.list_saved_documents(operator)
        files = earlier[-12:] if self.rng.random() < 0.6 else earlier[-1:]
        stored = await wait_until(lambda: self.read_document(operator), "a document", 300)
        self.documents[operator], body = normalize_document(stored.body), self.create_file(files)
        while (write := await self.send_write(operator, "PUT", "/document", body, is_recovery=True))[
            "status"
        ] != 200:
            body = self.create_file(earlier[-1:])
            for cell in body["cells"].values() if write["status"] == 400 else ():  # Outside the band plan.
                cell["channels"] = list(range(1, self.arguments.channels - 1))
                cell.pop("locked", None)
        if self.rng.random() < 0.7:
            await self.read_assignment(operator, revision=write["revision"], timeout=4)
        await self.record_agent_revisions(operator)

    async def supervise_recovery(self, operator):
        """Follow the agent's own revisions, and apply a file again if it is frozen again."""
        while True:
            await asyncio.sleep(0.4)
            if operator not in self.recoveries or operator in self.offline:
                continue
            async with self.write_locks[operator]:
                await self.record_agent_revisions(operator)
                if (await self.read_status(operator) or {}).get("needs_replacement"):
                    await self.record_agent_revisions(operator)
                    await self.replace_lost_revisions(operator)
                elif not self.arguments.overlapping_losses and (
                    answer := await self.read_assignment(operator, timeout=1)
                ):
                    await self.record_agent_revisions(operator)
                    if {"assignment", "in_force"} & answer.keys() and set(
                        answer.get("unverified", ())
                    ) <= self.revoked:
                        del self.recoveries[operator]

    async def replace_registry(self, kind, age_s):
        cluster, copy_directory = self.cluster, self.cluster.directory / f"registry-{next(self.counter)}"
        processes, first = cluster.coordinators + cluster.etcd_members, cluster.coordinators[0].directory
        copy_directory.mkdir()

        def list_paths():
            paths = [each.directory for each in cluster.etcd_members] or list(first.glob("registry.sqlite*"))
            return [path for path in paths if path.exists()]

        def copy_path(source, destination):
            (shutil.copytree if source.is_dir() else shutil.copy2)(source, destination)

        await wait_until(cluster.get_status, "a leader", 120)
        if kind == "restored-registry":
            if (
                await cluster.run_command(
                    "cooperative", "backup", copy_directory / "backup", "--data-dir", first, check=False
                )
            ).returncode:
                return
        elif kind == "old-registry":
            for process in processes:
                process.kill()
            for path in (copied := list_paths()):
                copy_path(path, copy_directory / path.name)
            for process in processes:
                process.start()
            await wait_until(cluster.get_status, "a leader", 120)
        await asyncio.sleep(age_s)
        for process in processes:
            process.kill()
        self.history["losses"].append({"operator": None, "kind": kind, "time_s": self.get_time()})
        for path in list_paths():
            (shutil.rmtree if path.is_dir() else Path.unlink)(path)
        for path in copied if kind == "old-registry" else ():
            copy_path(copy_directory / path.name, path)
        for process in cluster.etcd_members:
            process.start()
        if kind == "restored-registry":

            async def restore_registry():
                arguments = (
                    "cooperative",
                    "restore",
                    copy_directory / "backup",
                    "--data-dir",
                    first,
                    *cluster.etcd_options,
                )
                return not (await cluster.run_command(*arguments, check=False)).returncode

            await wait_until(restore_registry, "cooperative restore")
        for process in cluster.coordinators:
            process.start()
        shutil.rmtree(copy_directory)

    async def generate_faults(self):
        kinds = [kind for kind in self.arguments.faults.split(",") if kind]
        weights = [0.12 if kind == "kill-all" else 0.2 if kind.endswith("registry") else 1 for kind in kinds]
        while kinds:
            await asyncio.sleep(self.rng.expovariate(1 / self.arguments.fault_interval_s))
            self.start_task(self.inject_fault(self.rng.choices(kinds, weights)[0]))

    # Checkpoints

    def list_epochs(self):
        observed = {
            *map(int, self.history["epochs"]),
            *(read["answer"]["epoch"] for read in self.history["reads"] if read["status"] == 200),
        }
        epochs = observed - {0}
        for first, second in itertools.pairwise(sorted(epochs)):
            epochs.update(range(first, second if second - first <= MAX_EPOCH_GAP else first + 8))
        return sorted(epochs)

    async def scan_epochs(self, operator, epochs, timeout_s=120):
        """Read `epochs` by number with pipelined requests, and record the answers run-length encoded."""
        process, segments, token = (
            self.cluster.operator_processes[operator],
            [],
            self.cluster.tokens[operator],
        )
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            async with asyncio.timeout(timeout_s):
                reader, writer = await asyncio.open_connection(HOST, process.api_port)
                with contextlib.closing(writer):
                    for batch in (epochs[start : start + 25] for start in range(0, len(epochs), 25)):
                        paths = [f"/v1/operators/{operator}/assignment?epoch={epoch}" for epoch in batch]
                        writer.write(b"".join(process.encode_request("GET", path, token) for path in paths))
                        for epoch in batch:
                            status, _, body = await read_http_response(reader)
                            if status not in (200, 404):
                                continue
                            answer = json.loads(body) if status == 200 else None
                            if answer and answer["epoch"] == epoch:
                                del answer["epoch"]
                            if segments and segments[-1][1:] == [epoch - 1, answer]:
                                segments[-1][1] = epoch
                            else:
                                segments.append([epoch, epoch, answer])
        self.history["scans"].setdefault(operator, []).append(
            {"time_s": self.get_time(), "segments": segments}
        )
        return segments

    async def scan_before_loss(self, operator):
        """Record every epoch of a store that is about to be deleted. Its process may still be starting."""
        deadline_s, scanned = self.get_time() + LOSS_SCAN_TIMEOUT_S, set()
        while epochs := [each for each in self.list_epochs() if each not in scanned]:
            segments = await self.scan_epochs(operator, epochs, timeout_s=3)
            scanned.update(*(range(first, last + 1) for first, last, _ in segments))
            is_behind = bool(scanned) and not segments  # Waiting would delay the loss until it caught up.
            if scanned.issuperset(epochs) or is_behind or self.get_time() > deadline_s:
                break
            await asyncio.sleep(0.1)
        await self.scan_epochs(operator, self.list_epochs()[-50:], timeout_s=1)

    async def relax_document(self, operator):
        """A frozen member or a pending withdrawal blocks changes until a satisfiable document is saved."""
        async with self.write_locks[operator]:
            await self.record_agent_revisions(operator)
            status = await self.read_status(operator)
            cells = {
                name: {"channels": list(range(1, self.arguments.channels - 1))}
                for name in self.documents[operator]["cells"]
            }
            body = normalize_document({"operator": operator, "cells": cells})
            query = "&defer_offline=true" if status and status["is_frozen"] else ""
            self.record_write(
                await self.submit_write(
                    operator, "PUT", "/document", body, is_forced=True, query=query, earlier_status=status
                )
            )

    async def release_pinned_cells(self, members, epoch):
        """Record the changes that a pending withdrawal blocks, and relax the documents that withdraw."""
        statuses = dict(zip(members, await asyncio.gather(*map(self.read_status, members)), strict=True))
        withdrawing = {name for name, status in statuses.items() if status and status["pending_withdrawals"]}
        blocked = {
            name: status
            for name, status in statuses.items()
            if status and status["state"] == "blocked" and not withdrawing.isdisjoint(status["waiting_for"])
        }
        if blocked and (await self.record_epochs()).get("epoch") == epoch:
            self.history["outages"].append(
                {"time_s": self.get_time(), "epoch": epoch, "offline": [], "statuses": blocked}
            )
            for operator in withdrawing & {name for each in blocked.values() for name in each["waiting_for"]}:
                await self.relax_document(operator)

    async def record_checkpoint(self):
        """Record all listings once every revision has a verdict and no epoch follows for --quiet-s."""
        members, healed_s, epoch, changed_s = self.list_members(), self.get_time(), None, self.get_time()
        relaxed, last_epoch, last_epoch_s = set(), None, healed_s
        while True:
            answers = await asyncio.gather(*map(self.read_assignment, members))
            status = await self.record_epochs()
            stateless = self.revoked | {
                name
                for name, each in zip(members, answers, strict=False)
                if each and not {"assignment", "in_force"} & each.keys()
            }
            is_decided = (
                status
                and not status["attempts"]
                and all(
                    each
                    and (each["status"] != "pending" or not each.get("saved_revision"))
                    and each["epoch"] == status["epoch"]
                    and (
                        each["status"] == "unsatisfiable"
                        or set(each.get("unverified", ())) <= stateless | self.refuted
                    )
                    for each in answers
                )
            )
            if not is_decided and self.get_time() - healed_s > LOST_STATE_TIMEOUT_S:
                for operator in (stateless & self.recoveries.keys()) - relaxed:
                    if (
                        operator in self.refuted
                        or (await self.read_status(operator) or {}).get("state") == "blocked"
                    ):
                        relaxed.add(operator)
                        await self.relax_document(operator)
            if is_decided or status.get("epoch") != last_epoch:
                last_epoch, last_epoch_s = status.get("epoch"), self.get_time()
            elif last_epoch and self.get_time() - last_epoch_s > PINNED_CELL_TIMEOUT_S:
                last_epoch_s = self.get_time()
                await self.release_pinned_cells(members, last_epoch)
            if not is_decided or status["epoch"] != epoch:
                epoch, changed_s = status.get("epoch"), self.get_time()
            if any(each["state"] == "cancelled" for each in status.get("changes", ())):
                await self.cluster.call_coordinator("POST", "/v1/solve", {"kind": "nightly"})
            is_converged = self.get_time() - changed_s > self.arguments.quiet_s
            if is_converged or self.get_time() - healed_s > self.arguments.recovery_timeout_s:
                break
            await asyncio.sleep(0.5)
        checkpoint = {
            "time_s": self.get_time(),
            "is_converged": is_converged,
            "recovery_s": changed_s - healed_s,
            "status": status,
            "answers": dict(zip(members, answers, strict=False)),
        }
        for resource in ("status", "neighbour-constraints", "retunings", "explanation", "band-plan"):
            responses = await asyncio.gather(
                *(self.cluster.call_agent(each, "GET", f"/{resource}") for each in members)
            )
            checkpoint[f"/{resource}"] = {
                name: each.body for name, each in zip(members, responses, strict=False) if each.status == 200
            }
        await asyncio.gather(*map(self.read_document, members))
        if is_converged:
            checkpoint["members"] = {
                each["operator"]: each for each in (await self.call_until_answered("GET", "/v1/members")).body
            }
            audit = await self.cluster.run_command(
                "audit", "--data-dir", self.cluster.coordinators[0].directory, check=False
            )
            checkpoint["audit"] = [audit.returncode, audit.stdout[-600:], audit.stderr[-600:]]
        self.history["checkpoints"].append(checkpoint)
        return is_converged

    async def record_outage(self, process):
        """With `process` down, record the changes that stay undecided for --outage-s after the last epoch."""
        members, epoch, changed_s = (
            [each for each in self.list_members() if each not in process.operators],
            None,
            self.get_time(),
        )
        while self.get_time() - changed_s < self.arguments.outage_s:
            if (latest := (await self.record_epochs()).get("epoch")) != epoch or not latest:
                epoch, changed_s = latest, self.get_time()
            await asyncio.sleep(0.5)
        answers = await asyncio.gather(*map(self.read_assignment, members))
        statuses = {
            each["operator"]: await self.cluster.get_json(each["operator"], "/status")
            for each in answers
            if each and each.get("saved_revision") and each["epoch"] == epoch
        }
        statuses = {
            operator: status for operator, status in statuses.items() if status["state"] != "cancelled"
        }
        self.history["outages"].append(
            {"time_s": self.get_time(), "epoch": epoch, "offline": process.operators, "statuses": statuses}
        )

    async def record_history(self):
        arguments, cluster = self.arguments, self.cluster
        await cluster.start_coordinators(arguments.coordinators)
        groups = [
            self.operators[:1],
            *(
                self.operators[1 + index :: arguments.processes - 1]
                for index in range(arguments.processes - 1)
            ),
        ]
        await asyncio.gather(
            *(cluster.start_agent(*group, options=WAN_OPTIONS if arguments.wan else ()) for group in groups)
        )
        monitor = self.start_task(self.monitor_cluster())
        await asyncio.gather(
            *(self.run_action(operator, None) for operator in self.operators[: len(self.operators) * 9 // 10])
        )
        feeds = [self.start_task(self.follow_feed(operator)) for operator in self.operators[:40]]
        feeds += [self.start_task(self.supervise_recovery(operator)) for operator in self.operators]
        if upgrade := arguments.upgrade_from:
            self.history["upgrade"] = {"processes": {}, "commands": []}
            upgrade = self.start_task(self.upgrade_cluster())
        for _ in range(arguments.rounds):
            self.is_loading = True
            offline = self.outage_process = self.rng.choice(cluster.agents) if arguments.outage_s else None
            generators = [
                self.start_task(each())
                for each in (self.generate_writes, self.generate_reads, self.generate_faults)
            ]
            self.start_task(self.generate_administration())
            await asyncio.sleep(arguments.duration_s / 2)
            if upgrade:
                await upgrade
            if offline:
                await offline.fault_lock.acquire()
                for operator in offline.operators:
                    async with self.write_locks[operator]:
                        self.offline.add(operator)
                offline.kill()
            await asyncio.sleep(arguments.duration_s / 2)
            self.is_loading = False
            for task in generators:
                task.cancel()
            async with asyncio.timeout(150):
                while pending := self.tasks - {monitor, *feeds}:
                    await asyncio.wait(pending)
            if offline:
                await self.record_outage(offline)
                offline.start()
                self.offline.clear()
                offline.fault_lock.release()
            if not await self.record_checkpoint():
                break
        for task in feeds:
            task.cancel()
        self.history["nightly_after"] = (
            await self.call_until_answered("POST", "/v1/solve", {"kind": "nightly"})
        ).body.get("after_epoch")
        await asyncio.sleep(1.5)
        await asyncio.gather(*map(self.read_assignment, self.list_members()))
        epochs = self.list_epochs()
        await asyncio.gather(*(self.scan_epochs(operator, epochs) for operator in self.list_members()))
        for operator, watcher in self.watchers.items():
            path = watcher.directory.with_suffix(".jsonl")
            self.history["watched_cells"][operator] = await cluster.get_json(operator, "/cells")
            self.history["watches"][operator] = (
                [json.loads(line) for line in path.read_text().splitlines() if line] if path.exists() else []
            )


async def run_recorder(arguments, directory):
    recorder = Recorder(arguments, Cluster(directory, arguments.upgrade_from))
    try:
        await recorder.record_history()
    except Exception as error:
        traceback.print_exc()
        recorder.record_error(
            "harness_error",
            f"{error!r}; held locks: "
            f"{[name for name, lock in recorder.write_locks.items() if lock.locked()]}; "
            f"retried writes: {list(recorder.retried_writes.values())}",
        )
        # Without the epochs since the last scan, the checker would report every later revert.
        members = [each for each in recorder.list_members() if each in recorder.cluster.tokens]
        await asyncio.gather(*(recorder.scan_epochs(each, recorder.list_epochs(), 30) for each in members))
    finally:
        for task in (tasks := list(recorder.tasks)):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for watcher in recorder.watchers.values():
            watcher.kill()
        recorder.cluster.stop()
    for process in recorder.cluster.agents + recorder.cluster.coordinators:
        for line in (
            process.log_path.read_text(errors="replace").splitlines() if process.log_path.exists() else ()
        ):
            if "Traceback" in line or '"exception"' in line or "agent failed" in line:
                recorder.history["errors"].append(["traceback", f"{process.name}: {line[-1500:]}"])
    for member in recorder.cluster.etcd_members:
        shutil.rmtree(member.directory, ignore_errors=True)
    return recorder.history


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {
        "seed": 1,
        "operators": 30,
        "processes": 6,
        "coordinators": 1,
        "channels": 8,
        "rounds": 3,
        "duration-s": 20.0,
        "rate": 20.0,
        "read-rate": 40.0,
        "fault-interval-s": 2.0,
        "max-fault-s": 10.0,
        "administration-interval-s": 5.0,
        "quiet-s": 2.5,
        "recovery-timeout-s": 90.0,
        "outage-s": 0.0,
        "administration": "plan,nightly,cold,cancel,revoke,backup",
        "watchers": 2,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default, help=f"default: {default}")
    parser.add_argument(
        "--faults", default=ORDINARY_FAULTS, help=f"default: {ORDINARY_FAULTS}; also: {LOSS_FAULTS}"
    )
    parser.add_argument(
        "--overlapping-losses",
        action="store_true",
        help="also lose a disk while a neighbour or the registry recovers",
    )
    parser.add_argument(
        "--upgrade-from",
        metavar="EXECUTABLE",
        help="start on this executable of the previous release, and upgrade in the first round",
    )
    parser.add_argument("--strict", action="store_true", help="a KNOWN violation also fails the run")
    parser.add_argument("--wan", action="store_true", help="inject the reference delay, loss and reordering")
    parser.add_argument(
        "--output-directory",
        help="keeps history.json, the stores and the logs; default: a temporary directory",
    )
    arguments = parser.parse_args()
    if arguments.channels < 3:  # A band plan withdraws either of the two highest channels.
        parser.error(f"--channels is {arguments.channels}; expected at least 3")
    directory = Path(arguments.output_directory or tempfile.mkdtemp(prefix="chanmesh-history-"))
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "history.json").write_text(
        text := json.dumps(asyncio.run(run_recorder(arguments, directory)))
    )
    exit_code = check_history(json.loads(text), is_strict=arguments.strict)
    if exit_code or arguments.output_directory:
        print("kept", directory)
    else:
        shutil.rmtree(directory)
    return exit_code


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
