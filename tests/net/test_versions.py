import pytest

from chanmesh import versions
from chanmesh.errors import PeerProtocolError
from chanmesh.net.preface import decode_preface, encode_preface
from chanmesh.versions import Build


def test_preface_of_any_release_is_readable():
    assert decode_preface(encode_preface("relay")) == (versions.get_build(), "relay")
    assert decode_preface(b"chanmesh/2") == (Build("", 2), "")
    assert decode_preface(b"chanmesh/5-12 2.0.0rc1 relay new=word") == (Build("2.0.0rc1", 12), "relay")
    with pytest.raises(PeerProtocolError, match="GET /"):
        decode_preface(b"GET / HTTP/1.1")
