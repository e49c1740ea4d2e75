"""Answers a neighbour's counting request.

If a constraint forces a cell onto the channel of another operator's cell, the request is relayed there and
the answers are merged. The requester sees one cell, so it learns no channel of the other operator.
"""

from collections.abc import Mapping

from chanmesh.search.counting.aliases import AliasGraph
from chanmesh.search.counting.claims import (
    Statement,
    decode_claim,
    encode_claim,
    evaluate_conjecture,
    list_peers,
)
from chanmesh.search.counting.footprints import compute_units
from chanmesh.search.counting.messages import CountingReply, CountingRequest, Stage
from chanmesh.search.counting.requests import RequestScheduler, Task
from chanmesh.search.problem import Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.wire_types import NOGOOD_ID_BYTES, Nogood


def answer_request(
    scope: AttemptScope,
    graph: AliasGraph,
    scheduler: RequestScheduler,
    sender: Peer,
    request: CountingRequest,
) -> Task[None]:
    """Send `sender` the part of the conjecture in `request` that holds."""
    visible = graph.index_shared_vertices(sender)
    conjectures = {
        alias: each for alias, each in decode_claim(request.conjecture).items() if alias in visible
    }
    links = {alias: graph.get_links(visible[alias]) for alias in conjectures}
    statements = {
        alias: statement
        for alias, each in conjectures.items()
        if (statement := evaluate_conjecture(each, request.stage, visible[alias], links[alias], visible))
    }
    peers = {peer: None for alias, each in statements.items() for peer in list_peers(each, links[alias])}
    peers[sender] = None
    copies: dict[Peer, dict[bytes, bytes]] = {}
    for alias in statements if request.relay_count else ():
        for copy, (arc, edge) in links[alias].neighbours.items():
            if edge.is_equality and arc.peer is not sender:
                copies.setdefault(arc.peer, {})[copy] = alias
    relayed = {
        peer: encode_claim(_address_copy(conjectures[alias], copy) for copy, alias in aliases.items())
        for peer, aliases in copies.items()
    }
    premises = yield from scheduler.ask_peers(
        relayed, request.stage, request.relay_count - 1, request.timeout_s / 2
    )
    for peer, premise in premises.items():
        _merge_copies(statements, decode_claim(premise.claim), copies[peer])
        peers[peer] = None
    if any(graph.get_links(visible[alias]) is not each for alias, each in links.items()):
        statements = {}
    for alias, statement in statements.items():
        added = set(statement.channels or ()).difference(conjectures[alias].channels or ())
        if request.stage is Stage.SLOTS:
            added.update(each for each in visible[alias].channels if compute_units(statement.footprint, each))
        if added:
            scope.disclosure.record_channels(sender, links[alias].aliases[alias].cell, added)
    claim = encode_claim(statements.values())
    if request.stage is Stage.CHANNELS and statements:
        nogood = scope.log_nogood((), list(premises.values()), peers, (), claim=claim)
    else:
        nogood = Nogood(bytes(NOGOOD_ID_BYTES), scope.operator, (), claim=claim)
    scope.outbox.send_item(sender, ("counting-reply", request.id), CountingReply(request.id, nogood))


def _address_copy(conjecture: Statement, copy: bytes) -> Statement:
    """Return `conjecture` for the equal cell with the alias `copy`, without any channels."""
    return Statement((copy, *conjecture.aliases[1:]), conjecture.footprint, conjecture.exclusions)


def _merge_copies(
    statements: dict[bytes, Statement], answers: Mapping[bytes, Statement], copies: Mapping[bytes, bytes]
) -> None:
    """Add the `answers` about the keys of `copies` to the `statements` about their values."""
    for copy, alias in copies.items():
        own, answer = statements[alias], answers.get(copy)
        if answer is not None and answer.footprint == own.footprint:
            aliases = (alias, *sorted({*own.aliases, *answer.aliases} - {alias}))
            exclusions = {**own.exclusions, **answer.exclusions}
            statements[alias] = own._replace(
                aliases=aliases, exclusions={each: exclusions[each] for each in sorted(exclusions)}
            )
