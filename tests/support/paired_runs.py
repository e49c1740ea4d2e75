"""Runs one seed with and without private cells at the member `a`, and records what the others receive."""

from random import Random

from msgspec import Struct
from msgspec.structs import asdict

from chanmesh.testing.simulator.administrator import Administrator
from chanmesh.testing.simulator.recorder import decode_message
from tests.support.cooperative import LEADER, create_separation
from tests.support.radios import RadioCooperative, create_cell_document

OWNER = "a"
SHARED_CHANNELS = list(range(1, 9))
PRIVATE_CHANNELS = list(range(21, 27))
"""No separation from a shared cell reaches them, so no private cell forces a shared one to move."""
STEP_DURATION_S = 12
STEP_KINDS = (
    "save_private_cells",
    "move_shared_cell",
    "move_neighbour",
    "preview_move",
    "preview_at_neighbour",
    "publish_plan",
    "announce_plan",
    "toggle_mode",
    "restart_owner",
    "restore_owner",
    "toggle_client",
    "confirm_shared_cells",
    "toggle_second_cell",
)


def _mask_bytes(value):
    """Replace each ciphertext, digest and random id by its length."""
    if isinstance(value, bytes):
        return f"{len(value)} bytes"
    if isinstance(value, Struct):
        return [type(value).__name__, *_mask_bytes(asdict(value))]
    if isinstance(value, dict):
        return [(_mask_bytes(key), _mask_bytes(each)) for key, each in value.items()]
    return [_mask_bytes(each) for each in value] if isinstance(value, list | tuple) else value


class PairedRun:
    """Both runs of a seed make the same draws. The one without private cells saves an unchanged document."""

    def __init__(self, seed, has_private_cells):
        self._random, self._has_private_cells = Random(seed), has_private_cells
        self._withdrawn, self._client = frozenset(), "per_cell"
        owner = create_cell_document(OWNER, SHARED_CHANNELS, "bc", "b")
        documents = (
            self._add_private_cells(owner),
            create_cell_document("b", SHARED_CHANNELS, OWNER, current=2),
            create_cell_document("c", SHARED_CHANNELS, OWNER, OWNER, current=3),
        )
        self.cooperative = RadioCooperative(*documents)
        self._administrator = Administrator(self.cooperative.cluster, self.cooperative.recorder)
        self.messages = {}
        """By (step number, step kind, sender, receiver)."""

    def _add_private_cells(self, document):
        random, cells = self._random, {}
        for name in random.sample(["p", "q", "r"], random.randint(1, 3)):
            channels = [each for each in random.sample(PRIVATE_CHANNELS, 4) if each not in self._withdrawn]
            cells[name] = {"channels": channels} | ({"current": channels[0]} if random.random() < 0.5 else {})
        rules = {f"{name}-x": create_separation(name, "x") for name in cells if random.random() < 0.7}
        if not self._has_private_cells:
            return document
        shared = {name: cell for name, cell in document["cells"].items() if name in ("x", "y")}
        return document | {"cells": shared | cells, "rules": rules}

    def _save_document(self, document):
        self.cooperative.documents[OWNER] = document
        self.cooperative.submit_document(OWNER, document, is_forced=True)

    def _draw_channels(self):
        return self._random.sample(SHARED_CHANNELS, 3)

    def save_private_cells(self):
        self._save_document(self._add_private_cells(self.cooperative.documents[OWNER]))

    def _build_move(self, operator):
        document = self.cooperative.documents[operator]
        cell = {"channels": self._draw_channels(), "shared_with": document["cells"]["x"]["shared_with"]}
        return document | {"cells": document["cells"] | {"x": cell}}

    def move_shared_cell(self):
        self._save_document(self._build_move(OWNER))

    def move_neighbour(self):
        name = self._random.choice("bc")
        self.cooperative.submit_document(name, self._build_move(name), is_forced=True)

    def preview_move(self):
        self.cooperative.clients.ask_what_if(self._add_private_cells(self._build_move(OWNER)), 10)

    def preview_at_neighbour(self):
        document = self._build_move("b")
        document["cells"]["x"]["channels"] = [self.cooperative.agents[OWNER].agent.in_force.assignment["x"]]
        self.cooperative.clients.ask_what_if(document, 10)

    def _draw_withdrawal(self):
        self._withdrawn = frozenset(self._random.sample(PRIVATE_CHANNELS, 3))
        return self._withdrawn

    def publish_plan(self):
        self._administrator.publish_plan(self._draw_withdrawal())

    def announce_plan(self):
        self._administrator.publish_plan(self._draw_withdrawal(), 3, 6)

    def toggle_mode(self):
        self._administrator.set_mode(not self.cooperative.cluster.band_plan_schedule.is_observing)

    def restart_owner(self):
        self.cooperative.sync_store(OWNER)
        self.cooperative.stop_agent(OWNER)
        self.cooperative.start_agent(OWNER)

    def restore_owner(self):
        self.cooperative.sync_store(OWNER)
        self.cooperative.restore_backup(OWNER, self.cooperative.take_backup(OWNER))
        self.cooperative.start_agent(OWNER)

    def toggle_client(self):
        """Without a client, the private cells stay unconfirmed."""
        self._client = "absent" if self._client == "per_cell" else "per_cell"
        self.cooperative.set_client(OWNER, self._client)

    def confirm_shared_cells(self):
        channels = self.cooperative.agents[OWNER].agent.in_force.assignment
        shared = {name: channels[name] for name in ("x", "y") if name in channels}
        self.cooperative.get_clearance(OWNER).confirm_channels(shared)

    def toggle_second_cell(self):
        document = self.cooperative.documents[OWNER]
        cells = {name: cell for name, cell in document["cells"].items() if name != "y"}
        if len(cells) == len(document["cells"]):
            cells["y"] = {"channels": self._draw_channels(), "shared_with": ["b"]}
        self._save_document(document | {"cells": cells})

    def block_owner(self):
        channel = self.cooperative.agents["b"].agent.in_force.assignment["x"]
        self.cooperative.stop_agent("b")
        document = self.cooperative.documents[OWNER]
        cell = {"channels": [channel], "shared_with": ["b", "c"]}
        self._save_document(document | {"cells": document["cells"] | {"x": cell}})

    def toggle_mode_before_plan_check_is_applied(self):
        hold = self.cooperative.hold_messages(LEADER, OWNER)
        for take_step in (self.publish_plan, self.toggle_mode):
            take_step()
            self.cooperative.run_for(2)
        hold.release()

    def run_steps(self, kinds):
        """Return what each member and the coordinator have received."""
        sent = self.cooperative.network.sent
        for number, kind in enumerate(("join", *kinds)):
            if number:
                getattr(self, kind)()
                self.cooperative.run_for(STEP_DURATION_S)
            for sender, receiver, payload in sent:
                if receiver != OWNER:
                    message = decode_message(sender, receiver, payload)
                    key = (number, kind, sender, receiver)
                    self.messages.setdefault(key, []).append(_mask_bytes(message))
            sent.clear()
        return self.messages


def find_difference(seed, kinds=None):
    """Return the first step and connection on which the two runs differ, with both sets of messages."""
    kinds = kinds or Random(seed).choices(STEP_KINDS, k=14)
    private, plain = (PairedRun(seed, each).run_steps(kinds) for each in (True, False))
    for key in sorted(private.keys() | plain.keys()):
        if private.get(key) != plain.get(key):
            return key, private.get(key, []), plain.get(key, [])
    return None
