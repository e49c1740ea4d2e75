"""The sealed rows of the members' shared records. The leader cannot read them, and returns them unchanged.

The rows count only while their member is in force. Those of a batch's joiner are therefore written when its
vote arrives, so that the batch's commit does not have to carry them.
"""

from collections.abc import Callable

from msgspec.msgpack import Decoder, encode

from chanmesh.core.leader.transaction import RegistryTransaction
from chanmesh.wire.control import MAX_RECORD_BYTES, SealedRecord

HEAD_PREFIX = "head/"
PAGE_PREFIX = "page/"
_decode_head = Decoder(tuple[bytes, int]).decode
"""A head is stored with its record's `page_count`."""
_decode_page = Decoder(bytes).decode
_decode_page_view = Decoder(memoryview).decode


class SharedRecordTable:
    """A page is a row of its own, so that a hub's change writes only the pages that it alters."""

    def __init__(
        self, transaction: RegistryTransaction, rows: dict[str, bytes], is_in_force: Callable[[str], bool]
    ) -> None:
        """`rows` are those under both prefixes. They stay encoded, and the registry's copy shares them."""
        self._transaction, self._rows, self._is_in_force = transaction, rows, is_in_force
        self._staged: dict[str, bytes] = {}
        """For each member that is not in force: the stamp of the vote whose record this term has written."""

    def __contains__(self, operator: str) -> bool:
        return HEAD_PREFIX + operator in self._rows

    def find_record(self, operator: str) -> SealedRecord | None:
        """Return all rows of `operator`. A page that the registry lacks is empty."""
        if (row := self._rows.get(HEAD_PREFIX + operator)) is None or not self._is_in_force(operator):
            return None
        head, page_count = _decode_head(row)
        rows = (self._rows.get(f"{PAGE_PREFIX}{operator}/{index}") for index in range(page_count))
        pages = {index: _decode_page(row) if row else b"" for index, row in enumerate(rows)}
        return SealedRecord(head, page_count, pages)

    def stage_record(self, operator: str, stamp: bytes, record: SealedRecord) -> None:
        """Write the record of a vote of `operator`, which must not be in force."""
        if self._staged.get(operator) != stamp:
            self.update_record(operator, record, keeps_pages=False)
            self._staged[operator] = stamp

    def set_first_record(self, operator: str, stamp: bytes, record: SealedRecord | None) -> None:
        """`operator` comes into force, so any rows that it has are those of a staged vote."""
        if record is None:
            self.remove_record(operator)
        elif self._staged.pop(operator, None) != stamp:
            self.update_record(operator, record, keeps_pages=False)

    def update_record(self, operator: str, record: SealedRecord, keeps_pages: bool = True) -> None:
        """Write the head and the pages of `record`. The other pages below its `page_count` may be kept."""
        prefix, free_bytes = f"{PAGE_PREFIX}{operator}/", MAX_RECORD_BYTES
        for index in range(self._get_page_count(operator)):
            if (row := self._rows.get(key := f"{prefix}{index}")) is None:
                continue
            if keeps_pages and index < record.page_count and index not in record.pages:
                free_bytes -= len(_decode_page_view(row))
            else:
                self._delete_row(key)
        self._put_row(HEAD_PREFIX + operator, (record.head, record.page_count))
        for index, page in record.pages.items():
            if index < record.page_count and 0 < len(page) <= free_bytes:
                free_bytes -= len(page)
                self._put_row(f"{prefix}{index}", page)

    def remove_record(self, operator: str) -> None:
        self._staged.pop(operator, None)
        if operator in self:
            self.update_record(operator, SealedRecord(b""))
            self._delete_row(HEAD_PREFIX + operator)

    def _get_page_count(self, operator: str) -> int:
        return _decode_head(row)[1] if (row := self._rows.get(HEAD_PREFIX + operator)) else 0

    def _put_row(self, key: str, value: object) -> None:
        self._rows[key] = row = bytes(memoryview(encode(value)))  # The encoder allocates half as much again.
        self._transaction.put_encoded(key, row)

    def _delete_row(self, key: str) -> None:
        del self._rows[key]
        self._transaction.delete(key)
