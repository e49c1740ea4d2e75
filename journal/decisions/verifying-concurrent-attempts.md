# Verifying concurrent attempts

## Problem

The Spin model had two agents, one open attempt and no refutations. The simulator checked liveness only after healing, which is
how 246,000 seeds missed that one typo stops everybody. The new protocol also changed what the checkers can assume: an attempt's
problem changes while it runs, and an epoch leaves out refuted revisions.

## Models

One model with votes, logs, sessions and proofs was not attempted: the commit rule alone takes 10.6 million states with three
votes. There are four, and each assumes what another checks.

| Model | Abstraction that keeps it small | Largest exhaustive search |
| --- | --- | --- |
| `commit` | No attempt ids: any votes of distinct agents may commit together, a superset of the real behaviours. Link ends are bit masks. | 23.3 million states, 58 s (`MEMBERS=7`) |
| `refutation` | A revision pins one channel, so the oracle is an equality test. Any valid set of revisions may commit. | 5.1 million, 19 s (4 saves, 3 channels) |
| `session` | One agent. A log entry is a bit. | 41.6 million, 145 s (3 sessions, 3 epochs) |
| `leadership` | Only epoch numbers. | 83,000 |

None found a violation in the code's design, and each of the 41 switches gives one. With three channels, `refutation` passed
without two of its safeguards: a participant could never move by itself. A fourth channel costs three times the states.

Three safeguards are needed in a model, but have no scripted race, because the code has a second defence that the model lacks:

| Safeguard | Second defence |
| --- | --- |
| A new leader's version floors | A vote needs the new session's id, which arrives with the missing epochs. |
| A commit waits for the sync that names its revision | A sync older than the revision in force voids the sender's proofs. |
| Both ends register a used constraint | In the scripts that were tried, the end that had deleted the constraint never derived the next step. |

## Review of the checkers

| Weaker than in 0.2.0 | Now |
| --- | --- |
| Documents came from the agent's own rows. | Each must be one that the client submitted. |
| The final snapshot compared only revision numbers, which a restored store can reuse. | It compares documents. |
| No oracle on the revisions in force, which matters when a lost disk hides an answer. | Restored. |
| Renumbering and blame were excused by any lost disk in the run. | Only by that operator's, and blame only while it lacks its revision in force. |
| Pending answers, and verdicts of a recovering agent, were not compared with their epoch. | They are. |
| P9 rested on the nightly run, which no longer searches. A search that forgot its committed channels passed. | Every solved seed adds an unconstrained cell. |
| No check of nogoods. | See below. |

Checking only the attempts during which no epoch is decided would skip the concurrent ones, where the bugs are. Instead a
nogood must follow from the conjunction of every version of each document and link that the attempt can have used. Each step
holds on one version, so this has no false alarms, and it is exact unless something was relaxed meanwhile. Short attempts write no
log, so the recorder also takes nogoods from the wire.

A refutation is also checked against the latest saves. The leader may not know a save yet, but it does once a later read has
returned, so some combination of saves from those onwards must be unsatisfiable. Enumerating the combinations in order of
revision took over 20 s for one liveness seed. Starting from the covered revisions takes one solver call in most epochs.

## Faults found

| Found by | Fault | Fix |
| --- | --- | --- |
| A script | A link that is rewritten more often than a round trip starves a change that needs both ends. Its votes never balanced, so they never counted as stale, and no reservation began. | Any settled attempt counts its conflicts. |
| A script | A cold solve reserved everything for 8 s at each start, also while a stuck member kept it from committing. | It reserves only once it is settled. |
| 23 of 3,580 seeds | After a refuted first solve, removing a member decided an epoch that refuted a satisfiable set. | Any epoch brings the refuted set up to date. |
| 1 of 200 fault seeds | A joint attempt that was blocked on a third waiting member was retried as a pair for ever. | Its blockers become dependencies. |
| 1 of 5,000 fault seeds | A participant restarted during an audit, so the digests could not cancel. Agents outside the proof searched on, and their progress postponed the timeout for ever. | Once an audit reports, only auditors' progress counts. |
| 1 of 62,500 | A change stayed refuted by a proof on another operator's saved revision, which was refuted itself. | A proof is void if an owner is not an initiator. |
| 1 of 62,500 | A proof stood just after a participant's removal, probably through a delayed sync. | A participant without a revision in force can only be an owner. |
| 3 of 62,500 | A repeated audit picked a redundant constraint that its other end had deleted, or lacked the key of a link that was never committed. | Only the first round registers entries, and it stores every link whose key it used. |
| 1 of 6,000 fault seeds | After a cancelled first solve, its leftover proof kept a refuted owner from telling its neighbours what is excluded. | Only a first solve alone needs no exclusions. |
| Reading three what-if failures | The local what-if said that a change fits, and the save retuned a neighbour, because the own cell had 12 constraints or a retuning cost. | The first decision tries own cells alone. Over four streams of 500 mixed changes, 353 cells were retuned against 359. |
| The disclosure test | One accepted `offset` and one change showed all 8 channels of a list whose owner had the higher priority, as values. | The end that asks for the change rises above the other. |

Four kinds of failure were the new checkers' own. An old registry cannot know the saves that its lost history knew. A nogood
that assumes an offline operator's channels makes no claim about the committed ones if that operator took part, which 0.2.0 had
excluded too. After a peer timeout, a save may spare a neighbour that the what-if retuned. A timeout of 600 s, in place of 1,800 s,
is too short for a seed that throttles each agent to 8 frames a second.

## The liveness mode

The timeout of 3 s is below the peer timeout of 4 s, so a change that waits for a faulty neighbour even once fails. The same file,
run against a9e4e19 with a write failure repeated in place of the full disk, fails 48 of 48 seeds, with 5,263 of 5,808 requests
late. With the faults off it fails none there, so the timeout is not what fails it.

A change that no attempt decides is modelled by withholding its owner's votes. A really hard search would cost minutes of CPU in
each seed. `tests/core/test_isolation.py` covers long searches with a wrapper that delays the real one.

## Disclosure

The old canary was a channel that a rule excluded, so no search would ever have named it. The decoder now reads the wire, inverts
each wide literal under the link's constraints, and counts the listed channels that result. Its first version found more than the
agents reported for a few pairs. Both causes were its own: a literal under several constraints does not say which cell it
bounds, and an interval that is clipped at channel 0 bounds nothing. Such ambiguous channels count in the published figures, but not
in the comparison with an operator's own counts. The figures are in `docs/privacy.md`.
