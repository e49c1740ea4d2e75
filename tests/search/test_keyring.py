from chanmesh.model.channel_sets import build_set, has_channel
from chanmesh.search.derivation import open_literal
from chanmesh.search.keyring import Keyring
from chanmesh.search.problem import LocalProblem, Peer

LINK_KEY = bytes(32)


def test_a_set_that_shrinks_to_fit_a_token_keeps_the_current_channel():
    """A token without the peer's value is false, so its author would wait for an answer for ever."""
    problem = LocalProblem()
    keyring, peer = Keyring("a", problem, b"tag"), Peer("b")
    problem.set_link(peer, [], LINK_KEY)
    channels = build_set(range(0, 10**6, 10**4))
    for channel in (0, 990_000, 500_000):
        literal = keyring.seal_literal(peer, "x", channels, channel)
        _, sealed_channels = open_literal(literal, LINK_KEY, b"tag", ["x"])
        assert len(sealed_channels) < len(channels)
        assert has_channel(sealed_channels, channel)
