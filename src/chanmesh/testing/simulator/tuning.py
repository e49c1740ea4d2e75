"""Random options for a seed. Small instances reach a bound or a threshold only if it is lowered."""

import dataclasses
from random import Random
from typing import Any, TypeVar

from chanmesh.core.options import AgentOptions, LeaderOptions
from chanmesh.search.options import RegionOptions, SchedulerOptions, SearchOptions, SpaceOptions
from chanmesh.testing.simulator.cluster import Timing

Options = TypeVar(
    "Options",
    AgentOptions,
    LeaderOptions,
    SearchOptions,
    SchedulerOptions,
    RegionOptions,
    SpaceOptions,
    Timing,
)

_ALTERNATIVES: dict[type, dict[str, list[Any]]] = {
    SearchOptions: {
        "cold_start_window_s": [0.0],
        "max_level": [0, 2],
        "max_restorations": [0, 1],
        "max_nogoods_per_dead_end": [1, 2],
        "dead_ends_per_channel": [1],
        "max_unpinned_nogoods": [2, 6],
        "has_counting": [False],
    },
    SchedulerOptions: {
        "stall_activity": [0.2],
        "stall_dead_end_count": [1],
        "global_stall_level": [1.0],
        "min_conflicts_tick_count": [0, 2],
    },
    RegionOptions: {"space_delay_s": [0.0], "size_limit": [4], "failure_timeout_s": [1.0]},
    SpaceOptions: {"count": [0, 8, 8]},
    AgentOptions: {
        "history_length": [3],
        "ack_delay_s": [0.0],
        "global_vote_delay_s": [0.0],
        "row_delay_s": [0.0],
        "log_ack_delay_s": [0.1],
        "overtake_delay_s": [0.0],
        "contention_delay_s": [0.0],
        "max_frame_rate": [8],
    },
    LeaderOptions: {
        "max_step_update_count": [2],
        "reconnect_timeout_s": [0.1],
        "min_batch_count": [1],
        "min_unsearched_count": [1],
        "checkpoint_delay_s": [0.0],
        "batch_stall_timeout_s": [0.0, 0.1],
    },
    Timing: {"max_step_message_count": [1, 3], "vote_grant_s": [0.05, 1.0]},
}


def draw_options(
    random: Random, timing: Timing, base: AgentOptions
) -> tuple[Timing, AgentOptions, LeaderOptions]:
    """Half of the seeds keep the defaults. An option that `base` sets to another value is kept too."""
    probability = random.choice([0.0, 0.5])

    def vary_options(options: Options) -> Options:
        defaults = type(options)()
        changes = {
            name: random.choice(values)
            for name, values in _ALTERNATIVES[type(options)].items()
            if random.random() < probability and getattr(options, name) == getattr(defaults, name)
        }
        return dataclasses.replace(options, **changes)

    search = dataclasses.replace(
        vary_options(base.search),
        scheduler=vary_options(base.search.scheduler),
        regions=vary_options(base.search.regions),
        spaces=vary_options(base.search.spaces),
    )
    agent_options = dataclasses.replace(vary_options(base), search=search)
    return vary_options(timing), agent_options, vary_options(LeaderOptions())
