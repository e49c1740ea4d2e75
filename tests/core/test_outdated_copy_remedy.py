"""The stop of a file beside an outdated copy names a remedy that the file does not have already."""

from tests.core.test_lost_consent import save_document
from tests.core.test_lost_entries import get_status
from tests.core.test_recovery_key_delivery import replace_lost_disk
from tests.core.test_recovery_limits import replace_recovery_key


def test_stopped_file_with_accepted_is_told_to_apply_again(monkeypatch):
    cooperative = replace_recovery_key(monkeypatch, is_ignored=True)
    replace_lost_disk(cooperative)
    assert get_status(cooperative).loss_cause.endswith("a second apply confirms it")
    save_document(cooperative, cooperative.documents["a"], is_confirmed=False)
    cooperative.run_for(30)
    assert get_status(cooperative).lost_revisions is None
    assert cooperative.read_latest("a").assignment == {"x": 1}
