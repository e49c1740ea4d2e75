"""The limit on open files. An agent holds four descriptors, and a hub one more for each neighbour."""

import resource

_UNLIMITED_OPEN_FILE_COUNT = 10_240
"""macOS reports no hard limit, and refuses a soft limit above this."""


def get_open_file_limit() -> int:
    """Return the limit that `raise_open_file_limit` sets."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    return _UNLIMITED_OPEN_FILE_COUNT if hard_limit == resource.RLIM_INFINITY else hard_limit


def raise_open_file_limit() -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (get_open_file_limit(), hard_limit))
