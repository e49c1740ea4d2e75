# A click accepted the row that the banner had moved

Found by a model.

**Symptom.** When "No answer" disappeared, another Accept button took the click.

**Cause.** The banner changed outside `updateLayout`, which notes a button's arrival under the pointer.

**Fix.** The banner, the notices and the what-if's scrolling go through it.

**Test.** `tests/product/test_page_writes.py::test_click_is_ignored_after_the_banner_moved_the_button`
