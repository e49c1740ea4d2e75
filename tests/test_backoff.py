from random import Random

from chanmesh.backoff import Backoff


def test_delay_grows_from_the_first_failure_to_the_maximum():
    assert [Backoff(0.5, 3).get_delay_s(count) for count in (0, 1, 2, 3, 4, 10**9)] == [0, 0.5, 1, 2, 3, 3]


def test_jitter_covers_the_upper_half():
    generator = Random(1)
    delays_s = [Backoff(1, 8).get_delay_s(3, generator) for _ in range(1000)]
    assert 2 <= min(delays_s) < 2.1 and 3.9 < max(delays_s) <= 4
