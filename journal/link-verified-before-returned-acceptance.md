# A link is verified before its returned acceptance is in force

**Open.** It breaks P12. A model that reviewed the checkers found it in the simulator. It was not repeated on real processes.

## How it shows

An acceptor loses its disk, and the registry is lost. While the declarer has not reported, a file without `accepted` commits, and moves the constrained cell.
The declarer then returns the acceptance, which the acceptor's agent saves as a further revision.

- Seed 696: that revision is refuted. The channels are 2 and 5 under an accepted offset of 1, until the run ends. From epoch 42133 the acceptor's result,
  which is `unsatisfiable` and has those channels in force, no longer names the declarer.
- Seed 375: that revision commits in epoch 38328, but the acceptor stops naming the declarer in 38327. The channels happen to satisfy the constraint.

In both, the declarer is `incomplete` and lists the constraint as `unbound`. Neither end is `solved` in those epochs, in seed 375 the acceptor only because of another neighbour.

## Cause

By the recorded results, the link leaves `unverified` under the revision in force, which lacks the acceptance. The agent's code was not traced.

## Attempts

No fix was tried. One would keep the declarer in the acceptor's `unverified` until the returned entries are in force or withdrawn.
72f2bf0 let the check accept an entry in a refuted revision, and was reverted: V12 holds there, but P12 does not.

## Test

`tests/simulator/test_partial_file_seeds.py::test_returned_acceptance_binds_or_the_acceptor_lists_its_declarer` is a strict expected failure for both seeds.
A seed's faults depend on the protocol, so an unrelated change can make one pass.
