"""Reads the documents that an agent's step writes."""

from msgspec import msgpack

from chanmesh.core.agent.storage.document_rows import Delta, apply_delta
from chanmesh.core.io import AgentOutput, StoreReader, format_number
from chanmesh.model.document import Document


def read_written_document(store: StoreReader, output: AgentOutput, name: str) -> bytes | None:
    """Return the encoded document of the revision row `name`, or None if the same step pruned it."""
    if (data := output.writes.get(f"delta/{name}")) is None:
        return output.writes.get(f"document/{name}")
    delta = msgpack.decode(data, type=Delta)
    key = f"document/{format_number(delta.snapshot_number)}"
    snapshot = output.writes.get(key) or store.get(key)
    assert snapshot is not None, f"delta/{name} refers to the missing row {key}"
    return msgpack.encode(apply_delta(msgpack.decode(snapshot, type=Document), delta))
