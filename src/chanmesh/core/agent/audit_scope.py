"""One operator's share of the problem against which an audit checks its derivation steps."""

from collections.abc import Callable, Iterable
from typing import Protocol

from chanmesh.core.agent.attempt_rows import AttemptRows
from chanmesh.core.agent.committed import CommittedState
from chanmesh.core.agent.exchange import Exchange, Standing
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.protocol.control import Revision
from chanmesh.protocol.declaration import Declaration


class AuditScope(Protocol):
    @property
    def sharing(self) -> DeclarationIndex | None:
        """The operator's revision in the attempt, or None if the store lacks it."""

    def list_peers(self) -> Iterable[str]:
        """Return at least the operators that have a declaration."""

    def get_declaration(self, peer: str) -> Declaration | None:
        """Return the other end of the link to `peer`. Its constraints count only once it `is_current`."""

    def is_current(self, peer: str) -> bool:
        """A false result starts the exchange that makes it true."""

    def save_links(self) -> bool:
        """Store the declarations that a later audit needs. Return whether that needed a durable write."""


def collect_declarations(scope: AuditScope) -> dict[str, Declaration]:
    return {peer: found for peer in scope.list_peers() if (found := scope.get_declaration(peer)) is not None}


def _get_committed_declaration(committed: CommittedState, peer: str) -> Declaration | None:
    link = committed.links.get(peer)
    return None if link is None else link.peer.declaration


class DecidedScope:
    """The attempt that decided the latest epoch as unsatisfiable.

    No epoch was solved since, so the committed links are still those from which the attempt started.
    """

    def __init__(self, committed: CommittedState, covered: Revision, rows: AttemptRows, number: int) -> None:
        self.covered = covered
        self._committed = committed
        self._received = rows.load_declarations(number) if number in rows.numbers else {}

    @property
    def sharing(self) -> DeclarationIndex | None:
        committed = self._committed
        return committed.get_sharing(self.covered) if committed.has_document(self.covered) else None

    def list_peers(self) -> Iterable[str]:
        return self._committed.links | self._received

    def get_declaration(self, peer: str) -> Declaration | None:
        return self._received.get(peer) or _get_committed_declaration(self._committed, peer)

    def is_current(self, peer: str) -> bool:
        return True

    def save_links(self) -> bool:
        return False


class OpenScope:
    """The open attempt, which the leader has confirmed to this agent."""

    def __init__(
        self,
        exchange: Exchange,
        committed: CommittedState,
        rows: AttemptRows,
        is_current: Callable[[str], bool],
    ) -> None:
        self.sharing = exchange.sharing
        self._exchange = exchange
        self._committed = committed
        self._rows = rows
        self._is_current = is_current

    def list_peers(self) -> Iterable[str]:
        return self._committed.links | self._exchange.sessions

    def get_declaration(self, peer: str) -> Declaration | None:
        """A peer that counts as offline or removed cannot confirm its end, so no step may use its link."""
        if self._exchange.get_standing(peer) is not Standing.ACTIVE:
            return None
        session = self._exchange.sessions.get(peer)
        return _get_committed_declaration(self._committed, peer) if session is None else session.declaration

    def is_current(self, peer: str) -> bool:
        return self._is_current(peer)

    def save_links(self) -> bool:
        exchange = self._exchange
        declarations, exchange.unsaved_declarations = exchange.unsaved_declarations, {}
        if declarations:
            self._rows.write_declarations(exchange.attempt, declarations)
        return bool(declarations)
