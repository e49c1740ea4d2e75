# The page could not record a radio on a withdrawn channel

Found by the `interfaces` tester (a model).

**Symptom.** "Other channel" was refused, so the agent had no claim on that channel.

**Cause.** `POST /channels` refuses a channel outside the band plan.

**Fix.** The page sends `allows_withdrawn`.

**Test.** `tests/product/test_page_radios.py::test_withdrawn_channel_can_be_confirmed`.
