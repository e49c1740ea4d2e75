# A band plan does not test private cells

Status: built.

## Problem

An agent with a cell on a withdrawn channel saved its document again, or reported `outside_band_plan`. An administrator could bisect:
five plans found the channel of a private cell among 32.

## Options

| Option | Why not |
| --- | --- |
| Hide only the condition `outside_band_plan` | The new revision, the vote and the refutation give the same answer. |
| Move private cells outside the epochs | The values of an epoch would change (P2). |
| Every member saves a new revision for each plan | Revision numbers are the operators' own, and a private cell without a channel is still refuted in public. |
| Every member casts one locking vote for each plan | Chosen. |

A private cell without a channel stays where it is, as it did under a refutation. Its result is `incomplete` and names the cell.

## Cost

- Each plan costs one vote and one registry write for each member.
- The administrator no longer learns that a private cell transmits outside the plan. Only its operator does.
- Under a plan, every participant of a proof says that it uses the plan. A plan that adds a channel therefore ends every proof with an offline participant.

[Privacy](../../docs/privacy.md#what-a-band-plan-shows) lists what a plan still shows.
