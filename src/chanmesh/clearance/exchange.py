"""Requests and reports of claims: when each is sent, and when it is sent again.

An agent reports when it is asked, and when a cell releases a channel. It asks only once it has a client, and
then only for the cells that it has no report of, or that it waits for. So a cooperative without clients sends
nothing, and a link costs nothing while its cells stay on their channels.
"""

from collections.abc import Callable
from dataclasses import dataclass

from chanmesh.backoff import Backoff
from chanmesh.clearance.neighbour_claims import NeighbourClaims
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.removed_constraints import RemovedConstraints
from chanmesh.clearance.retries import RetryQueue
from chanmesh.clearance.rows import UNACKNOWLEDGED_PREFIX
from chanmesh.core.agent.committed_view import CommittedView
from chanmesh.core.transaction import Table, Transaction
from chanmesh.wire.clearance import ClaimAck, ClaimReport, ClaimRequest, ClearanceMessage

RETRY_BACKOFF = Backoff(1.0, 60.0)


@dataclass(eq=False)
class ClaimExchange:
    _transaction: Transaction
    _view: CommittedView
    _cells: OwnCells
    _neighbours: NeighbourClaims
    _send: Callable[[str, ClearanceMessage], None]

    def __post_init__(self) -> None:
        self.unanswered: set[str] = set()
        """The peers that have not answered their first request, which is at most a second old."""
        self.disclosure_writes: dict[str, bytes] = {}
        """The writes of disclosure counts, until the step's output takes them."""
        self.removed_constraints = RemovedConstraints(self._transaction, self._cells)
        self._requests = RetryQueue(RETRY_BACKOFF)
        self._repetitions = RetryQueue(RETRY_BACKOFF)
        self._unacknowledged = Table(self._transaction, UNACKNOWLEDGED_PREFIX, str, int)
        """Peer to the version that it must acknowledge."""
        for peer in self._unacknowledged:
            self._repetitions.start_timer(peer, 0.0)

    def get_wake_time(self) -> float:
        return min(self._requests.get_next_time(), self._repetitions.get_next_time())

    def set_report_needed(self, peer: str, is_needed: bool, is_new_need: bool, now: float) -> None:
        if not is_needed:
            self._requests.cancel_timer(peer)
            self.unanswered.discard(peer)
        elif is_new_need or peer not in self._requests:
            self._requests.start_timer(peer, now)
            self.unanswered.add(peer)

    def on_peer_reconnected(self, peer: str, now: float) -> None:
        """Messages in either direction may have been lost."""
        if peer in self._unacknowledged:
            self._repetitions.start_timer(peer, now)
        if peer in self._requests:
            self._requests.start_timer(peer, now)
        elif (link := self._view.get_link(peer)) and self._neighbours.has_old_claims(peer, link):
            self._send(peer, ClaimRequest(self._neighbours.get_change_epoch(peer)))

    def receive_request(self, sender: str) -> None:
        """The requested epoch must be applied."""
        self._cells.report_peers.setdefault(sender, False)

    def receive_report(self, sender: str, report: ClaimReport) -> None:
        self.unanswered.discard(sender)
        if (link := self._view.get_link(sender)) is not None:
            self._neighbours.apply_report(sender, link, report)
        if report.needs_ack:
            self._transaction.require_sync()
            self._send(sender, ClaimAck(report.version))

    def receive_ack(self, sender: str, ack: ClaimAck) -> None:
        if ack.version >= self._unacknowledged.get(sender, 0):
            self._end_repetition(sender)

    def _end_repetition(self, peer: str) -> None:
        self._unacknowledged.remove(peer)
        self._repetitions.cancel_timer(peer)

    def record_owed_reports(self, now: float) -> None:
        """Call it in every step, so that these rows are in the transaction of the confirmation."""
        owed = self._cells.report_peers
        for peer in [peer for peer, needs_ack in owed.items() if needs_ack]:
            del owed[peer]
            self._unacknowledged.put(peer, self._cells.get_report_version(peer))
            self._repetitions.start_timer(peer, now)

    def send_messages(self, now: float) -> None:
        """The view must be current."""
        for peer in self._requests.take_due_names(now):
            if self._requests.get_try_count(peer) > 1:
                self.unanswered.discard(peer)
            self._send(peer, ClaimRequest(self._neighbours.get_change_epoch(peer)))
        cells = self._cells
        peers, cells.report_peers = (
            {**cells.report_peers, **dict.fromkeys(self._repetitions.take_due_names(now))},
            {},
        )
        removed: dict[str, list[str]] = {}
        for cell, row in cells.rows.items() if peers else ():
            for peer in filter(peers.__contains__, row.peers):
                removed.setdefault(peer, []).append(cell)
        for peer in peers:
            if (link := self._view.get_link(peer)) is None:
                self._end_repetition(peer)
            elif link.is_verified:
                self._send_report(peer, link.own_cells, removed.get(peer, []))

    def _send_report(self, peer: str, shared: tuple[str, ...], removed: list[str]) -> None:
        cells = self._cells
        claims: dict[str, tuple[int, ...] | None] = {}
        for cell in dict.fromkeys((*shared, *removed)):
            channels = cells.get_reported_channels(cell)
            if cell in removed and cell not in shared and cells.rows[cell].removed_claims:
                channels = set(cells.rows[cell].removed_claims)  # The cell that has its name is not shared.
            claims[cell] = None if channels is None else tuple(sorted(channels))
            for channel in claims[cell] or ():
                if channel != cells.get_target(cell):  # The link has the target.
                    self.disclosure_writes |= self._view.record_disclosure(peer, cell, channel)
        epoch, version = self._view.applied_epoch, cells.get_report_version(peer)
        is_complete, needs_ack = None not in claims.values(), peer in self._unacknowledged
        link = self._view.get_link(peer)
        constraints = self.removed_constraints.list_constraints(peer, link) if link else ()
        self._send(peer, ClaimReport(epoch, version, claims, is_complete, needs_ack, constraints))
