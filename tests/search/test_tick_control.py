"""The length of a region's tick follows the delay of its probes."""

import pytest

from chanmesh.search.hard_regions.regions.tick_control import TickControl
from chanmesh.search.options import SearchOptions
from chanmesh.wire.search.regions import Echo


def compute_delay_s(tick_s, previous_tick_s):
    """Model the reference WAN, 3 ms of computation, and the misaligned ticks after a change of length."""
    late_fraction = min(max((0.073 - tick_s) / 0.02, 0), 1)
    return tick_s * (1.1 + late_fraction + 0.25 * (tick_s != previous_tick_s and tick_s < 0.15))


def list_ticks(tick_s, get_delay_s, is_dense=True):
    control, ticks = TickControl(SearchOptions()), [tick_s, tick_s]
    for wave in range(30):
        total = Echo(
            1, wave, bytes(4), bytes(4), 1, probe_count=100, delay_s=get_delay_s(wave, *ticks[:-3:-1])
        )
        ticks.append(control.choose_tick(ticks[-1], total, is_dense))
    return ticks[2:]


@pytest.mark.parametrize(("first_tick_s", "wave_count"), [(0.0625, 3), (0.1, 6), (0.4, 13)])
def test_tick_settles_at_the_delay_of_the_network(first_tick_s, wave_count):
    ticks = list_ticks(first_tick_s, lambda _, *ticks: compute_delay_s(*ticks))
    assert ticks[wave_count:] == pytest.approx([0.06875] * (30 - wave_count))


def test_one_slow_wave_does_not_change_the_tick():
    assert list_ticks(0.075, lambda wave, *_: 0.3 if wave == 10 else 0.1) == pytest.approx([0.075] * 30)


def test_lasting_delay_lengthens_the_tick_up_to_its_limit():
    assert list_ticks(0.075, lambda wave, *_: 0.1 if wave < 10 else 2.0)[11:] == pytest.approx([0.4] * 19)


def test_sparse_region_keeps_its_longer_minimum():
    assert list_ticks(0.1, lambda *_: 0.01, is_dense=False) == pytest.approx([0.1] * 30)
