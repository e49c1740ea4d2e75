"""What a wave measures in each lane, and how its root selects the lanes of the next wave."""

from collections.abc import Sequence

import numpy as np

from chanmesh.search.heuristics.lanes import Indices
from chanmesh.search.heuristics.messages import MAX_POPULATION_SIZE, MAX_WAVE_TIMEOUT_S, Echo, Status
from chanmesh.search.options import LocalSearchOptions


def encode_integers(integers: Indices) -> bytes:
    """Return `integers` as "<u4", saturated."""
    return np.minimum(integers, 2**32 - 1).astype("<u4").tobytes()


def decode_integers(data: bytes) -> Indices:
    return np.frombuffer(data, "<u4").astype(np.intp)


def _sum_integers(rows: Sequence[bytes]) -> bytes:
    """A shorter row is repeated, as the lanes of its subtree will be by the next resampling."""
    length = max(map(len, rows)) // 4
    return encode_integers(np.add.reduce([np.resize(decode_integers(row), length) for row in rows]))


def merge_echoes(own: Echo, children: Sequence[Echo]) -> Echo:
    if not children:
        return own
    echoes = (own, *children)
    probe_count = sum(echo.probe_count for echo in echoes)
    total_delay_s = sum(echo.delay_s * echo.probe_count for echo in echoes)
    return Echo(
        own.cell,
        own.wave,
        _sum_integers([echo.costs for echo in echoes]),
        _sum_integers([echo.retunings for echo in echoes]),
        min(echo.max_lane_count for echo in echoes),
        any(echo.is_contested for echo in echoes),
        min(sum(echo.cell_count for echo in echoes), MAX_POPULATION_SIZE),
        min(probe_count, MAX_POPULATION_SIZE),
        min(total_delay_s / max(probe_count, 1), MAX_WAVE_TIMEOUT_S),
    )


def select_lanes(total: Echo, options: LocalSearchOptions) -> tuple[Status, bytes]:
    """Return the status and the sources of the wave that follows one with the echo `total`.

    The lane without a conflict that retunes least wins. Until there is one, copies of the best lanes replace
    the worst.
    """
    costs, retunings = decode_integers(total.costs), decode_integers(total.retunings)
    if not total.is_contested:
        return Status.OBSOLETE, b""
    if not costs.all():
        return Status.SOLVED, encode_integers(np.lexsort((retunings, costs))[:1])
    order = np.argsort(costs + options.retuning_selection_cost * retunings, kind="stable")
    survivors = order[: len(order) - int(len(order) * options.replaced_fraction)]
    lane_count = min(total.max_lane_count, max(2, options.max_population_values // total.cell_count))
    return Status.RUNNING, encode_integers(np.resize(survivors, lane_count))
