"""`init` and `add-replica` replace no file of an existing authority."""

import pytest

from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.errors import InputError


@pytest.mark.parametrize("missing", ["ca.pem", "ca-key.pem"])
def test_directory_without_a_file_of_its_authority_is_kept(tmp_path, missing):
    directory, other = CooperativeDirectory(tmp_path / "used"), CooperativeDirectory(tmp_path / "other")
    for each in (directory, other):
        each.create(["127.0.0.1:0"])
    (directory.path / missing).unlink()
    files = {path: path.read_bytes() for path in directory.path.iterdir()}
    with pytest.raises(InputError, match="copy of this directory"):
        directory.load_authority()
    with pytest.raises(InputError, match="already holds"):
        directory.create(["127.0.0.1:0"])
    with pytest.raises(InputError, match="already holds"):
        other.copy_to(directory.path)
    assert {path: path.read_bytes() for path in directory.path.iterdir()} == files
