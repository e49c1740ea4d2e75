"""Reads the documents that an agent's step writes."""

from collections.abc import Iterable, Mapping

from msgspec import convert, msgpack

from chanmesh.checkers.problem import JsonObject
from chanmesh.core.agent.storage.document_rows import Delta, apply_delta
from chanmesh.core.consent.superseded import Entries, build_entry
from chanmesh.core.io import AgentOutput, StoreReader, format_number
from chanmesh.model.document import Document


def read_superseded_terms(entries: Mapping[str, Entries], submitted: Iterable[JsonObject]) -> JsonObject:
    """Return the terms of the `submitted` documents that `entries` list, by their constraint's name."""
    listed = {entry for each in entries.values() for entry in each}
    superseded: JsonObject = {}
    for document in submitted if listed else ():
        for name, terms in convert(document, Document).constraints.items():
            if build_entry(name, terms) in listed:
                superseded.setdefault(name, []).append(document["constraints"][name])
    return superseded


def read_written_document(store: StoreReader, output: AgentOutput, name: str) -> bytes | None:
    """Return the encoded document of the revision row `name`, or None if the same step pruned it."""
    if (data := output.writes.get(f"delta/{name}")) is None:
        return output.writes.get(f"document/{name}")
    delta = msgpack.decode(data, type=Delta)
    key = f"document/{format_number(delta.snapshot_number)}"
    snapshot = output.writes.get(key) or store.get(key)
    assert snapshot is not None, f"delta/{name} refers to the missing row {key}"
    return msgpack.encode(apply_delta(msgpack.decode(snapshot, type=Document), delta))
