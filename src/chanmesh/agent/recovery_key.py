"""The recovery key as text, and its file in the data directory.

The store holds the key in use. The file is the operator's copy, and gives a new store the same key.
"""

import base64
import hashlib
import logging
from pathlib import Path

from chanmesh.errors import InputError
from chanmesh.files import write_private_file

logger = logging.getLogger(__name__)

KEY_FILE = "recovery-key"
KEY_PREFIX = "chanmesh-key1-"
KEY_BYTES = 32
_CHECKSUM_BYTES = 3


def _compute_checksum(key: bytes, operator: str) -> bytes:
    return hashlib.sha256(key + operator.encode()).digest()[:_CHECKSUM_BYTES]


def derive_key_id(key: bytes) -> str:
    """Return a name for `key` that may be public."""
    return hashlib.sha256(b"key id" + key).hexdigest()[:8]


def encode_key(key: bytes, operator: str) -> str:
    return KEY_PREFIX + base64.b32encode(key + _compute_checksum(key, operator)).decode().lower()


def decode_key(text: str, operator: str) -> bytes:
    """Letter case, spaces and line breaks are ignored. No error quotes `text`, which is secret."""
    text = "".join(text.split()).lower()
    if not text.startswith(KEY_PREFIX):
        raise InputError(f"the recovery key does not start with {KEY_PREFIX!r}")
    try:
        data = base64.b32decode(text.removeprefix(KEY_PREFIX), casefold=True)
    except ValueError:
        data = b""
    key, checksum = data[:KEY_BYTES], data[KEY_BYTES:]
    if checksum != _compute_checksum(key, operator):
        raise InputError(f"the recovery key is incomplete, mistyped, or not that of {operator!r}")
    return key


def read_key_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig", errors="replace")
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def load_key_file(directory: Path, operator: str) -> bytes | None:
    """Return None if `directory` has no key file. Raise `InputError` if it is damaged."""
    path = directory / KEY_FILE
    if not path.exists():
        return None
    text = read_key_text(path)
    try:
        return decode_key(text, operator)
    except InputError as error:
        raise InputError(
            f"{path}: {error}; correct the file, or delete it to go on without the key"
        ) from None


def save_key_file(directory: Path, operator: str, key: bytes, is_durable: bool = True) -> None:
    """Another valid key in the file is kept under a new name, because it may be needed to open a mirror."""
    path = directory / KEY_FILE
    try:
        previous = load_key_file(directory, operator)
    except InputError:
        previous = None
    if previous == key:
        return
    if previous is not None:
        kept_path = path.replace(f"{path}.{derive_key_id(previous)}")
        logger.warning("the store has another recovery key than its file", extra={"kept_as": str(kept_path)})
    write_private_file(path, f"{encode_key(key, operator)}\n".encode(), is_durable)
