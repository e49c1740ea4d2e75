# Both ends of a link roll back with the registry

Found by a model, in a caveat of the docs.

**Symptom.** Against P4 and P12, a member that was told to use channel 3 is `solved` on its earlier revision and channel 1, and no lost revision is named.

**Cause.** Only the two disks and the registry had that state. A third member knows that epochs were lost, and not whose they were.

**Fix.** None: it is open. Take snapshots of `m`, `n` and the registry in epoch 1.

| Execution | Epoch 2, which only a third member's disk outlasts | Required of `m` |
| --- | --- | --- |
| First | A nightly run. | `solved` on channel 1 (O7, P6). |
| Second | `m` moves to channel 3. | Not `solved` on channel 1 (P12). |

After the rollback, every disk and process has the same state in both. Telling every member how many states each epoch changed would not help: the second execution then
equals one in which `n` changed a private cell. Telling them whose states changed would give every member the timing of all changes, and still fail if the third member was offline.

**Variants that differ** are detected: [another neighbour's copy](unmarked-old-disk.md) of the link with `m`, and a disk that `restore` has marked.

**Test.** `tests/core/test_documented_limits.py::test_channel_stays_protected_if_both_ends_roll_back_with_the_registry`
