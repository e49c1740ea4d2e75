from chanmesh.core.leader.scheduler import Scheduler

from chanmesh.core.options import LeaderOptions


def test_reserved_slice_is_capped_and_applies_to_one_attempt():
    options = LeaderOptions()
    scheduler = Scheduler(options)
    slices_s = []
    for reserved_s in (10.0, None, 1_000.0):
        if reserved_s is not None:
            scheduler.reserve_slice(reserved_s)
        scheduler.take_fresh()
        slices_s.append(scheduler.slice_s)
    assert slices_s == [10.0, options.slice_s, options.max_slice_s]
