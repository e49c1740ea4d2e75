"""The sealed rows of the members' shared records. The leader cannot read them, and returns them unchanged."""

from collections import defaultdict

from chanmesh.core.transaction import Table, Transaction
from chanmesh.wire.control import MAX_RECORD_BYTES, SealedRecord

HEAD_PREFIX = "head/"
PAGE_PREFIX = "page/"


class SharedRecordTable:
    """A page is a row of its own, so that a hub's change writes only the pages that it alters."""

    def __init__(self, transaction: Transaction) -> None:
        self._transaction = transaction
        self._heads = Table(transaction, HEAD_PREFIX, str, tuple[bytes, int])
        """Each head with its record's `page_count`."""
        self._pages: defaultdict[str, dict[int, bytes]] = defaultdict(dict)
        for key, page in transaction.load_all(PAGE_PREFIX, bytes):
            operator, _, index = key.rpartition("/")
            self._pages[operator][int(index)] = page

    def __contains__(self, operator: str) -> bool:
        return operator in self._heads

    def find_record(self, operator: str) -> SealedRecord | None:
        """Return all rows of `operator`. A page that the registry lacks is empty."""
        if operator not in self._heads:
            return None
        (head, page_count), pages = self._heads[operator], self._pages[operator]
        return SealedRecord(head, page_count, {index: pages.get(index, b"") for index in range(page_count)})

    def update_record(self, operator: str, record: SealedRecord) -> None:
        """Write the head and the pages of `record`, and keep the other pages below its `page_count`."""
        self._heads.put(operator, (record.head, record.page_count))
        pages = self._pages[operator]
        for index in [each for each in pages if each >= record.page_count or each in record.pages]:
            self._delete_page(operator, index)
        free_bytes = MAX_RECORD_BYTES - sum(map(len, pages.values()))
        for index, page in record.pages.items():
            if index < record.page_count and 0 < len(page) <= free_bytes:
                pages[index], free_bytes = page, free_bytes - len(page)
                self._transaction.put(f"{PAGE_PREFIX}{operator}/{index}", page)

    def remove_record(self, operator: str) -> None:
        self._heads.remove(operator)
        for index in list(self._pages[operator]):
            self._delete_page(operator, index)
        del self._pages[operator]

    def _delete_page(self, operator: str, index: int) -> None:
        del self._pages[operator][index]
        self._transaction.delete(f"{PAGE_PREFIX}{operator}/{index}")
