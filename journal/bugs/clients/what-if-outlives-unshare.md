# An open what-if shared a cell again after `unshare`

**Found by** a model. While a what-if lasted, its operator unshared a cell and retuned it. The what-if sent the new channel to the former neighbour, and used the withdrawn constraint.

**Cause.** A what-if kept the document of its start, and a rebase opened every link on which that differed from the revision in force. It also missed later locks and rules.

**Fix.** Any save ends the open what-ifs before their attempts step again. The service applies the edit to the new document, checks its disclosures again, and asks anew within the timeout.

**Cost.** A save discards the search of an open what-if.

**Test.** `tests/core/test_later_saves.py`.
