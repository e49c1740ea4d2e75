"""A process of `benchmarks.hub`'s neighbours. Each is a whole host, with its own key and TLS connections.

They are ordinary agents until SIGUSR1. After it, they never vote, which keeps the next attempt open, and
they send the hub the traffic of the plan file through a `ReliableStream`, which coalesces values.
"""

import asyncio
import contextlib
import gc
import random
import signal
import sys
import time
from collections import Counter, deque
from pathlib import Path

import msgspec
import uvloop
from aiohttp import web

from chanmesh.agent.api import create_application
from chanmesh.agent.directory import find_operator_directories
from chanmesh.agent.host import Host, HostSettings
from chanmesh.core.agent.attempt.stream import ReliableStream
from chanmesh.core.agent.link.state import derive_literal_key
from chanmesh.logs import configure_logging
from chanmesh.net.connection import parse_address
from chanmesh.net.descriptors import raise_open_file_limit
from chanmesh.search.sealing import LiteralCipher
from chanmesh.wire.clearance import ClearanceMessage
from chanmesh.wire.control import Progress, Sync
from chanmesh.wire.peer import Frame, LinkHandshake, PeerMessage
from chanmesh.wire.search import Backtrack, Nogood

HUB = "hub"
CHANNEL_COUNT = 30
PLAN_FILE = "plan.json"
RESULT_FILE = "result.json"

OUTRANKING_PERIOD = 101
"""One neighbour in this many outranks the hub, so that its values make the hub move."""
OWN_LITERAL_COUNT = 8
"""A nogood names a hub channel and one of this many literals about its sender, of which one is true."""
PROBE_FRACTION = 0.01
TICK_S = 0.005
DRAIN_TIMEOUT_S = 20.0

_decode_message = msgspec.msgpack.Decoder(PeerMessage | ClearanceMessage).decode
_encode = msgspec.msgpack.Encoder().encode


class Stage(msgspec.Struct):
    message_rate: float
    starts_at: float
    ends_at: float
    """On the monotonic clock, which all processes of a machine share."""


class Plan(msgspec.Struct):
    stages: list[Stage]
    """With this process's share of the rate."""
    nogood_fraction: float


class StageResult(msgspec.Struct):
    offered_count: int = 0
    staleness_s: list[float] = []
    """For sampled messages: from the offer until the hub acknowledged the step that consumed it."""


class Neighbour(Host):
    def __init__(self, settings: HostSettings) -> None:
        super().__init__(settings)
        self.name = settings.data_directory.name
        self.is_flooding = False
        self.attempt = None
        self.stream = ReliableStream()
        self.unsent_probes = []
        self.sent_probes = deque()
        self._declarations = {}
        self._priority = (int(int(self.name[1:]) % OUTRANKING_PERIOD == 0) * 100, 2)
        self._nogoods = {}
        self._pace_timer = None

    def send_peer(self, sender, receiver, payload):
        if not self.is_flooding:
            self._record_declaration(sender, payload)
            super().send_peer(sender, receiver, payload)

    def send_control(self, operator, message):
        if not self.is_flooding or isinstance(message, Sync):
            super().send_control(operator, message)

    def on_leader_message(self, operator, message):
        if self.is_flooding and self.attempt is None and message.attempts:
            (self.attempt,), self._incarnation = message.attempts, message.session_id
            key = derive_literal_key(self._declarations[HUB], self._declarations[self.name])
            self._cipher = LiteralCipher(key, self.attempt.tag, HUB)
            self._tokens = LiteralCipher(key, self.attempt.tag, self.name)
            self.stream.enqueue("handshake", LinkHandshake(self._declarations[self.name], is_full=True))
            self.offer_value(0)
        super().on_leader_message(operator, message)

    def on_peer_message(self, sender, receiver, payload):
        if not self.is_flooding:
            self._record_declaration(sender, payload)
            super().on_peer_message(sender, receiver, payload)
        elif self.attempt is not None and isinstance(frame := _decode_message(payload), Frame):
            now = time.monotonic()
            self.stream.observe_incarnation(frame.incarnation)
            self.stream.accept(frame, self._incarnation, now)
            while self.sent_probes and self.sent_probes[0][0] <= frame.ack:
                _, offered_at, result = self.sent_probes.popleft()
                result.staleness_s.append(now - offered_at)
            self.send_frame()

    def on_peer_reconnected(self, operator, peer):
        super().on_peer_reconnected(operator, peer)
        if self.attempt is not None:
            self.stream.is_resending = True
            self.send_frame()

    def report_progress(self):
        super().send_control(self.name, Progress(self.attempt, True, False))

    def offer_value(self, channel):
        self.stream.enqueue("values", {"c": channel})
        self.send_frame()

    def offer_nogood(self, channel, literal_index):
        item = self._nogoods.get((channel, literal_index))
        if item is None:
            hub_token = self._cipher.seal(self._declarations[HUB].cells[0], (channel, channel + 1), channel)
            own_token = self._tokens.seal("c", (literal_index, literal_index + 1), literal_index)
            terms = (((HUB, hub_token),), ((self.name, own_token),))
            nogood = Nogood(random.randbytes(16), self.name, terms)
            item = Backtrack(nogood, {})
            self._nogoods[channel, literal_index] = item
        self.stream.enqueue(item.nogood.id, item)
        self.send_frame()

    def send_frame(self):
        stream = self.stream
        now = time.monotonic()
        taken = stream.take_frame(now)
        paced_until = stream.paced_until
        if stream.queued and paced_until > now and self._pace_timer is None:
            self._pace_timer = asyncio.get_running_loop().call_later(
                paced_until - now + 0.002, self._end_pause
            )
        if taken is None:
            return
        base, sequence, entries = taken
        frame = Frame(
            attempt=self.attempt,
            incarnation=self._incarnation,
            peer_incarnation=stream.peer_incarnation,
            base=base,
            sequence=sequence,
            ack=stream.received,
            priority=self._priority,
            handshake=entries.get("handshake"),
            values=entries.get("values"),
            items=[entry for key, entry in entries.items() if isinstance(key, bytes)],
        )
        payload = _encode(frame)
        super().send_peer(self.name, HUB, payload)
        if self.unsent_probes and entries:
            self.sent_probes += [(sequence, *probe) for probe in self.unsent_probes]
            self.unsent_probes = []
            super().send_peer(self.name, HUB, payload)  # The hub acknowledges a duplicate at once.

    def _end_pause(self):
        self._pace_timer = None
        self.send_frame()

    def _record_declaration(self, sender, payload):
        handshake = getattr(_decode_message(payload), "handshake", None)
        if handshake is not None and handshake.declaration is not None:
            self._declarations[sender] = handshake.declaration


