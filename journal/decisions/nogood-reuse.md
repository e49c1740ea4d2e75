# Reusing nogoods across attempts and epochs

## Problem

Nogoods ended with their attempt. Under a stream of other changes, a hard change lost all its work at the end of each slice,
and so finished only once a single slice was long enough. The first estimate, 7.5 to 61 s for a contradiction, came from a
one-off script. `python -m benchmarks.hard_changes` (1,000 operators, 10 additions a second, 15 operators in the contradiction,
simulated seconds with CPU charged) showed that it was worse, and that the cost did not end with the verdict:

| ae2b2c0, seeds 1 to 3, six kinds | Least | Median | Most |
| --- | --- | --- | --- |
| Time to the unsatisfiable epoch | 25 | 49 | 212 |
| p99 of the other changes until then | 6.6 | 16 | 81 |
| p50 of the changes after it, each of which refuted the network again | 5.4 | 8.7 | 27 |

An earlier note said that the gain of reuse "is limited to deferred changes". The last row shows that guess to be wrong.

## Options

| Option | Why not |
| --- | --- |
| End a generation when a participant relaxes anything | The largest hub takes part in most contradictions, changes 1.3 times a second, and removes a cell with each addition. No generation would outlast a slice. Not built. |
| Track what each derivation used, and invalidate on a change | A neighbour's step can use a constraint that its declarer deletes, so the check needs votes, mail and resets. Each of four derivation techniques must record its support, and one omission is a wrong verdict. Not built. |
| Carry the set of authors in each nogood, and have them attest at the end | One round trip instead of a trace, but every nogood grows, and an old disk can attest for steps that it has forgotten. Not built. |
| Scheduling alone | Built, and measured below. The others wait for as long as the search takes. |
| Reuse without checks, and audit the empty nogood before the verdict | Chosen. |

The audit already existed, and took 0.7 to 1.8 s where the search took 4.5 to 12. It checks exactly the steps that the
verdict needs, with code that the search does not share, and ids that hash their content make old disks harmless. So the leader
may name any generation for any attempt, and stores nothing about them. The same mechanism serves the retry after a provisional
refutation and every epoch after an unsatisfiable one.

The price is that an inherited nogood may no longer hold. It cannot cause a wrong verdict, but it can cause needless retuning.
Nogoods therefore load only at a dead end, and tentative values are never inherited.

## What each part gains

Seconds to the unsatisfiable epoch: median and worst of six kinds on seed 1, or on seeds 1 and 2 where marked. Runs are not
repeatable, because CPU time is charged, and the same case varies by about a third.

| Variant | Median | Worst |
| --- | --- | --- |
| Nogoods inherited, 1.5 s slices that alternate with the waiting changes | 31 | 77 |
| The same with 3 s slices | 12 | 57 |
| and former contacts are woken | 10 | 30 |
| and tentative values are inherited too (dropped) | 10 | 35 |
| Contacts woken at the first dead end, 3 s slices (two seeds) | 16 | 33 |
| The same with 4.5 s slices (two seeds) | 10 | 33 |
| Slices of 3 s that grow by half, and the fix below (two seeds) | 10 | 21 |
| and an undisturbed agent takes the cause of its latest frame (two seeds) | 10 | 20 |
| The last schedule with no reuse at all (two seeds) | 20 | 94 |

- The guess that reuse would make short slices free was wrong. A retry spends about a second on confirmation, first contacts
  and descending to where the search was.
- **The fix.** A hub that shared the first attempt was deferred too, and the solution of its next revision ended the whole
  generation. A generation now lasts until its last owner leaves.
- **The cause.** An agent kept the cause of its first frame, so a hub named an innocent change for as long as it searched. The
  slowest other change went from 15.8 to 8.4 s.
- Without reuse, the other changes' p99 was 11 s at the median and 25 s at worst, against 4.8 and 8.1 s with it.
- An operator whose hard change was followed by further revisions was in every attempt of fresh changes, and starved them
  (p50 39 s on one seed). It now stays deferred after holding up two.

The cost is the other changes' median during the search, which went from 0.9 to 2.5 s, because the hard change no longer yields
three quarters of its first 20 s. Their p99 fell, and so did messages and nogoods. `journal/reviews/measurements-before-0.7.0.md` has the final figures.

## What went wrong

1. The audit of a prior refutation and the audit after the same attempt's own refutation both used round 1. An agent that had not
   heard of the decision answered from the wrong log, and 14 of 1,200 fault seeds failed P10. The prior audit is now round 0.
2. A deferred operator's new revision preempted a nightly run that did not admit it, for ever: 2 of those seeds.
3. The leader did not tell the refuter about an attempt that carried its refutation. The benchmark hid this, because the search
   soon reached the refuter. A safeguard test that would not fail without its safeguard showed it.
4. `Audited` named its attempt by number. That was harmless while it only reported, but a delayed one from a lost lineage
   could now decide an epoch. It carries the whole id. Found by reading.
5. A token outlives the sharing of its cell, and its truth would tell the former neighbour about that cell. Found by reading.

## Checks

The nogood checker follows premises across attempts. A nogood with inherited premises must be implied by the problems of all the
attempts in its derivation together, and any other by its own problem, as before. The refutation checker is unchanged.
`tests/core/test_reuse.py` shows a wrong verdict without each of four safeguards: the audit itself, its step checker, current
links, and ignoring the link to a peer that counts as offline.

With a step checker that accepts everything, 30 of the first 300 fault seeds report a wrong verdict. Every seed that ends
unsatisfiable also repeats its audit from the stored rows.

| Fault seeds | Commit | Failures |
| --- | --- | --- |
| 10001 to 14000 | 9169ae8 | None |
| 24001 to 24900 | dcf3917 | 2 livelocks of rejoining operators, from [the retry rule](leader.md) of 678ae4d. Fixed in 1d4ae31. |
| 420001 to 423000 | 1d4ae31 | 1 epoch that went back a revision after a restored disk. The released leader had the same rule. Fixed in f43020e. |
| 30001 to 33500 | 1d4ae31 | Seed 32361, below |
| 40001 to 43500 | f43020e | None |
| 50001 to 56000 | 881c8de | None |

In the last batch, 768 seeds inherited nogoods, 481 derived from them, 2,192 decided an epoch on a prior refutation, 927 rejected
one, and 826 audited such an epoch again.

**Seed 32361.** It does not involve reuse. A delayed `Sync` of a dead process got a revision admitted that the operator's
restored disk lacked. The running agent had no request, joined on a frame without confirmation, and offered its solved
declaration. A neighbour took that link as current, and derived a nogood about a cell that the admitted revision had deleted. Only
the owner can resolve that literal, and its confirmation makes it rejoin, so no verdict can follow. That argument fails if the
deleted constraint excludes the channels whatever the owner's value, so it was fixed: an offer now says whether its sender is
confirmed, and only such an offer makes a link current. An agent that is asked for its end first gets the confirmation.
