"""A small simulated cooperative for scripted races. A test holds back the messages that it names."""

from collections import Counter
from math import inf
from random import Random

from msgspec.structs import replace

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.agent.attempt import search_pool
from chanmesh.core.options import DEFAULT_AGENT_OPTIONS, DEFAULT_LEADER_OPTIONS, LeaderOptions
from chanmesh.model.rules import Separation
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import SearchOutput
from chanmesh.testing.simulator.checkers import check_history
from chanmesh.testing.simulator.clients import Clients
from chanmesh.testing.simulator.cluster import Cluster, Timing
from chanmesh.testing.simulator.losses import Losses
from chanmesh.testing.simulator.network import COORDINATOR
from chanmesh.testing.simulator.recorder import Recorder, decode_message
from chanmesh.testing.simulator.scheduler import Scheduler
from chanmesh.wire.control import Presence

LEADER = COORDINATOR
DELAY_S = 0.01
CONTRADICTION = {
    "cells": {"p": {"channels": [1]}, "q": {"channels": [1]}},
    "rules": {"typo": {"type": "separation", "cells": ["p", "q"], "distance": 1}},
}


class Hold:
    """Keeps the matching messages until `release`. None matches any sender, receiver or type."""

    def __init__(self, network, sender, receiver, message_type):
        self._network = network
        self._pattern = (sender, receiver, message_type)
        self.deliveries = []
        network.holds.append(self)

    def matches(self, sender, receiver, payload):
        expected_sender, expected_receiver, message_type = self._pattern
        return (
            expected_sender in (None, sender)
            and expected_receiver in (None, receiver)
            and isinstance(decode_message(sender, receiver, payload), message_type or object)
        )

    def discard(self):
        self._network.holds.remove(self)

    def release(self):
        self.discard()
        for deliver, arguments in self.deliveries:
            self._network.scheduler.call_later(DELAY_S, deliver, *arguments)


class ScriptedNetwork:
    def __init__(self, scheduler):
        self.scheduler = scheduler
        self.holds = []
        self.delays_s = {}
        """By sender, if not `DELAY_S`."""
        self.sent = []
        """(sender, receiver, payload) of every message."""

    def send(self, sender, receiver, deliver, *arguments):
        self.sent.append((sender, receiver, arguments[-1]))
        for hold in self.holds:
            if hold.matches(sender, receiver, arguments[-1]):
                hold.deliveries.append((deliver, arguments))
                return
        self.scheduler.call_later(self.delays_s.get(sender, DELAY_S), deliver, *arguments)

    def open_flow(self, sender, receiver):
        pass

    def is_connected(self, first, second):
        return True