async def run_stage(neighbours: list[Neighbour], stage: Stage, nogood_fraction: float) -> StageResult:
    """Offer messages open loop. A message counts as offered when it was due, even if this process is late."""
    result, draw = StageResult(), random.Random(0).random
    await asyncio.sleep(max(stage.starts_at - time.monotonic(), 0))
    progress_at = 0.0
    while (now := time.monotonic()) < stage.ends_at:
        due_count = min(int((now - stage.starts_at) * stage.message_rate), result.offered_count + 500)
        for index in range(result.offered_count, due_count):
            neighbour = neighbours[int(draw() * len(neighbours))]
            if draw() < PROBE_FRACTION:
                neighbour.unsent_probes.append((stage.starts_at + index / stage.message_rate, result))
            if draw() < nogood_fraction:
                neighbour.offer_nogood(int(draw() * CHANNEL_COUNT), int(draw() * OWN_LITERAL_COUNT))
            else:
                neighbour.offer_value(int(draw() * CHANNEL_COUNT))
        is_late = due_count - result.offered_count == 500
        result.offered_count = due_count
        if now >= progress_at:
            progress_at = now + 1
            neighbours[0].report_progress()
        await asyncio.sleep(0 if is_late else TICK_S)
    return result


async def run_plan(neighbours: list[Neighbour], directory: Path) -> None:
    plan = msgspec.json.decode((directory / PLAN_FILE).read_bytes(), type=Plan)
    results = [await run_stage(neighbours, stage, plan.nogood_fraction) for stage in plan.stages]
    deadline = time.monotonic() + DRAIN_TIMEOUT_S
    while time.monotonic() < deadline and any(n.sent_probes or n.unsent_probes for n in neighbours):
        await asyncio.sleep(0.1)
    for neighbour in neighbours:
        for *_, offered_at, result in (*neighbour.sent_probes, *neighbour.unsent_probes):
            result.staleness_s.append(time.monotonic() - offered_at)
    temporary_path = directory / f".{RESULT_FILE}"
    temporary_path.write_bytes(msgspec.json.encode(results))
    temporary_path.replace(directory / RESULT_FILE)


async def serve_neighbours(directory: Path, api_address: str) -> None:
    """One API for all hosts makes this process look like `chanmesh agent` to the launcher."""
    async with contextlib.AsyncExitStack() as resources:
        neighbours = [
            await resources.enter_async_context(Neighbour(HostSettings(child.path)))
            for child in find_operator_directories(directory)
        ]

        def sum_metrics():
            totals = Counter()
            for neighbour in neighbours:
                totals.update(neighbour.get_metrics())
            return totals

        services = {neighbour.name: neighbour.services[neighbour.name] for neighbour in neighbours}
        runner = web.AppRunner(create_application(services, sum_metrics), access_log=None)
        await runner.setup()
        await web.TCPSite(runner, *parse_address(api_address), backlog=4096).start()
        is_signalled = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, is_signalled.set)
        await is_signalled.wait()
        for neighbour in neighbours:
            neighbour.is_flooding = True
        await run_plan(neighbours, directory)
        await asyncio.Event().wait()


if __name__ == "__main__":
    configure_logging()
    raise_open_file_limit()
    gc.disable()  # A collection would delay messages, which would count against the hub.
    uvloop.run(serve_neighbours(Path(sys.argv[1]), sys.argv[2]))
