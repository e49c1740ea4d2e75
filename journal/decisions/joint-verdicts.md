# One verdict for each owner of a joint proof

## Problem

0.3.0 refuted every owner of a proof. A joint attempt also opens when two changes only time out on each other, so a partition of 20 s refuted a
satisfiable revision, and nothing retried it. The role of a participant was computed by its agent and overridden by the leader in five cases, each of which
was a way for the agent's revision in force to differ from the registry's.

## Options

| Option | Result |
| --- | --- |
| Open no joint attempt after a timeout | 7 of 943 fault seeds stalled, because recovery needed those attempts. |
| Reject a joint proof unless every owner has its own | It passes the three known seeds. It checks only at acceptance, so an owner stays refuted after its own proof has become void. It also exempted recovering owners, and so missed the case of a lost store. |
| Keep the proof, and refute an owner only while it is also the only owner of some proof | Chosen. |

The kept proof does two jobs. It stops the leader from trying the same set again. And once one owner has committed alone, its role becomes neutral, the proof has
one owner left, and that owner is refuted without another search.

## Reports instead of roles

An agent now lists those of its revisions that contain the proof's entries, and `derive_role` looks up the registry's revision in force and the saved one in
that list. None of the five overrides is left, because nothing in the list depends on what the agent believes to be in force.

The first version also reported the newest revision that lacks the entries, as the old role did. Spin found no violation without it: if such a revision commits,
the role is derived again in the same epoch. An outdated report is harmless for a similar reason, so the model lost the switches `NO_OLDER_REVISION_ROLE` and
`NO_MISSING_REPORT_CHECK`. `NO_REGISTRY_REVISION` replaces the two age checks, and `NO_FAILURE_ALONE` is new. The model's first assertion is stricter: a refuted
revision must contradict the revisions in force, and no longer just another refuted one.

## Cycles

`find_cycles` returned everything that a cycle reaches, at quadratic cost. A comparison with the transitive closure on 200 random graphs confirmed the extra operators.
One of them that was blocked or contradictory would have held up a satisfiable swap. It now returns strongly connected components. If the cycle does need an
outside operator, the proof names it as a pending relaxation, and the component grows only if that operator waits in turn.

A set was also never retried while any proof of its attempt existed, even after one initiator had saved a revision that relaxes it. The test is now whether a proof
holds on the set's saved revisions.

## Two empty nogoods

Two agents can each derive an empty nogood in one attempt. The leader accepts the first set of reports whose digests cancel, but the other audit may already have added entries to a
participant's core, whose explanation then named an operator outside the proof (seed 5489, with losses). Voiding the proof would repeat a search that can take minutes. The leader
now returns each participant's accepted digest, and the participant keeps the core that it had then. If the leader fails before that notice, the larger core stays, which is sound.

## `operator/*`

The owner seals its refuted declarations with each neighbour's nonce. A save that extends a refutation runs no attempt, so it had no nonce for a newly named neighbour,
and that neighbour reported `b/*` for ever. This was 11 of the 25 failed chaos runs of 0.3.0.

| Option | Why not |
| --- | --- |
| Run a new attempt for such a save | A hard refutation takes minutes. |
| A public key for each member in the registry | It is exact for an offline neighbour, but not for one that joins later or loses its disk, so resealing is needed anyway. |
| Ask for the nonce, wait up to 4 s, and reseal when it arrives later | Chosen. |

Without a key, the owner tells the leader one bit: whether it declares any constraint on that neighbour. If neither end does, nothing is excluded. Otherwise `b/*` stands until
both have been online together. No design avoids that interval without showing the terms to the coordinator, so the simulator's checker allows `b/*` only beside a declared constraint, and in no settled state.
