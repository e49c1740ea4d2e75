# Reads kept a returning agent from catching up

Found by a model.

**Symptom.** With a log of 5.7 MB, 20 Mbit/s and five reads a second, no read succeeded in 90 s.

**Cause.** Each read sends a `Sync`, whose answer carries the whole log. The copies filled the send buffer, which closed the connection.

**Fix.** Above 1 MiB of buffered bytes, messages wait in an outbox and replace those that they supersede, on each hop. The replica also omits the entries that it has already sent on the connection. The leader cannot do that, because its messages may be lost. The agent is unchanged, so 0.5.0 agents benefit too.

**Test.** `tests/coordinator/test_large_messages.py::test_log_is_downloaded_once_although_each_read_is_answered_with_it`
