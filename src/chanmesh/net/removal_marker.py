"""The file that records that an operator has left or was revoked, until its store has that epoch.

It is empty, so that a full disk has room for it. Its name has the generation of the refused certificate.
"""

import logging
from pathlib import Path

from chanmesh.files import sync_path, write_private_file
from chanmesh.net.pki import Credentials

logger = logging.getLogger(__name__)

_PREFIX = "removed."


def _get_path(credentials: Credentials) -> Path:
    return credentials.directory / f"{_PREFIX}{credentials.identity.generation}"


def save_removal_marker(credentials: Credentials, is_durable: bool = True) -> None:
    try:
        write_private_file(_get_path(credentials), b"", is_durable)
    except OSError as error:
        logger.error("cannot record the revocation", extra={"error": str(error)})


def sync_removal_marker(credentials: Credentials) -> None:
    try:
        sync_path(credentials.directory)
    except OSError as error:
        logger.error("cannot record the revocation", extra={"error": str(error)})


def delete_removal_markers(directory: Path) -> None:
    try:
        for path in directory.glob(f"{_PREFIX}[0-9]*"):
            path.unlink()
    except OSError as error:
        logger.error("cannot delete the record of a revocation", extra={"error": str(error)})


def is_certificate_removed(credentials: Credentials) -> bool:
    return _get_path(credentials).exists()


def has_removal_marker(directory: Path) -> bool:
    """Return whether the store's channels are from before a removal, also after a new `join`."""
    return any(directory.glob(f"{_PREFIX}[0-9]*"))