class Cooperative:
    """Starts with `documents` saved and waiting in a batch, or with `is_solved` solved in epoch 1."""

    def __init__(self, *documents, agent_options=DEFAULT_AGENT_OPTIONS, is_solved=True):
        scheduler = Scheduler()
        self.network = ScriptedNetwork(scheduler)
        self.recorder = Recorder(scheduler)
        self.history = self.recorder.history
        leader_options = LeaderOptions(min_batch_count=1, min_batch_delay_s=inf)
        options = (Timing(), agent_options, leader_options)
        self.cluster = Cluster(scheduler, Random(0), self.network, *options, self.recorder)
        self.agents = self.cluster.agents
        self.clients = Clients(self.cluster, self.recorder)
        self.losses = Losses(self.cluster, self.recorder)
        self.documents = {}
        for document in documents:
            self.add_member(document)
        self._first_options = leader_options
        self.run_for(1)
        if is_solved:
            self.start_batch()
            self.run_for(10)
            history = self.get_leader_status().history
            assert [each.epoch for each in history] == [1] or self.cluster.leader.leader.has_contradiction

    def start_batch(self):
        """Give the running leader the default options, with which later members join as in production."""
        for name in ("min_batch_count", "min_batch_delay_s"):
            object.__setattr__(self._first_options, name, getattr(DEFAULT_LEADER_OPTIONS, name))
        self.cluster.leader.request_step()

    def run_for(self, duration_s):
        self.cluster.scheduler.run_until(self.cluster.scheduler.now + duration_s)

    def run_until(self, is_done, timeout_s):
        return self.cluster.scheduler.run_until(self.cluster.scheduler.now + timeout_s, is_done)

    def wait_for_commit(self, operator, timeout_s):
        """Return whether the saved revision of `operator` comes into force within `timeout_s`."""
        driver, revision = self.agents[operator], self.agents[operator].agent.saved_revision
        return self.run_until(lambda: getattr(driver.agent.in_force, "revision", 0) >= revision, timeout_s)

    def get_leader_status(self):
        return self.cluster.leader.leader.get_status(self.cluster.leader.read_clock())

    def sum_counters(self):
        leaders = [driver.leader.counters for driver in self.cluster.leaders]
        return sum([*leaders, *(driver.get_counters() for driver in self.agents.values())], Counter())

    def list_messages(self, message_type):
        messages = (decode_message(*entry) for entry in self.network.sent)
        return [message for message in messages if isinstance(message, message_type)]

    def hold_messages(self, sender=None, receiver=None, message_type=None):
        return Hold(self.network, sender, receiver, message_type)

    def patch_document(self, operator, patch):
        self.documents[operator] = merge_patch(self.documents[operator], patch)
        self.clients.save_document(self.documents[operator])

    def set_channels(self, operator, channels):
        self.patch_document(operator, {"cells": {"x": {"channels": channels}}})

    def set_channels_together(self, channels_by_operator):
        for operator, channels in channels_by_operator.items():
            self.set_channels(operator, channels)

    def submit_document(self, operator, document, is_forced=False, defers_offline=False):
        """Apply the whole file once. Return the agent's reply, or raise its refusal.

        A file without the section `accepted` keeps the agent's consent decisions.
        """
        reply = self.clients.submit_document(document, is_forced, defers_offline)
        self.documents[operator] = self.clients.files[operator][-1]
        return reply

    def confirm_document(self, operator, document=None, is_forced=True, defers_offline=False):
        """Apply a frozen member's document, by default its operator's newest file with all sections."""
        assert self.is_frozen(operator), f"{operator} is not frozen"
        document = document or self.clients.files[operator][-1]
        return self.submit_document(operator, document, is_forced, defers_offline)

    def is_frozen(self, operator):
        return self.agents[operator].agent.is_frozen

    def add_member(self, document):
        self.documents[document["operator"]] = document
        self.cluster.add_agent(document["operator"])
        self.clients.save_document(document)

    def stop_agent(self, operator):
        """Crash, lose every unsynced write, and wait until the neighbours know."""
        self._replace_store(operator, lambda: None)

    def take_backup(self, operator):
        return self.losses.take_backup(operator)

    def lose_disk(self, operator, has_key=True):
        """Stop the agent if it runs, and leave the store that `join` writes. `start_agent` must follow."""
        self._replace_store(operator, lambda: self.losses.lose_disk(operator, has_key))

    def restore_backup(self, operator, backup):
        self._replace_store(operator, lambda: self.losses.restore_backup(operator, backup))

    def roll_back_store(self, operator, backup):
        """The store goes back without the mark of `restore`."""
        self._replace_store(operator, lambda: self.losses.roll_back_store(operator, backup))

    def _replace_store(self, operator, replace_store):
        driver = self.agents[operator]
        if not driver.is_running:
            replace_store()
            return
        while driver.store.unsynced_count:
            driver.store.roll_back()
        driver.crash(self.cluster.random)
        replace_store()
        self.run_for(4)

    def start_agent(self, operator):
        self.agents[operator].start()
        self.run_for(2)

    def misreport_presence(self, receiver, peer, presence=Presence.OFFLINE):
        """None restores the directory's advice."""
        overrides = self.agents[receiver].presence_overrides
        overrides.pop(peer, None)
        if presence is not None:
            overrides[peer] = presence
        self.agents[receiver].refresh_presence([peer])

    def replace_leader(self, has_continuity=True):
        self.cluster.leader.crash()
        self.cluster.elect_leader(has_continuity)

    def take_registry_backup(self):
        return self.losses.take_registry_backup()

    def lose_registry(self, keeps_replica_files=False):
        """With `keeps_replica_files`, the next leader knows the last epoch and the saved revisions."""
        self._replace_registry(self.losses.lose_registry, keeps_replica_files)

    def restore_registry(self, backup, keeps_replica_files=False):
        self._replace_registry(self.losses.restore_registry, backup, keeps_replica_files)

    def roll_back_registry(self, backup, keeps_replica_files=False):
        self._replace_registry(self.losses.roll_back_registry, backup, keeps_replica_files)

    def _replace_registry(self, replace_registry, *arguments):
        self.cluster.leader.crash()
        replace_registry(*arguments)
        self.cluster.elect_leader(has_continuity=False)

    def confirm_registry(self):
        self.cluster.leader.confirm_registry()

    def read_latest(self, operator):
        """Return None if the agent does not answer."""
        results = []
        self.clients.read_latest(operator, results.append)
        self.run_for(5)
        return results[0] if results else None

    def read_statuses(self):
        return {getattr(self.read_latest(operator), "status", None) for operator in self.agents}

    def list_refuted(self):
        return "".join(sorted(self.history.epochs[-1].refuted))

    def check_promises(self):
        violations = self.list_violations()
        assert not violations, violations

    def list_violations(self):
        """Start every agent, read all its epochs and run the simulator's checkers."""
        for operator, driver in self.agents.items():
            if not driver.is_running:
                self.start_agent(operator)
        self.read_statuses()
        for driver in self.agents.values():
            self.recorder.read_past_epochs(driver)
        return check_history(self.history)


