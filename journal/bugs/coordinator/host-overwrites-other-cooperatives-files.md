# An agent on a parent directory overwrote another cooperative's files

Found by a model.

**Symptom.** One start on the parent of two cooperatives' operators replaced one's `ca.pem` and band plan. Its agent then refused its store, and later gave wrong frequencies.

**Cause.** A process has one session, and wrote that cooperative's policy into every directory.

**Fix.** Such a parent is refused before anything is written.

**Test.** `tests/agent/test_host_files.py::test_parent_of_two_cooperatives_is_refused`
