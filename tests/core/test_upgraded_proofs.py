"""A proof that 0.5.0 stored ends if the band plan has gained a channel since it was derived."""

import pytest
from msgspec import msgpack

from chanmesh.migration import registry
from tests.support.band_plans import publish_band_plan
from tests.support.cooperative import Cooperative, create_document


def convert_proof_of_0_5_0(cooperative, reported_version):
    """That release stored no plan versions. `reported_version` is the members' last one, or 0."""
    rows = cooperative.cluster.registry
    (key,) = (key for key in rows if key.startswith("proof/"))
    proof = msgpack.decode(msgpack.encode(msgpack.decode(rows[key])[:4]), type=registry._Proof3)
    members = dict.fromkeys("ab", (*[None] * registry._PLAN_VERSION_INDEX, reported_version))
    rows[key] = registry._convert_proof_3(proof, members, has_band_plan=reported_version > 0)


@pytest.mark.parametrize("is_published_before_upgrade", [False, True])
def test_channel_added_before_the_upgrade_ends_a_proof(is_published_before_upgrade):
    cooperative = Cooperative(create_document("a", [2], differs_from="b"), create_document("b", [1], "a"))
    cooperative.set_channels("b", [1, 10])
    publish_band_plan(cooperative, 3)
    cooperative.set_channels("a", [1])
    cooperative.run_for(5)
    if cooperative.read_latest("a").status != "unsatisfiable":
        pytest.fail("the change of a is not refuted")
    cooperative.stop_agent("b")
    if is_published_before_upgrade:
        with pytest.MonkeyPatch.context() as patch:  # A leader of 0.5.0 keeps the proof.
            patch.setattr("chanmesh.core.leader.proofs.ProofTable.set_band_plan", lambda *_: None)
            publish_band_plan(cooperative, 10)
    convert_proof_of_0_5_0(cooperative, reported_version=1)
    cooperative.replace_leader()
    cooperative.run_for(20)
    if not is_published_before_upgrade:
        assert cooperative.read_latest("a").status == "unsatisfiable"
        publish_band_plan(cooperative, 10)
    cooperative.run_for(120)
    assert cooperative.read_latest("a").status == "pending"


def test_first_band_plan_ends_no_proof_that_0_5_0_stored():
    cooperative = Cooperative(create_document("a", [2], differs_from="b"), create_document("b", [1], "a"))
    cooperative.set_channels("a", [1])
    cooperative.run_for(5)
    cooperative.stop_agent("b")
    convert_proof_of_0_5_0(cooperative, reported_version=0)
    cooperative.replace_leader()
    cooperative.run_for(20)
    publish_band_plan(cooperative, 10)
    assert cooperative.read_latest("a").status == "unsatisfiable"