def create_document(operator, channels, shared_with=(), differs_from=()):
    """One cell `x`, whose channel differs from that of each operator in `differs_from`."""
    return {
        "operator": operator,
        "cells": {"x": {"channels": channels, "shared_with": list(shared_with)}},
        "constraints": {peer: create_separation("x", f"{peer}/x") for peer in differs_from},
    }


def create_separation(cell, reference, distance=1):
    return {"type": "separation", "cells": [cell, reference], "distance": distance}


def create_star(*others):
    """The hub h has the cells a, b and c on channel 2, or else 3. Each differs from x = 1 of its namesake."""
    cells = {name: {"channels": [2, 3], "shared_with": [name], "current": 2} for name in "abc"}
    leaves = [
        create_document(name, [1]) | {"constraints": {"h": create_separation("x", f"h/{name}")}}
        for name in "abc"
    ]
    return Cooperative({"operator": "h", "cells": cells}, *leaves, *others)


def create_pair(*others):
    """a/x = 1 differs from b/x = 2."""
    return Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [2], "a"), *others)


class ScriptedSearch:
    """Replaces the search. It takes the channel that the test sets, and always claims to be consistent."""

    priority = (0,)
    is_consistent = True

    def __init__(self, channels, operator, *_):
        self._channels, self._operator = channels, operator
        self.values = None

    def step(self, now):
        if self.values != (values := {"x": self._channels[self._operator]}):
            self.values = values
        return SearchOutput(wake_at=now + DELAY_S)

    def __getattr__(self, name):
        """Ignore every other call of the `Search` protocol."""
        return lambda *arguments: None


class SlowSearch:
    """The real search, except that each attempt at a new cell "hard" takes as many seconds as its channel."""

    def __init__(self, *arguments):
        self._engine = SearchEngine(*arguments)
        self._step_count = 0

    def set_document(self, document):
        self._document = document
        self._engine.set_document(document)

    def begin_attempt(self, context, now):
        cell = self._document.cells.get("hard")
        self._is_busy = cell is not None and "hard" not in context.preferred
        self._deadline = now + cell.channels[0] if self._is_busy else now
        self._engine.begin_attempt(context, now)

    @property
    def is_consistent(self):
        return not self._is_busy and self._engine.is_consistent

    def step(self, now):
        self._is_busy, self._step_count = now < self._deadline, self._step_count + 1
        # The core takes a wake-up at `now` as progress.
        return (
            SearchOutput(wake_at=now + self._step_count % 2 / 10) if self._is_busy else self._engine.step(now)
        )

    def __getattr__(self, name):
        return getattr(self._engine, name)


def replace_attribute(owner, name, value):
    return lambda monkeypatch: monkeypatch.setattr(owner, name, value)


def wrap_method(owner, name, wrapper):
    """`wrapper` gets the original method, then the call's arguments."""

    def apply_patch(monkeypatch):
        original = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *arguments: wrapper(original, *arguments))

    return apply_patch


def search_with_wider_separations(monkeypatch):
    def bind_wider(bind, *arguments):
        return [
            each._replace(constraint=replace(each.constraint, distance=each.constraint.distance + 1))
            if isinstance(each.constraint, Separation)
            else each
            for each in bind(*arguments)
        ]

    wrap_method(search_pool, "list_enforced", bind_wider)(monkeypatch)
