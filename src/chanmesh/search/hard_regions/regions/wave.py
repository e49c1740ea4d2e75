"""One agent's part in the waves of a region: Chang's echo algorithm, over the *active* links.

The probes of a wave spread over those links, and its echoes sum the totals up the spanning tree that results.
Each echo covers the time since the agent's previous one, so all cover the start of the wave, and a lane whose
sum is 0 had no conflict then.

The next wave runs only over that tree and the new links, which costs three items for each agent instead of
one for each link. After growth or a lost link, the root floods a wave over all links for a new tree.

A wave also measures the delay. If neighbours enter it at times a and b, they receive each other's probes
after b - a + d and a - b + d, so the mean over the region is the one-way delay d, queueing included.
"""

from collections.abc import Sequence
from functools import reduce
from operator import and_

from msgspec.structs import replace

from chanmesh.search.hard_regions.local_search.selection import sum_integers
from chanmesh.search.options import RegionOptions
from chanmesh.search.problem import Peer
from chanmesh.wire.search.regions import MAX_DURATION_S, MAX_TOTAL, Echo, Phase, Plan, Probe
from chanmesh.wire.search.spaces import encode_spaces


def merge_echoes(echoes: Sequence[Echo]) -> Echo:
    if len(echoes) == 1:
        return echoes[0]
    probe_count = sum(echo.probe_count for echo in echoes)
    total_delay_s = sum(echo.delay_s * echo.probe_count for echo in echoes)
    return Echo(
        echoes[0].region,
        echoes[0].wave,
        sum_integers([echo.costs for echo in echoes]),
        sum_integers([echo.retunings for echo in echoes]),
        min(echo.max_lane_count for echo in echoes),
        encode_spaces(reduce(and_, [int.from_bytes(echo.solved_spaces) for echo in echoes])),
        min(sum(echo.cell_count for echo in echoes), MAX_TOTAL),
        min(sum(echo.edge_count for echo in echoes), MAX_TOTAL),
        min(sum(echo.conflict_count for echo in echoes), MAX_TOTAL),
        any(echo.is_contested for echo in echoes),
        any(echo.is_changing for echo in echoes),
        min(probe_count, MAX_TOTAL),
        min(total_delay_s / max(probe_count, 1), MAX_DURATION_S),
        any(echo.has_lost_link for echo in echoes),
    )


class Wave:
    def __init__(self, plan: Plan, is_root: bool, options: RegionOptions, now: float) -> None:
        """An agent that joins a region sends its first echo in the next wave."""
        self.plan = plan
        self.parent: Peer | None = None
        self.links: dict[Peer, Probe] = {}
        """The last probe of each agent that has a member next to one of this agent's."""
        self.echoes: dict[Peer, Echo] = {}
        self.entered_at = now
        self._is_root = is_root
        self._options = options
        self._has_echoed = not is_root
        self._has_lost_link = False
        self._delays: list[float] = []
        self.active_peers: dict[Peer, None] = {}
        """The linked agents with which this one exchanges probes in this wave."""
        self._new_peers: set[Peer] = set()
        """The agents that became linked during this wave, and so stay active in the next."""
        self._awaited: set[Peer] = set()
        """The agents that were active when this one entered the wave, until their probes arrive."""
        self._late_peers: set[Peer] = set()
        """The active agents that did not enter the previous wave."""

    @property
    def timeout_at(self) -> float:
        """The root then starts another wave. Any other agent waits longer, and then leaves the region."""
        timeout_s = self._options.wave_timeout_s + 3 * self.plan.duration_s
        return self.entered_at + timeout_s * (1 if self._is_root else 3)

    def set_link(self, peer: Peer, probe: Probe | None) -> None:
        """Record the last probe of `peer`, or with None that it is no longer linked."""
        if probe is None:
            self.links.pop(peer, None)
            self._has_lost_link |= peer in self.active_peers
            self.active_peers.pop(peer, None)
            return
        if peer not in self.links:
            self.active_peers[peer] = None
            self._new_peers.add(peer)
        self.links[peer] = probe

    def get_plan(self, peer: Peer) -> Plan:
        """Return the plan for `peer`. It has `sources`, of several kB, only if it can start a wave there."""
        is_behind = peer in self.active_peers and self.links[peer].plan.wave < self.plan.wave
        return self.plan if is_behind or self.plan.phase >= Phase.ADOPT else replace(self.plan, sources=b"")

    def enter(self, plan: Plan, parent: Peer | None, now: float) -> None:
        self._late_peers = self._find_late_peers()
        kept_peers = {self.parent, parent, *self._new_peers, *self._late_peers}
        self.active_peers = {
            peer: None
            for peer, probe in self.links.items()
            if plan.is_flooding or probe.is_child or probe.plan.wave >= plan.wave or peer in kept_peers
        }
        self.plan, self.parent, self.entered_at = plan, parent, now
        self._has_echoed, self._delays = False, []
        self._awaited, self._new_peers = set(self.active_peers), set()

    def record_probe(self, sender: Peer, probe: Probe, now: float) -> bool:
        """Return whether `sender` may await a probe that this wave would not have sent to it."""
        if probe.plan.wave != self.plan.wave:
            return False
        if sender in self._awaited:
            self._awaited.remove(sender)
            self._delays.append(now - self.entered_at)
        if is_activated := sender in self.links and sender not in self.active_peers:
            self.active_peers[sender] = None
        return is_activated

    def _find_late_peers(self) -> set[Peer]:
        return {peer for peer in self.active_peers if self.links[peer].plan.wave < self.plan.wave}

    def list_silent_peers(self) -> list[Peer]:
        """Return the active agents that have entered neither this wave nor the previous one."""
        return [
            peer
            for peer in self.active_peers
            if peer in self._late_peers and self.links[peer].plan.wave < self.plan.wave - 1
        ]

    def is_echo_due(self, now: float) -> bool:
        # The selection gains from every tick by which the totals of a dense region are fresher.
        is_immediate = self.plan.is_dense and self.plan.phase is Phase.SEARCH and not self._is_root
        if self._has_echoed or not (is_immediate or now >= self.entered_at + self._options.min_wave_s):
            return False
        for peer in self.active_peers:
            probe = self.links[peer]
            if probe.plan.wave != self.plan.wave:
                return False
            if probe.is_child and (peer not in self.echoes or self.echoes[peer].wave != self.plan.wave):
                return False
        return True

    def complete_echo(self, own: Echo) -> Echo:
        """Return the totals of this agent's subtree."""
        self._has_echoed = True
        delays = self._delays
        own = replace(
            own, probe_count=len(delays), delay_s=min(sum(delays) / max(len(delays), 1), MAX_DURATION_S)
        )
        own, self._has_lost_link = replace(own, has_lost_link=self._has_lost_link), False
        children, self.echoes = [each for each in self.echoes.values() if each.wave == own.wave], {}
        return merge_echoes([own, *children])
