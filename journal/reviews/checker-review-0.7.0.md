# The checkers that changed for 0.7.0

Status: current up to ff982f5d, and up to 7300d371 for held saves.

A language model that wrote none of these changes read the diff of each, and asked which fault could now pass. Where it doubted, it seeded a bug into the
product and ran the checkers. All other verdicts are by reading. It wrote `testing/air` and the simulated radios, which this review therefore leaves out.
[The exemptions](checker-exemptions.md) are the list to keep current, and [the review of the tests](test-review-0.7.0.md) covers `tests/`.

No timeout, limit or seed of a fault test was relaxed. One seed was pinned (168), and faults at one instant are now 1.5 ms apart.

## Gaps that were found

| Commit | What could pass | Evidence | Since ace67087 |
| --- | --- | --- | --- |
| 31faf57f | A member without a document was left out of the snapshot. | A seeded empty store that never reports passed. | Caught |
| 9f7b448d | The history checker believed any `outside_band_plan`. | 1,390 such lines in a history gave no violation. | Caught, with 661 violations of P1 |
| fc693ac7 | A chaos run deferred any frozen member that was blocked for 8 s, before an oracle had judged it. That changed the workload. | Reading | The oracle must accept the state first (by reading). |
| a3399e9f | Exclusion E2 excused a member for the rest of the run. | A seeded freeze of an intact store, long after the loss, passed. | Caught |
| c8fac736 | The check that no store is behind without a lost disk was often off. | It was off in 20 of 66 seeds without a loss. | Narrowed (by reading) |
| b2a1ec44 | `_is_superseded_by_freeze` had no row among the exemptions. | Reading | Kept, and listed |

A seeded store that forgets to adopt the earlier terms of its constraints was caught before these corrections, under P1 and P11.

## Verdicts

| Verdict | Commits | Note |
| --- | --- | --- |
| Stricter | c8fac736, 669610b4, 9c59d94c, 94a2bb2f, e115b01d, 3a8e842f, ff98e208, 68755a90, ace67087 | Apart from the gap above. Runs are judged from the clients' writes and the faults, and no longer from the agents' stores. |
| Stricter | e6ec8262 | It removes the exemption for an outdated end, and adds lost saves and freezes. A move that nobody has heard of counts as made. |
| As strict | 554f5f6e, 1490d793, f13f968d, 34eed891, d85e7e48, f9589c36, 6b4433b2, bc6ed6e2 | They follow new names and interfaces. |
| Not judged | bb208fe2 | The model of the shared records was not run. |
| Looser, and the old check was wrong | 8100aaff, 06871e8a, 4bd0fbd5, 2325efd3 | A member cannot answer from, or protect, a state that it was never told. |
| The same | 4e457017, 0b673526 | The oracle lacked members without a document, blocked completions, and channels that own rules force. |
| The same | 05559dc4, 7daa0f44 | The simulated operator does what the agent's error asks. 7daa0f44 excuses a missing document for any file that lists a withdrawn channel. |
| The same | ff982f5d | A backup of a frozen store is frozen. It applies only to a member that gives no channels. |
| The same | bc5cb059 | It applies only while a refutation is a copy from an old registry. It no longer requires that the owner has not reported, and compares the repeated verdict by revision only. |
| Looser, with a gap | 31faf57f, 9f7b448d, fc693ac7, a3399e9f, b2a1ec44 | See above. |

## Held saves

These changes add the checker of held saves, five seeded bugs, and a mix that goes on editing refuted documents. The old checkers assumed that a refuted revision
puts nothing into force, so they had to change. They were reviewed before they were merged.

| Finding | Evidence |
| --- | --- |
| No checker required that a save is held whole. | With each entry of a save as a unit of its own, 184 held seeds made 551 such splits and no violation. 14 of the 31 scripted tests of held saves fail with that bug. |
| The agent's own `waiting_for` can turn off `check_held_saves`, without an oracle. | It names a frozen member or a withdrawal only rarely: in none of 1,748 checks of 104 seeds. |
| `_check_withdrawals` excuses a move off a channel that any band plan withdraws, also a later or an ended one. | Reading |
| The history checker does not require that an independent save comes into force. | Reading. Only the simulator does. |
| Five exemptions have no row. | An acceptor's `excluded` beside a refuted declarer; cells of unverified neighbours as private; `_removes_protection`; a held lock on a withdrawn channel; the extra nightly run after a cancellation |

7300d371 closes the first and the third, and adds the rows. The seeded split is now caught. The second and the fourth remain.
