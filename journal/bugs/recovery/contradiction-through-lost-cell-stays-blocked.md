# A contradictory change stays `blocked` instead of being refuted

**Found** in the project's own journal ([blocked-or-refuted.md](../../decisions/blocked-or-refuted.md)), and reproduced in process.

**Trigger.** Its constraints fit no channel at all of a cell whose owner has lost its document.

**Cause.** They bind by the consent in the lost document, so the relaxed attempt omits them.

**It breaks P6:** "only one that needs them to move is `blocked`". No move of the lost member's channels gives this change a solution. Only a withdrawal of its consent does.

**Failed attempt.** While the neighbour's presence was `recovering`, a prototype gave the pending revision implied rules: they forbid the pairs of own channels that fit no channel of
the lost cell. The test's change was refuted, also after a restart. But the lost member takes no part in that proof:

| Case | Result |
| --- | --- |
| The lost member saves a document that withdraws its consent, while the owner is offline. | The owner stays refuted, although the latest saved revisions have a solution. Without the prototype nobody is refuted. |
| The lost member goes offline. | The verdict returns to `blocked` with no change of any document, because presence is only advice. |
| `explain` | It names rules that no document has, and neither the constraints nor the neighbour (P10). |

It also cannot cover the constraints of two neighbours on one lost cell.

**Fix.** The lost member confirms the constraints from its [shared record](../../decisions/shared-records.md), so it is a participant of the proof, and its next save can end it.
The constraints of two neighbours on one cell, and a member without its record, remain open.

**Test.** `tests/recovery/test_recorded_ends.py`.
