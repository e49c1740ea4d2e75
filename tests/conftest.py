"""The order of the tests in a parallel run."""

import pytest


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Make each worker start with a test that is marked `long`, so that none of those ends the run alone.

    `--dist worksteal` first gives each worker an equal, contiguous slice of `items`.
    """
    if not hasattr(config, "workerinput"):
        return
    worker_count, item_count = config.workerinput["workercount"], len(items)
    long_items = [item for item in items if item.get_closest_marker("long")]
    items[:] = [item for item in items if not item.get_closest_marker("long")]
    for worker_index in range(worker_count):
        start_index = worker_index * item_count // worker_count
        items[start_index:start_index] = long_items[worker_index::worker_count]
