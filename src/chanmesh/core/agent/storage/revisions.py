"""The operator's saved documents, from the revision in force to the newest."""

from collections.abc import Iterable

from chanmesh.core.agent.link.deferral import remove_peers
from chanmesh.core.agent.storage.document_rows import DocumentRows
from chanmesh.core.agent.storage.variants import VARIANT_PREFIX, Variant
from chanmesh.core.recovery.stamps import get_operator_stamp
from chanmesh.core.transaction import Table, Transaction
from chanmesh.errors import ConflictError
from chanmesh.model.document import Document
from chanmesh.wire.control import Revision

IDENTIFIER_PREFIX = "revision/"
IDEMPOTENCY_KEY_COUNT = 1000
KEPT_IDENTIFIER_COUNT = 100
"""The stamps of this many revisions before the one in force are kept, to compare two copies of a store."""


class RevisionLog:
    def __init__(self, operator: str, transaction: Transaction) -> None:
        self._transaction = transaction
        self._empty = Document(operator, {})
        self._identifiers = Table(transaction, IDENTIFIER_PREFIX, int, bytes)
        self.rows = DocumentRows(transaction)
        self.loaded_numbers = tuple(self.rows.documents)
        self.variants = Table(transaction, VARIANT_PREFIX, int, Variant)
        """The stored variants, keyed by `Revision.variant`."""
        self._reduced: dict[Revision, Document] = {}
        self._requests = Table(transaction, "idempotency/", int, tuple[str, bytes])
        """The key and fingerprint of the request that saved each revision."""
        self._numbers_by_key = {key: number for number, (key, _) in reversed(self._requests.items())}
        number = max(self._identifiers, default=0)
        self.saved = Revision(number, self._identifiers.get(number, b""))

    @property
    def saved_document(self) -> Document:
        return self.rows.documents.get(self.saved.number, self._empty)

    def contains(self, revision: Revision) -> bool:
        """Whether this store saved `revision`. Its document may have been pruned since."""
        return revision.number == 0 or self._identifiers.get(revision.number) == revision.identifier

    def descends_from(self, revision: Revision) -> bool:
        """Whether this store has the operator's last save up to `revision`, or has pruned that number."""
        is_pruned = revision.number < self.saved.number and revision.number not in self._identifiers
        stamps = map(get_operator_stamp, self._identifiers.values())
        return revision.number == 0 or is_pruned or get_operator_stamp(revision.identifier) in stamps

    def list_stored(self) -> list[Revision]:
        """Return the revisions whose documents are not pruned. A delta's snapshot outlasts its identifier."""
        numbers = sorted(self.rows.documents.keys() & self._identifiers.keys())
        return [Revision(number, self._identifiers[number]) for number in numbers]

    def find_document(self, revision: Revision) -> Document | None:
        if revision.number == 0:
            return self._empty
        document = self.rows.documents.get(revision.number) if self.contains(revision) else None
        if document is None or not (revision.deferred or revision.variant):
            return document
        if (variant := self.find_variant(revision)) is None and revision.variant:
            return None
        if revision not in self._reduced:
            document = variant.build_document(document) if variant else document
            self._reduced[revision] = (
                remove_peers(document, revision.deferred) if revision.deferred else document
            )
        return self._reduced[revision]

    def find_variant(self, revision: Revision) -> Variant | None:
        """Return None if `revision` is no variant, or if this store lacks it."""
        variant = self.variants.get(revision.variant)
        return variant if variant is not None and variant.number == revision.number else None

    def save(self, document: Document, revision: Revision, idempotency: tuple[str, bytes] | None) -> None:
        """The number of `revision` must be above that of the saved one."""
        self.saved, number = revision, revision.number
        self._identifiers.put(number, revision.identifier)
        self.rows.add_document(number, document)
        if idempotency is not None:
            self._requests.put(number, idempotency)
            self._numbers_by_key.setdefault(idempotency[0], number)
            if len(self._requests) > IDEMPOTENCY_KEY_COUNT:
                oldest, (key, _) = next(iter(self._requests.items()))
                self._numbers_by_key.pop(key, None)
                self._requests.remove(oldest)
        self._transaction.require_sync(delays_report=True)

    def rewrite_document(self, number: int, document: Document) -> None:
        """Replace the content of revision `number`. Only the conversion of an old format may do that."""
        documents = self.rows.documents | {number: document}
        self.rows.retain_documents(set())
        for each in sorted(documents):
            self.rows.add_document(each, documents[each])
        self._reduced = {}

    def find_idempotent_revision(self, key: str, fingerprint: bytes) -> int | None:
        number = self._numbers_by_key.get(key)
        if number is None or self._requests[number][1] == fingerprint:
            return number
        raise ConflictError(f"Idempotency-Key {key!r} was used for a different request, revision {number}")

    def prune(self, in_force: int, retained: Iterable[int]) -> None:
        """Delete the documents other than the saved one, revision `in_force` and those in `retained`."""
        self.rows.retain_documents({in_force, self.saved.number, *retained})
        documents = self.rows.documents
        self.variants.remove(*[key for key, row in self.variants.items() if row.number not in documents])
        self._reduced = {key: row for key, row in self._reduced.items() if self.find_document(key)}
        first = in_force - KEPT_IDENTIFIER_COUNT
        pruned = [number for number in self._identifiers if number < first and number not in documents]
        self._identifiers.remove(*pruned)
