# An acceptance is lost with both neighbours' disks

**Found by** a model, in one run under load. Both ends lost their disks before either had recovered. The constraint was then unbound.

**Cause.** Only the two ends store an acceptance, and the applied file had none.

**Fix.** The loss is no longer silent. Also a forced file without `accepted` [stops once](older-refusal-drops-acceptance-after-both-losses.md), and the status names the constraint.
The acceptor is not `solved` until its operator applies a document again.

**Open.** The acceptance cannot return by itself. No process can tell these executions apart:

1. `b` declares `k` and writes its file, and then declares `j`. `a` writes its file, and accepts `k`. Both disks are lost, and both apply their files.
2. The same, but `a` accepts `j` in place of `k`.

The files are equal and the disks are empty. The registry has the same revision numbers and neighbours, and fingerprints whose keys were on those disks.
`k` must bind in the first, and must not in the second.

**Tests.** `test_only_a_confirmed_decision_drops_an_acceptance`. `test_acceptance_returns_after_both_neighbours_lose_their_disks` is the expected failure.
