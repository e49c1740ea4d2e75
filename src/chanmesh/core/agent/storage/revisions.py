"""The operator's saved documents, from the revision in force to the newest."""

from collections.abc import Iterable

from chanmesh.core.agent.link.deferral import remove_peers
from chanmesh.core.agent.storage.document_rows import DocumentRows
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
        self._reduced: dict[Revision, Document] = {}
        self._requests = Table(transaction, "idempotency/", int, tuple[str, bytes])
        """The key and fingerprint of the request that saved each revision."""
        number = max(self._identifiers, default=0)
        self.saved = Revision(number, self._identifiers.get(number, b""))

    @property
    def saved_document(self) -> Document:
        return self.rows.documents.get(self.saved.number, self._empty)

    def contains(self, revision: Revision) -> bool:
        """Whether this store saved `revision`. Its document may have been pruned since."""
        return revision.number == 0 or self._identifiers.get(revision.number) == revision.identifier

    def list_stored(self) -> list[Revision]:
        """Return the revisions whose documents are not pruned. A delta's snapshot outlasts its identifier."""
        numbers = sorted(self.rows.documents.keys() & self._identifiers.keys())
        return [Revision(number, self._identifiers[number]) for number in numbers]

    def find_document(self, revision: Revision) -> Document | None:
        if revision.number == 0:
            return self._empty
        document = self.rows.documents.get(revision.number) if self.contains(revision) else None
        if document is None or not revision.deferred:
            return document
        if revision not in self._reduced:
            self._reduced[revision] = remove_peers(document, revision.deferred)
        return self._reduced[revision]

    def save(self, document: Document, revision: Revision, idempotency: tuple[str, bytes] | None) -> None:
        """The number of `revision` must be above that of the saved one."""
        self.saved, number = revision, revision.number
        self._identifiers.put(number, revision.identifier)
        self.rows.add_document(number, document)
        if idempotency is not None:
            self._requests.put(number, idempotency)
            if len(self._requests) > IDEMPOTENCY_KEY_COUNT:
                self._requests.remove(next(iter(self._requests)))
        self._transaction.require_sync(delays_report=True)

    def rewrite_document(self, number: int, document: Document) -> None:
        """Replace the content of revision `number`. Only the conversion of an old format may do that."""
        documents = self.rows.documents | {number: document}
        self.rows.retain_documents(set())
        for each in sorted(documents):
            self.rows.add_document(each, documents[each])
        self._reduced = {}

    def find_idempotent_revision(self, key: str, fingerprint: bytes) -> int | None:
        number = next((number for number, (name, _) in self._requests.items() if name == key), None)
        if number is None or self._requests[number][1] == fingerprint:
            return number
        raise ConflictError(f"Idempotency-Key {key!r} was used for a different request, revision {number}")

    def prune(self, in_force: int, retained: Iterable[int]) -> None:
        """Delete the documents other than the saved one, revision `in_force` and those in `retained`."""
        self.rows.retain_documents({in_force, self.saved.number, *retained})
        documents = self.rows.documents
        self._reduced = {key: row for key, row in self._reduced.items() if key.number in documents}
        first = in_force - KEPT_IDENTIFIER_COUNT
        pruned = [number for number in self._identifiers if number < first and number not in documents]
        self._identifiers.remove(*pruned)
