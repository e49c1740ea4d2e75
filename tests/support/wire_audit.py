"""Checks every message of a `Cooperative` against P5 and P7, without the search's own accounting.

`scale_documents` puts all channels on a raster of large numbers, and gives each private rule a canary. So a
channel or a rule is recognized in any field, also in one that this module does not know.
"""

import copy
from collections import Counter, defaultdict
from enum import Enum, auto

import msgspec
from msgspec import Struct

from chanmesh.core.agent.link import sealing
from chanmesh.search.engine import SearchEngine
from chanmesh.search.hard_regions.spaces.variable import Variable
from chanmesh.search.sealing import LiteralCipher, derive_cell_alias, hash_cell_name
from chanmesh.testing.simulator.recorder import Recorder, decode_message
from chanmesh.wire.clearance import ClearanceMessage
from chanmesh.wire.control import AgentMessage, LeaderMessage
from chanmesh.wire.fields import decode_coded_token
from chanmesh.wire.peer import PeerMessage
from tests.support.cooperative import LEADER, ScriptedNetwork
from tests.support.lanes import list_lane_channels

FIRST_CHANNEL, SPACING = 1_000_123_457, 1_000_000
CANARY_SLACK = 222_223
"""A private separation is this much shorter than a multiple of `SPACING`, which has the same effect."""
CANARY_ROW_INDEX = 999
"""No list has this channel, and a row of each private table has it."""


class Content(Enum):
    """What the fields of a struct may say about channels. A nested struct has its own class."""

    METADATA = auto()
    """Nothing."""
    CONSTRAINT = auto()
    """A constraint that one end of the link declares or accepts."""
    OWN_VALUES = auto()
    """Values that the sender's cell has held on the link."""
    OWN_CLAIMS = auto()
    """Values that the sender's cell has held on the link, and may still be on."""
    RECEIVER_VALUES = auto()
    """Values that the receiver has sent."""
    LINK_ENDS = auto()
    """Ends of the link, each with values that its owner has held on that link."""
    INTERVALS = auto()
    """Intervals between values that the receiver's cells, or the cells shared with it, have held."""
    LITERALS = auto()
    """Sealed intervals between values that the literal's owner has sent to its author, or codes."""


CONTENTS = {
    name: content
    for content, names in {
        Content.CONSTRAINT: "Allowed Forbidden MaxSeparation Offset Separation",
        Content.OWN_VALUES: "CellAnswer Frame LaneValues SealedEnd SpaceUpdate SpaceValues",
        Content.RECEIVER_VALUES: "Codebook",
        Content.LINK_ENDS: "CopyReply CopyRequest",
        Content.OWN_CLAIMS: "ClaimReport CycleProbe",
        Content.INTERVALS: "BlockClaim",
        Content.LITERALS: "Nogood",
        Content.METADATA: """
            AttemptId Datagram Declaration EndOrigin LinkHandshake
            BatchNotice Contention NonceMessage Ping Refusal TraceReply TraceRequest UsedConstraint
            Backtrack Divergence Eviction LiteralValues PriorityUpdate Subscribe YieldReply YieldRequest
            ClaimedCell CountingReply CountingRequest
            ClaimAck ClaimRequest CycleAnswer CycleWave LinkAnswer LinkQuery RemovedConstraint
            Echo Plan Probe
            FollowedCell SpaceNogoods SpaceSubscription
            Abort AuditResult LinkReport LinkVote Progress ProofReport Rechecked Revision StateSummary Sync
            Vote Closure LogEntry ProofNotice Report ReportAnswer SealedRecord Update
        """,
    }.items()
    for name in names.split()
}


class SealedEnd(Struct):
    """The plaintext of what one end of a link sends to the other through the leader."""

    content: object


def list_wire_types():
    """Return the `msgspec.inspect` description of each struct that a message can hold, by name."""
    found, pending = (
        {},
        list(msgspec.inspect.multi_type_info([PeerMessage, ClearanceMessage, AgentMessage, LeaderMessage])),
    )
    for node in pending:
        if hasattr(node, "fields"):
            if found.setdefault(node.cls.__name__, node).cls is not node.cls:
                raise ValueError(f"two message types are named {node.cls.__name__}")
            pending += [field.type for field in node.fields]
        elif isinstance(node, Struct | tuple):
            pending += msgspec.structs.astuple(node) if isinstance(node, Struct) else node
    return found


def scale_channel(index):
    return FIRST_CHANNEL + SPACING * index


