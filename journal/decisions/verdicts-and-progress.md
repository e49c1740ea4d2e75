# Wrong and missing verdicts in 100,000 seeds of 0.4.0

## Problem

The last sweep of [fault-tests.md](fault-tests.md) left 13 seeds with a wrong or missing verdict. Each was run at every later commit. A cause counts
as removed only if the seed turns at one commit, the two traces agree up to the fault, and a scripted test fails on that commit's parent.

| Seeds | Finding | Cause | Fix |
| --- | --- | --- | --- |
| faults 900086145 | P3 | A participant restarted just before the audit ended. A repeated request started a second core, whose audit failed, and the leader took the roles of the accepted proof from that core. | 6ac4d75: the proof stores each participant's `boot_id`. A first-round report of another start voids it. |
| losses 900018053, 900032035 | P3 | The test cluster's leader refuted every member after a refuted first solve, and extended that to later saves. | 1524a45 deletes that policy. The members join as ordinary changes. |
| losses 900021670, 900064465, 900079870 | stays refuted | The same, after a registry from before the first solve came back. | The same. |
| faults 900096497 | livelock | An epoch changed the link to a fixed peer, so the search waited for a peer that gets no frames. Its requests to detach that peer counted as progress. | f35dd15 removes both. |
| losses 900091416 | a removed name stays listed | Only an attempt at the saved revision could undefer a name, and that was refuted or blocked. | e434c83: a repair undefers an absent name. |
| losses 900054024 | P10 | Two proofs used different versions of one cell, and the explanation showed the one in force. | e434c83 ranks the cores. |
| losses 900055423 | `op/*` | After a lost disk the neighbour lacked the owner's end in force, so it could not take the difference. | fd27ec5 seals that end too. |
| faults 900055893, 900079547, 900011737 | no verdict, livelock | Slow searches: see below. | **No commit of these.** They already passed at 1900b0f, whose search has another schedule. |
| faults 2015001861, from a later sweep | `op/*` | A delayed nonce of the neighbour's earlier store replaced the right one. The neighbour offered its nonce only if the owner declared constraints. | It offers it for every exclusion that it could not open. |
| losses 2023002212, from a later sweep | a deferred link stays unverified | It was rightly blocked by a lost member, but each search took 100 s and the next began at most 16 s later, so no status showed it. | While the blockers are offline, a retry waits for twice the search's duration. |
| faults 3300201144, from a later sweep | P3 | A delayed `Sync` from before a restart replaced the owner's session and ended an audit. The leader refuted revision 2, which does fail, for 0.1 s, although it had been told of revision 3. A participant's relaxation could be missed in the same way. | A new refutation waits until each connected participant has echoed its session's id. Comparing with the known saved revision was rejected: the leader does not take that from a session's first `Sync`. |

`tests/simulator/test_pinned_seeds.py` runs them all. The last fix left one case: a participant whose delayed `Sync` is its last one before it disconnects. The
refutation then stood until it returned. Remembering such participants was rejected, because a new leader forgets them. The wait is now earlier: such a `Sync` ends no audit, and
takes back no relaxation and no owner's revision, so the stored roles can be trusted. Ignoring it altogether was rejected, since it may void a proof and answer a read.

**Open: losses 2011005113.** A revision has two independent contradictions: one cell conflicts with the fixed channel of a lost member, and another has only a withdrawn
channel. The search reaches the first, so the change is `blocked` although it fails alone, and every retry repeats that. Not tried: after an empty nogood that
depends on fixed channels, search once more without the constraints on them.

## Searches that outlast 600 s

The first guess was a deadlock of a region, because the traces end in thousands of lane values of one wave. But dead ends went on at one to three a second, and
with a longer limit the three seeds ended after 978, 701 and 690 s. All have 14 operators and 15% loss. This kind then failed 4 of the next 18,000 seeds.

A lost frame blocked its stream until the retransmission timeout of 2 s. A region sends ten frames a second on each link, so its links were blocked most
of the time, and backtracking shares them. Without regions the three seeds took 207, 308 and 291 s.

Forty plain seeds with 15% loss and an unsatisfiable colouring of at least 12 operators, simulated seconds from the last edit to the last verdict:

| Variant | Mean | Median | Worst three |
| --- | --- | --- | --- |
| Before | 159 | 130 | 500, 530, 620 |
| The receiver reports a gap, and the sender retransmits at once (chosen) | 100 | 70 | 270, 310, 480 |
| That, without regions | 112 | 70 | 320, 350, 380 |
| That, with timers of a quarter, and no longer ones in a cold solve | 52 | 40 | 140, 180, 240 |
| The chosen one, with the derived state below and [joint-attempts.md](joint-attempts.md) | 98 | 90 | 240, 250, 290 |

Of 200 such seeds with faults or losses, which is all that 48,000 seeds contain, the slowest then took 260 s. A gap costs nothing over TCP, where only a dropped connection or a full queue loses a frame. Shorter timers would cost acknowledgements in every
attempt of every real cooperative, so they were not taken.

## The state of a change is derived

`change.py` had eight events and a transition table, and a missed event was a lost wake-up: the end of a proof and the return of a deferred member each needed one.
A verdict is now a function of the applied epoch and the proofs, and each step derives the other states from the open attempts. Only a closed attempt's
outcome is remembered, with the time of its retry. An attempt that was blocked after a timeout now also lengthens the next one's timeouts. Before, a
change that kept timing out on an online peer was retried with 4 s each time.

The owner of a refuted revision likewise no longer follows presence and link events to learn that a neighbour's nonce may have changed. It asks only for a nonce that it
lacks, and a neighbour that cannot open an exclusion offers its own. Dropping the owner's request altogether was considered and rejected: every newcomer's
first result would read `operator/*`. Dropping the link event was a mistake: in chaos run 2000000139 a neighbour with a new disk offered its nonce before the link had it,
and then waited 10 s for its next offer. The owner seals again when a link changes.

## Compatibility

The new stored fields are trailing ones with defaults. Archives that 1900b0f wrote are now in `tests/compatibility`. They showed that another
commit had changed the type of a log entry's field, so that no registry of 0.4.0 opened; 5531c93 fixed that. An exclusion that 0.4.0 sealed does not open any
more, and reads `operator/*` until its owner has sealed it again after its own upgrade.

The wire version rose to 5. An agent of 0.4.0 could not open a new exclusion, and would keep `operator/*` after its upgrade, because the owner's ciphertext would not change.
