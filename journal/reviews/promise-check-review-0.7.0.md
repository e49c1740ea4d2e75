# The second reading of the promise check's changes for 0.7.0

Status: current up to d1a84f62. One exemption is still too wide.

The author of [the review of the checkers](checker-review-0.7.0.md) also changed checks. A language model that wrote none of those changes read them, and asked of each whether
a violation that the check reported before could now pass. It also read the exemptions of the observation mode again. A verdict is by reading, unless it names a test or a run.

## Looser, and narrowed

Each history was built by hand. It passed the check as committed, and is now reported.

| Commit | The violation that passed | The check now |
| --- | --- | --- |
| 8000e0b6 | P3. With every member online, a refutation outlasted its band plan for any time, if it ended before the next checkpoint. | The exemption ends once 5 s have passed without a fault since the last plan or announcement. |
| 8000e0b6 | P3. A false refutation of a later revision was judged under the plan of an earlier revision's refutation, if its first epoch was not checked. | The confirmed refutation must be of the same revision. |
| 0b55bc53 | P12. A `solved` neighbour took a lost member's channel after the loss, and the member returned on another one. Any joint epoch of other members before the loss excused that. | The epoch of a change counts only if a neighbour's state changes in it, the member has a pending save, or a plan has withdrawn channels. |
| e3326090 | P9. A refuted save retuned a neighbour, and had a new acceptance that the channels already satisfied. | The channels before the save must violate the acceptance. |
| a6b7b163, d1a84f62 (`checkers/observation.py`) | An observed cell without `current` was retuned in the mode. Without radios, it only had to declare a constraint in any save. | A cell that was observed in the previous state never counts as unstarted. |

The tests are in `tests/test_promise_check_exemptions.py` and `tests/simulator/test_checker_exemptions.py`. The narrower checks report nothing new in 83 recorded histories, which include
the three that led to 8000e0b6 and 0b55bc53. Seed 31002921 still needs the what-if exemption, and passes. Of 223 seeds with `--observation --faults`, only the known seed 20 with `--losses --radios` fails.

Three gaps remain.

- After an epoch in which a lost member may have voted, the check believes the channels that the member returns on. P13 still checks the radios against the lost ones.
- A violated acceptance excuses the retuning of any operator, not only of those that it reaches.
- The check of the mode believes an agent that leaves a cell unobserved, if that cell has no `current` and declares a constraint.

## Looser, and open

a6b7b163 lets `checkers/completeness.py` accept `blocked` if `observed` changes on a cell that is shared on an unverified link to a frozen member. Without that exemption, seed 15 with
`--observation --faults --losses` reports "P6: opa2 is blocked, but the revisions of ('opa2',) fit the fixed channels", and so does seed 5 with `--radios` added.

In both, the blocked revision is the agent's own save of the cut-over, and no cell has to move. The checker already accepted that only removals commit on such a link. But an operator chooses
those other changes, and here it has chosen nothing. P6 says that a change which fits the fixed channels commits, and `docs/operations.md` says that a frozen member's neighbours move around it.
The exemption therefore hides a limit of the product. No channel or verdict is wrong. Whether the member's later saves also wait was not tested.
The product has since been [fixed](../decisions/observation-mode.md#a-cut-over-beside-a-frozen-member), and the exemption is deleted.

## The other commits

| Commit | Verdict | Reason |
| --- | --- | --- |
| e88e0bc2 | Looser, and justified | The excused 404s are a subset of those that were already excused from the cold start on. The results before the revocation are still checked for P2. It had no test, and now has one with the two nearest violations. |
| cb44cc21 | As strict | The sort is stable, and only reorders events of one instant. A radio on its `current` now also counts against a start of that instant. |
| 2d6eda5a | Stricter | The fallback applies only where the member had no document, so P1 and P13 now see it. A decision that is dated 198 s before its write gets the same reports as before: no check bounds the clock's lag. |
| 5a2e6ab7 | Stricter | Targets before the last confirmation no longer excuse a stop. It adds the unconfirmed channels that the radio was on, which the agent must assume. |
| 93e54482 | Stricter | It narrows five exemptions. Pins now outlast a failover, but only for an offline or frozen neighbour, as `docs/recovery.md` says. |
| 9c05f0d5 | Stricter | It adds the deferred constraints, and a frozen member needs a disk fault. |
| 2e14f46c | Stricter | It adds checks. Its two exemptions need an announcement. |
| 9fe2783f | Stricter | It adds the new rule forms, and judges the others as before. |
| 22a743d0 | Stricter, with a gap | Without `--observation`, M2 and P1 reject any conflict. But the comparison of documents ignores `observed` in every run, so a stray mark is reported only through its effects. |
| cd3445f7 | As strict | Only the sabotages changed, and no assertion. |
| c6d35917 | Stricter | It adds two tests. Neither checks that the announcement precedes the step. |
| 1139f0d4 | As strict | The assertion and the sizes are the same. The document is patched in, so the test does not cover a save that makes it large. |
| 050c3a01 | Stricter | This verdict is from the resulting `checkers/observation.py`, and not from the whole diff. Its checks apply only to runs with a mode. |
| d89ab7f9 | Looser, and justified | In the mode, a radio may be told only the target that it had when the mode began, as `docs/operations.md` says. P13 still checks that start. Band-plan rules are no longer conflicts, which is stricter. |
| a6b7b163 (`air/progress.py`, the lock, the workload) | Looser, and justified | A cell that stays observed may miss its target, and a lock wins after a lost disk, as P12 requires. No safety check changed. With radios, the mix no longer edits `current`, which is less coverage. |