def scale_documents(documents):
    """Return an equivalent problem on the raster, with canaries in its rules."""
    documents = copy.deepcopy(documents)
    for document in documents.values():
        for cell in document["cells"].values():
            cell["channels"] = list(map(scale_channel, cell["channels"]))
        for section in ("rules", "constraints", "accepted"):
            entries = document.setdefault(section, {})
            for name, entry in entries.items():
                entry = entries[name] = dict(entry)
                if "tuples" in entry:
                    canaries = [[CANARY_ROW_INDEX] * len(entry["cells"])] * (section == "rules")
                    entry["tuples"] = [list(map(scale_channel, row)) for row in (*entry["tuples"], *canaries)]
                elif entry.get("distance"):
                    is_canary = section == "rules" and entry["type"] == "separation"
                    entry["distance"] = entry["distance"] * SPACING - CANARY_SLACK * is_canary
    return documents


def _is_channel(number):
    """Also true next to a channel, as at the end of an interval."""
    return 0 <= number - FIRST_CHANNEL + 1 < 1_001 * SPACING and (number - FIRST_CHANNEL + 1) % SPACING <= 2


def _is_distance(number):
    return 0 < number < 100 * SPACING and -number % SPACING in (0, CANARY_SLACK, 2 * CANARY_SLACK)


def _iterate_structs(value):
    """Yield each struct in `value`, with the integers and byte strings that no nested struct holds."""
    pending = [value]
    for struct in pending:
        leaves, fields = [], list(msgspec.structs.astuple(struct))
        for field in fields:
            if isinstance(field, Struct):
                pending.append(field)
            elif isinstance(field, dict | list | tuple):
                fields += field.items() if isinstance(field, dict) else field
            elif isinstance(field, int | bytes):
                leaves.append(field)
        yield struct, leaves


