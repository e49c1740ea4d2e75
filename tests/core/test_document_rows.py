import random

import msgspec
import pytest

from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.io import AgentOutput
from chanmesh.core.transaction import MemoryRows, Transaction
from chanmesh.errors import InputError
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.parsing import apply_patch, parse_document
from chanmesh.model.patched_section import estimate_json_bytes
from chanmesh.wire.control import Revision


class MemoryStore(MemoryRows):
    def commit_writes(self, transaction):
        """Return the number of bytes written."""
        transaction.move_to(output := AgentOutput())
        self.update(output.writes)
        for key in [key for key, data in self.items() if data is None]:
            del self[key]
        return sum(len(data or b"") for data in output.writes.values())


def create_constraint(cell, distance=1):
    return {"type": "separation", "cells": [cell, "peer/x"], "distance": distance}


def create_document(constraint_count):
    constraints = {f"k{index}": create_constraint("c") for index in range(constraint_count)}
    return parse_document({"operator": "own", "cells": {"c": {"channels": [1]}}, "constraints": constraints})


def generate_revisions(generator, constraint_count, revision_count):
    """Yield documents that each patch, or reorder, one of the last few."""
    recent = [create_document(constraint_count)]
    for _ in range(revision_count):
        base = recent[-1] if generator.random() < 0.9 else generator.choice(recent)
        names = [f"k{generator.randrange(2 * constraint_count)}" for _ in range(3)]
        patch = {
            name: generator.choice([None, create_constraint("c", generator.randint(1, 2))]) for name in names
        }
        document = apply_patch(base, {"constraints": patch})
        if generator.random() < 0.02:
            document = msgspec.structs.replace(base, constraints=dict(reversed(base.constraints.items())))
        recent = [*recent[-20:], document]
        yield document


@pytest.mark.parametrize("constraint_count", [3, 32, 200])
def test_patched_documents_have_exact_differences_and_sizes(constraint_count):
    generator = random.Random(constraint_count)
    documents = list(generate_revisions(generator, constraint_count, 500))
    for index, document in enumerate(documents):
        old, new = documents[(index + generator.randint(-30, 30)) % 500].constraints, document.constraints
        assert find_changed_names(old, new).keys() == {name for name, _ in old.items() ^ new.items()}
        assert 0 <= estimate_json_bytes(document) - len(msgspec.json.encode(document)) < 100


@pytest.mark.parametrize("constraint_count", [3, 200])
def test_retained_revisions_reload_with_their_entries_in_order(constraint_count):
    generator, store = random.Random(constraint_count), MemoryStore()
    transaction = Transaction(store)
    log, retained = RevisionLog("own", transaction), {}
    for number, document in enumerate(generate_revisions(generator, constraint_count, 500), 1):
        log.save(document, Revision(number, number.to_bytes(8)), None)
        retained = {key: row for key, row in retained.items() if generator.random() < 0.7}
        retained[log.saved] = msgspec.json.encode(document)
        numbers = {revision.number for revision in retained}
        log.prune(min(numbers), numbers)
        store.commit_writes(transaction)
        reloaded = RevisionLog("own", transaction)
        assert {key: msgspec.json.encode(reloaded.find_document(key)) for key in retained} == retained
        assert len(store.scan("d")) <= 2 * len(retained)
        log = reloaded if generator.random() < 0.1 else log


def test_small_patches_of_a_large_document_write_little():
    store, document = MemoryStore(), create_document(5000)
    log = RevisionLog("own", transaction := Transaction(store))
    byte_count = 0
    for number in range(1, 201):
        document = apply_patch(document, {"constraints": {f"new{number}": create_constraint("c")}})
        log.save(document, Revision(number, number.to_bytes(8)), None)
        log.prune(number, ())
        byte_count += store.commit_writes(transaction)
    assert byte_count < 10 * len(msgspec.msgpack.encode(document))


def test_cell_of_a_patched_section_is_removable_only_with_its_last_constraint():
    constraints = {name: create_constraint("d") for name in ("first", "second")}
    document = apply_patch(
        create_document(100), {"cells": {"d": {"channels": [1]}}, "constraints": constraints}
    )
    with pytest.raises(InputError, match=r"while constraints\.second names it"):
        apply_patch(document, {"cells": {"d": None}, "constraints": {"first": None}})
    patch = {"cells": {"d": None}, "constraints": {"first": None, "second": create_constraint("c")}}
    assert list(apply_patch(document, patch).cells) == ["c"]
