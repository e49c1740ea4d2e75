"""The leader's transaction. The largest tables encode their own rows, and keep them encoded."""

from msgspec.msgpack import encode

from chanmesh.core.transaction import Transaction


class RegistryTransaction(Transaction):
    """No row has the type `bytes`, so that stands for an encoded one."""

    def put_encoded(self, key: str, data: bytes) -> None:
        self._writes[key] = data

    def take_writes(self) -> dict[str, bytes | None]:
        writes, self._writes = self._writes, {}
        return {key: row if row is None or type(row) is bytes else encode(row) for key, row in writes.items()}