class WireAudit:
    """Observes the latest cooperative that is created before `monkeypatch` is undone."""

    def __init__(self, monkeypatch):
        self.leaks = []
        """(sender, receiver, struct name, number or reason)."""
        self.counts = Counter()
        """By struct name."""
        self.reset()
        for owner, name, observe in (
            (SearchEngine, "step", self._observe_step),
            (SearchEngine, "run_tick", self._observe_step),
            (Variable, "set_values", self._observe_spaces),
            (Recorder, "__init__", self._observe_recorder),
            (ScriptedNetwork, "send", self._observe_send),
            (sealing, "seal_content", self._observe_sealing),
        ):
            monkeypatch.setattr(owner, name, self._wrap_function(getattr(owner, name), observe))

    @staticmethod
    def _wrap_function(function, observe):
        def call_and_observe(*arguments, **keywords):
            result = function(*arguments, **keywords)
            observe(result, *arguments)
            return result

        return call_and_observe

    def reset(self):
        self.shown = defaultdict(set)
        """The values that each neighbour has received, by (owner, cell, receiver)."""
        self._held = defaultdict(lambda: defaultdict(set))
        """By (owner, an operator that the cell was shared with or the owner), and then by cell."""
        self._constraint_numbers = defaultdict(set)
        self._audiences = {}
        self._sealed = {}
        self._literals = set()
        self._space_values = []

    def _observe_recorder(self, _, recorder, *__):
        self.reset()
        self._history = recorder.history

    def _observe_sealing(self, sealed, _, context, content):
        sender = context if isinstance(context, str) else context[-1]
        self._sealed[sealed] = (sender, SealedEnd(content))

    def _get_audiences(self, document):
        """Return the operators that each cell is shared with, and its owner."""
        if id(document) not in self._audiences:
            audiences = {
                name: {document.operator, *cell.shared_with} for name, cell in document.cells.items()
            }
            for constraint in (*document.constraints.values(), *document.accepted.values()):
                peer = constraint.cells[1].partition("/")[0]
                audiences[constraint.cells[0]].add(peer)
                numbers = self._constraint_numbers[frozenset((document.operator, peer))]
                numbers.update(next(_iterate_structs(constraint))[1])
            self._audiences[id(document)] = (document, audiences)
        return self._audiences[id(document)][1]

    def _observe_spaces(self, _, variable, values, *__):
        if (codebook := variable.codebook) is not None:
            pairs = zip(codebook.channels, values, strict=False)
            self._space_values += [(variable.owner, codebook.cell, each) for each, spaces in pairs if spaces]

    def _observe_step(self, output, engine, _):
        """A cell holds its candidate value, and those that a lane or a space has."""
        document = engine._problem.document
        audiences, values = self._get_audiences(document), list((engine.values or {}).items())
        for item in (item for _, items in (output.datagrams if output else ()) for item in items):
            if type(item).__name__ == "LaneValues":
                values += [(item.cell, channel) for channel in set(list_lane_channels(item)) - {None}]
        values += [(cell, each) for owner, cell, each in self._space_values if owner == document.operator]
        self._space_values = []
        for cell, channel in values:
            for operator in audiences.get(cell, ()):
                self._held[document.operator, operator][cell].add(channel)

    def _observe_send(self, _, network, sender, receiver, *arguments):
        message = decode_message(sender, receiver, arguments[-1])
        for driver in (arguments[0].__self__,) if sender != LEADER != receiver else ():
            self._get_audiences(driver.cluster.agents[sender].agent.document)
        self._check_message(sender, receiver, message, getattr(message, "attempt", None))

    def _list_held(self, owner, receiver):
        return set().union(*self._held[owner, receiver].values())

    def _list_visible(self, receiver):
        return set().union(*(self._list_held(*key) for key in list(self._held) if key[1] == receiver))

    def _check_message(self, sender, receiver, message, attempt):
        for struct, leaves in _iterate_structs(message):
            name = type(struct).__name__
            self.counts[name] += 1
            for leaf in leaves if sender == LEADER else ():
                if leaf in self._sealed:
                    self._check_message(self._sealed[leaf][0], receiver, self._sealed[leaf][1], None)
            numbers = {
                each for each in leaves if isinstance(each, int) and (_is_channel(each) or _is_distance(each))
            }
            content = Content.METADATA if LEADER in (sender, receiver) else CONTENTS.get(name)
            if content is Content.CONSTRAINT:
                numbers -= self._constraint_numbers[frozenset((sender, receiver))]
            elif content is Content.OWN_VALUES:
                for cell, channel in self._list_values(sender, struct, attempt):
                    self.shown[sender, cell, receiver].add(channel)
                    if channel not in self._held[sender, receiver][cell]:
                        self.leaks.append((sender, receiver, name, channel))
                numbers -= self._list_held(sender, receiver)
            elif content is Content.OWN_CLAIMS:
                numbers -= self._list_held(sender, receiver)
            elif content is Content.RECEIVER_VALUES:
                numbers -= self._list_held(receiver, sender)
            elif content is Content.LINK_ENDS:
                ends = (
                    (struct.sender_end, sender, receiver),
                    (getattr(struct, "receiver_end", None), receiver, sender),
                )
                numbers -= {
                    channel
                    for end, owner, other in ends
                    for cell, channel in (zip(end[0].cells, end[1], strict=True) if end else ())
                    if channel in self._held[owner, other][cell]
                }
            elif content is Content.INTERVALS and struct.blocks:
                numbers -= _list_explained(
                    sum(struct.blocks, ()), self._list_visible(receiver), is_half_open=True
                )
            elif name == "CountingRequest" and struct.anchors and struct.conjecture.blocks:
                self.counts["translated blocks"] += 1
                bounds = sum(struct.conjecture.blocks, ())
                numbers |= set(bounds) - _list_explained(bounds, self._list_held(sender, receiver), True)
            elif content is Content.LITERALS:
                self._check_literals(struct, attempt)
            elif content is None:  # `test_every_message_type_is_classified` fails too.
                numbers -= {value + end for value in self._list_visible(receiver) for end in (0, 1)}
            self.leaks += [(sender, receiver, name, number) for number in sorted(numbers)]

    def _list_values(self, sender, struct, attempt):
        """Return the (cell, channel) pairs of `struct`. A `SealedEnd` names its cells only if they change."""
        if hasattr(struct, "channels"):
            return [(struct.cell, channel) for channel in struct.channels if channel is not None]
        if hasattr(struct, "cell"):
            cells = {
                derive_cell_alias(key, attempt.tag, sender, cell): cell
                for key in self._history.link_keys[sender]
                for cell in self._held[sender, sender]
            }
            return [(cells[struct.cell.aliases[0]], channel) for channel in struct.values]
        return list((getattr(struct, "values", None) or {}).items())

    def _check_literals(self, nogood, attempt):
        for owner, token in {literal for term in nogood.terms for literal in term} - self._literals:
            self._literals.add((owner, token))
            if decode_coded_token(token) is not None:
                continue
            ciphers = (LiteralCipher(key, attempt.tag, owner) for key in self._history.link_keys[owner])
            digest, bounds = next(filter(None, (cipher.open(token) for cipher in ciphers)))
            held = self._held[owner, nogood.author]  # A token is first sent by its author.
            values = [held[cell] for cell in held if hash_cell_name(cell) == digest]
            self.counts["interval literal"] += bounds[-1] - bounds[0] > 1
            unexplained = set(bounds) - _list_explained(bounds, set().union(*values), is_half_open=False)
            self.leaks += [(nogood.author, owner, "literal", bound) for bound in sorted(unexplained)]


def _list_explained(bounds, values, is_half_open):
    """Return the `bounds` of intervals [start, stop) that start on one of `values`, or end on one."""
    starts, stops = set(bounds[::2]), set(bounds[1::2])
    return (starts & values) | {
        stop for stop in stops if stop - 1 in values or (is_half_open and stop in values)
    }
