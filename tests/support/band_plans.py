"""Publishes a band plan in a simulated cooperative."""

from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.testing.simulator.administrator import Administrator

WITHOUT_ONE = frozenset({1})


def publish_band_plan(cooperative, last_channel):
    cooperative.cluster.publish_band_plan(BandPlan(25_000, (Band(1, last_channel),)))
    withdrawn = frozenset(range(last_channel + 1, 11))
    cooperative.history.band_plans.append((cooperative.cluster.scheduler.now, withdrawn))
    cooperative.run_for(10)


def schedule_withdrawal(cooperative, withdrawn, start_s, deadline_s):
    """Return the administrator, who has published the plan that lacks `withdrawn`."""
    administrator = Administrator(cooperative.cluster, cooperative.recorder)
    administrator.publish_plan(withdrawn, start_s, deadline_s)
    return administrator
