"""The rows of a shared record: what they hold, who opens them, and which ones a vote rewrites."""

from random import Random

import pytest

from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.recovery import record
from chanmesh.core.recovery.record import RecordSealer, find_page, open_record
from chanmesh.model.parsing import apply_patch, parse_document
from chanmesh.wire.control import Revision, SealedRecord, Vote
from tests.support.cooperative import Cooperative, create_document, create_separation

KEY = bytes(range(32))
VALUES = {"x": 1, "private": 77}


def create_hub_index(peer_count):
    document = create_document("hub", [1], differs_from=[f"p{index}" for index in range(peer_count)])
    document["cells"]["private"] = {"channels": [77]}
    return DeclarationIndex(parse_document(document), KEY)


def patch_index(index, constraints):
    return index.derive_index(apply_patch(index.document, {"constraints": constraints}))


def test_record_has_the_declarations_and_only_the_shared_channels():
    index = create_hub_index(200)
    opened = open_record(RecordSealer(KEY).seal_record(b"s", Revision(3, b"r"), index, VALUES), KEY)
    assert (opened.revision, opened.channels) == (Revision(3, b"r"), {"x": 1})
    assert opened.declarations == index.declarations


def test_record_opens_only_under_its_key():
    sealed = RecordSealer(KEY).seal_record(b"s", Revision(1), create_hub_index(1), VALUES)
    assert open_record(sealed, bytes(32)) is None


def test_rows_are_padded_and_differ_for_equal_states():
    sealer, index = RecordSealer(KEY), create_hub_index(1)
    first, second = (sealer.seal_record(stamp, Revision(1), index, VALUES) for stamp in (b"1", b"2"))
    assert first.head != second.head and first.pages[0] != second.pages[0]
    assert {len(row) % 256 for row in (first.head, first.pages[0])} == {16}  # The tag has 16 bytes.


def test_deferred_peer_has_its_declaration_in_the_record_and_no_end_in_force():
    revision, index = Revision(1, b"r", ("p0", "p1"), ("p1",)), create_hub_index(3)
    opened = open_record(RecordSealer(KEY).seal_record(b"s", revision, index, VALUES), KEY)
    assert opened.declarations.keys() == {"p0", "p1", "p2"}
    ends = [opened.get_declaration(peer, KEY) for peer in ("p0", "p1", "p2")]
    assert [(end.cells, end.is_suspended) for end in ends] == [((), False), ((), True), (("x",), False)]


def test_small_change_of_a_hub_rewrites_one_page():
    base, sealer = create_hub_index(10_000), RecordSealer(KEY)
    edited = patch_index(base, {"p7": {"distance": 2}})
    assert not sealer.seal_record(b"s", Revision(1), base, VALUES | {"x": 2}, (Revision(1), base)).pages
    sealed = sealer.seal_record(b"s", Revision(2), edited, VALUES, (Revision(1), base))
    assert list(sealed.pages) == [find_page("p7", sealed.page_count)]


def test_further_page_takes_its_peers_from_one_other():
    base = create_hub_index(5 * record.PAGE_PEER_COUNT - 1)
    grown = patch_index(base, {"new": create_separation("x", "new/x")})
    sealed = RecordSealer(KEY).seal_record(b"s", Revision(2), grown, VALUES, (Revision(1), base))
    assert sealed.page_count == 6 and len(sealed.pages) <= 3


@pytest.mark.parametrize("seed", range(5))
def test_changed_pages_add_up_to_the_whole_record(monkeypatch, seed):
    """Some votes are aborted, so the sealer's last index is not always the registry's."""
    monkeypatch.setattr(record, "PAGE_PEER_COUNT", 3)
    random, sealer, base = Random(seed), RecordSealer(KEY), create_hub_index(10)
    pages = sealer.seal_record(b"s", Revision(1), base, VALUES).pages
    for _ in range(100):
        names = (f"p{random.randrange(30)}" for _ in range(random.randint(1, 8)))
        edits = {name: random.choice((None, create_separation("x", f"{name}/x", 2))) for name in names}
        index = patch_index(base, edits | {"kept": create_separation("x", "kept/x")})
        sealed = sealer.seal_record(b"s", Revision(1), index, VALUES, (Revision(1), base))
        if random.random() < 0.7:
            pages = {page: row for page, row in (pages | sealed.pages).items() if page < sealed.page_count}
            opened, base = open_record(SealedRecord(sealed.head, sealed.page_count, pages), KEY), index
            assert (opened.declarations, opened.omitted_pages) == (index.declarations, frozenset())


def test_link_in_an_omitted_page_recovers_as_without_the_key(monkeypatch):
    monkeypatch.setattr(record, "MAX_RECORD_PAGE_BYTES", 0)
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [2], "a"))
    assert {
        page for vote in cooperative.list_messages(Vote) for page in vote.summary.record.pages.values()
    } == {b""}
    cooperative.stop_agent("b")
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    draft = cooperative.agents["a"].agent.build_draft()
    assert (draft.is_exact, draft.unanswered) == (False, ("b",))
    cooperative.confirm_document("a")
    assert not cooperative.wait_for_commit("a", 20)
    cooperative.start_agent("b")
    assert cooperative.wait_for_commit("a", 10)
    cooperative.check_promises()
