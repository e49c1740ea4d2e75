"""Messages that are valid one by one, and too much work or too large together."""

from collections import Counter
from unittest.mock import Mock

from chanmesh.control_protocol import wire
from chanmesh.coordinator import uplink
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.replica.router import Host, Router
from chanmesh.coordinator.replica.signed_revocations import SignedRevocations
from chanmesh.coordinator.replica_state import ReplicaState
from chanmesh.core.options import DEFAULT_LEADER_OPTIONS
from chanmesh.net import pki
from chanmesh.net.connection import ConnectionOptions
from chanmesh.net.revocations import Revocation, encode_statement
from chanmesh.wire.control import LogEntry, Update


def test_full_logs_of_co_hosted_members_are_sent_in_frames_within_the_limit(tmp_path):
    router = Router(ReplicaState(CooperativeDirectory(tmp_path)), pki.Authority.create(), Counter())
    router.open_uplink("replica", lambda event: None)
    connection = Mock(is_closed=False, buffered_bytes=0, max_frame_bytes=ConnectionOptions().max_frame_bytes)
    host = Host(connection, Mock(), sessions=set("abcde"))
    router.routes = dict.fromkeys(host.sessions, host)
    entry = LogEntry(1, link_updates={"hub": bytes(DEFAULT_LEADER_OPTIONS.max_log_bytes)})
    messages = [(name, Update(1, (1, 1), 1, 1, 1, entries=(entry,) * (name != "b"))) for name in "abcde"]
    router.publish(uplink.Publication(messages=messages))
    frames = [call.args[0] for call in host.connection.send.call_args_list]
    assert max(map(len, frames)) <= ConnectionOptions().max_frame_bytes
    delivered = [name for frame in frames for name, _ in wire.replica_frame_decoder.decode(frame).messages]
    assert delivered == list("abcde")


def test_replica_verifies_few_of_a_members_invalid_revocations(tmp_path):
    authority = Mock(wraps=pki.Authority.create())
    revocations = SignedRevocations(ReplicaState(CooperativeDirectory(tmp_path)), authority)
    entries = {f"op{index}": Revocation(3, bytes(64)) for index in range(2_000)}
    entries["op50"] = Revocation(3, authority.sign(encode_statement("op50", 3)))
    assert revocations.verify_new_entries(entries) == {"op50": 3}
    assert authority.is_signature_valid.call_count == 101
