import pytest

from chanmesh import versions
from chanmesh.errors import PeerProtocolError
from chanmesh.net.preface import VersionMismatchError, decode_preface, encode_preface, negotiate_version
from chanmesh.versions import Build


@pytest.mark.parametrize(
    ("levels", "expected"), [((3, 3), None), ((3, 4), 4), ((3, 9), 6), ((6, 7), 6), ((7, 7), None)]
)
def test_highest_common_version_is_chosen(monkeypatch, levels, expected):
    monkeypatch.setattr(versions, "_BUILD", Build("1.0", 4, 6))
    if expected is None:
        with pytest.raises(VersionMismatchError, match=f"level {levels[0]}, .* levels 4 to 6"):
            negotiate_version(Build("", *levels))
    else:
        assert negotiate_version(Build("", *levels)) == expected


def test_preface_of_any_release_is_readable():
    assert decode_preface(encode_preface("relay")) == (versions.get_build(), "relay")
    assert decode_preface(b"chanmesh/2") == (Build("", 2, 2), "")
    assert decode_preface(b"chanmesh/5-12 2.0.0rc1 relay new=word") == (Build("2.0.0rc1", 5, 12), "relay")
    with pytest.raises(PeerProtocolError, match="GET /"):
        decode_preface(b"GET / HTTP/1.1")
