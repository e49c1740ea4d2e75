"""Runs `chanmesh` with a disk that can hang: `python -m chanmesh.testing.stuck_disk agent ...`.

An operator's commits block while the file `stuck/OPERATOR` exists in its bundle's directory. The process
keeps its connections, and no write fails.
"""

import time

from chanmesh.agent.store import Store
from chanmesh.cli.main import main

POLL_INTERVAL_S = 0.05

_commit = Store.commit


def commit_unless_stuck(store: Store) -> None:
    while (store.path.parents[2] / "stuck" / store.path.parent.name).exists():
        time.sleep(POLL_INTERVAL_S)
    _commit(store)


if __name__ == "__main__":
    Store.commit = commit_unless_stuck  # type: ignore[assignment]
    main()
