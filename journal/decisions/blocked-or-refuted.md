# Blocked or refuted

## Problem

A fixed member outranks every agent, so a dead end names its channels whenever they are one of the reasons. The empty nogood then assumes them, and the change
was `blocked` for as long as that member stayed offline or lost, even if it had no solution anyway. Loss seeds 3000063655, 3000089476 and 2011005113 failed at 50d8710.

Those seeds failed only because the checker did not count their blocker as lost. It accepted every other such change. With an oracle that demands a solution without the lost
members, 5 of 270 loss seeds failed. 3000063655 was never of this kind: its change fails only through the lost member's list, so no product can refute it.

## Options

| Option | Outcome |
| --- | --- |
| Solve the owner's document alone | Rejected on reading. It misses a contradiction with online neighbours. |
| Search again without the fixed members, in an attempt that never commits | Rejected. Its values would not be values by P5. |
| The same, but the votes check the omitted links, and a candidate that fits commits | Chosen: the *relaxed* attempt. It is the search with the fixed members ranked last. While nothing else changes, its candidate does not fit. |
| Alternate relaxed and ordinary retries | Only for repairs. A change would wait for a relaxed search, which can be far harder than the blocked one. |
| An agent aborts once its own candidate misses a fixed member | Rejected. The others may still refute it. The leader aborts when the set of votes is closed. |
| Keep the constraints with the lost cell, and give that cell all channels | Adopted later for a member with its [shared record](shared-records.md), which confirms them in the audit. Rejected without it: they bind by the consent in the lost document, and an unverified link can be of another history: in 3000063655 it has revision 4, and revision 3 is in force. Across two neighbours, only the lost member knows both constraints, and it has no list to search. |

The Spin models are unchanged, because the commit rule only gains a reason to abort.

## What the first version missed

| Case | Found by | Rule |
| --- | --- | --- |
| An owner waits for a pending relaxation, which a lost member blocks, and fails with either revision. | Reading, then `--losses` 4000018779 at 6abb063 and pinned seed 420005527 | The leader opens a relaxed attempt for both. |
| The nogood of a repair names a fixed member, so two contradictory states were never suspended. | Reading | A blocked repair alternates with a relaxed one. |
| A clock jumped by 100,000 s during a relaxed attempt, so the next was due after twice that. Ordinary retries had the same pause. | `--faults` 4000066367 at 30417fd | The pause is at most 300 s. |
| Votes that cannot commit displaced those that a lost epoch may have committed. | Review | They are not stored. |

By reading, one case remains: if the changes that an owner waits for contradict each other without it, their proof does not refute the owner.

## Cost

A change stays blocked by an offline member for a simulated hour, among six operators that all constrain each other. Eight instances, one run each. The blocked search ends at the
initiator and the relaxed one moves the neighbours, which is the worst case for the ratio.

| | Without relaxed attempts | With them |
| --- | --- | --- |
| Messages in the hour | 930 | 3,867 to 6,700 |
| Shown (cell, neighbour, channel) triples after 5 s | 36, the channels in force | 51 to 76 |
| After the hour | the same | the same |

The repetitions take the same values there. A hard relaxed search draws random ones, and shows what any long search does. That was not measured.
