"""The operator's saved documents, from the revision in force to the newest."""

from collections.abc import Callable, Container

from chanmesh.core.agent.link.deferral import remove_peers
from chanmesh.core.agent.storage.document_rows import DocumentRows
from chanmesh.core.agent.storage.transaction import Transaction
from chanmesh.core.io import format_number
from chanmesh.errors import ConflictError
from chanmesh.model.document import Document
from chanmesh.wire.control import Revision

IDEMPOTENCY_KEY_COUNT = 1000


class RevisionLog:
    def __init__(self, operator: str, transaction: Transaction, random_bytes: Callable[[int], bytes]) -> None:
        self._transaction = transaction
        self._random_bytes = random_bytes
        self._empty = Document(operator, {})
        self._identifiers = {int(key): row for key, row in transaction.load_all("revision/", bytes)}
        self._rows = DocumentRows(transaction)
        self._documents = self._rows.load_documents()
        self.loaded_numbers = tuple(self._documents)
        self._reduced: dict[Revision, Document] = {}
        self._requests = {
            name: (fingerprint, int(key))
            for key, (name, fingerprint) in transaction.load_all("idempotency/", tuple[str, bytes])
        }
        number = max(self._identifiers, default=0)
        self.saved = Revision(number, self._identifiers.get(number, b""))

    @property
    def saved_document(self) -> Document:
        return self._documents.get(self.saved.number, self._empty)

    def contains(self, revision: Revision) -> bool:
        """Whether this store saved `revision`. Its document may have been pruned since."""
        return revision.number == 0 or self._identifiers.get(revision.number) == revision.identifier

    def find_document(self, revision: Revision) -> Document | None:
        if revision.number == 0:
            return self._empty
        document = self._documents.get(revision.number) if self.contains(revision) else None
        if document is None or not revision.deferred:
            return document
        if revision not in self._reduced:
            self._reduced[revision] = remove_peers(document, revision.deferred)
        return self._reduced[revision]

    def save(self, document: Document, number: int, idempotency: tuple[str, bytes] | None) -> None:
        self.saved = Revision(number, self._random_bytes(8))
        self._identifiers[number] = self.saved.identifier
        self._rows.write_document(number, document, self._documents)
        self._documents[number] = document
        self._transaction.put(f"revision/{format_number(number)}", self.saved.identifier)
        if idempotency is not None:
            self._requests[idempotency[0]] = (idempotency[1], number)
            self._transaction.put(f"idempotency/{format_number(number)}", idempotency)
            if len(self._requests) > IDEMPOTENCY_KEY_COUNT:
                _, oldest = self._requests.pop(next(iter(self._requests)))
                self._transaction.delete(f"idempotency/{format_number(oldest)}")
        self._transaction.require_sync(delays_report=True)

    def find_idempotent_revision(self, key: str, fingerprint: bytes) -> int | None:
        if key not in self._requests:
            return None
        saved_fingerprint, number = self._requests[key]
        if saved_fingerprint != fingerprint:
            raise ConflictError(
                f"Idempotency-Key {key!r} was used for a different request, revision {number}"
            )
        return number

    def rewrite_documents(self, convert: Callable[[Document], Document]) -> None:
        converted = {number: convert(document) for number, document in self._documents.items()}
        if converted != self._documents:
            self._documents = converted
            self._rows.retain_documents({})
            for number, document in converted.items():
                self._rows.write_snapshot(number, document)

    @property
    def has_older_documents(self) -> bool:
        return len(self._documents) > 1

    def prune(self, in_force: int, retained: Container[int]) -> None:
        """Delete the documents other than the saved one, revision `in_force` and those in `retained`."""
        for number in list(self._documents):
            if number not in (in_force, self.saved.number) and number not in retained:
                del self._documents[number]
        self._rows.retain_documents(self._documents)
        self._reduced = {key: row for key, row in self._reduced.items() if key.number in self._documents}
        for number in [each for each in self._identifiers if each < in_force and each not in self._documents]:
            del self._identifiers[number]
            self._transaction.delete(f"revision/{format_number(number)}")
