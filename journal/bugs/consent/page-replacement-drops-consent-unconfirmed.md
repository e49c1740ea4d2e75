# The page replaced a document without a replacement's guards

Found by the `clients` and `pages` testers (models).

**Symptom.** An upload that replaced the document dropped standing consent without a prompt, and its preview did not name a removed shared cell.

**Cause.** `POST /tables` returned a replacement only as a patch, and the agent takes what a patch removes to be meant.

**Fix.** The reply has the whole `document`, which the page previews and saves by `PUT`, as `apply --replace` does.

**Test.** `test_replacement_asks_before_it_drops_consent_and_names_a_removed_cell`, in a browser.
