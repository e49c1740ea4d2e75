# States and causes

## Problem

Tried as users, the pages and commands disagreed with each other and with the facts. Each had its own texts, and several states stood for
more than one situation: `blocked` also meant cancelled, and "waits for consent" also meant declined, refuted or misspelt.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where do the texts live? | `model/glossary.py`, served to the pages as a module | Sentences in API replies, which scripts would have to parse |
| Where are an unbound constraint's causes? | In the status, derived when it is read | In the result: presence is no part of an epoch, whose answer must never change |
| Why did a cell move? | An own edit first, then a constraint, then a rule with another moved cell | Every violated entry: after a swap, each side then blames the other |
| What does `get` give without a coordinator? | The status `unconfirmed`, in the commands only | The same from `/assignment`, which must never give an older epoch as the latest |
| A preview of a swap's second half | Undecided, naming the participants whose saved revisions lack an entry of the proof | A joint what-if, which would need a new kind of attempt and the other operator's budget |
| Which replicas are down? | Those that the registry has seen beside another one | The published addresses, which may be a balancer's, or two for one replica |
| Who converts a typed frequency? | The agent, in any merge patch | One more endpoint for each field of the form |
| Where is a search's history? | In the leader's memory, outside `core`, from one bit of each progress report | Counts of violated constraints, which the leader does not get |

## Wrong guesses

- A search first counted as stalled after 60 s without a new peak or a new low. On a 5-colouring of 220 operators near the threshold, the
  count wandered between 94 and 142, kept setting small peaks, and was not stalled after 90 s. Only a doubling resets the timer now. The
  samples also began with zeros from before the first report, which looked like a solved problem.
- Causes were first found with `holds`, once for each moved cell. One separation of 300 cells that all moved took 1.9 s, and with
  `get_conflicts` 0.16 s. At the limit of 2,000 cells in one rule, all moved, it still took 12 s, so a budget leaves the later causes `unknown`.
- The simulated operator recognized a cancelled change as one that is blocked by nobody. With the new state it stopped retrying, and about a
  fifth of the seeds failed P6 until it read that state.

## What the tests of the causes found

A revision that defers an offline member is in force without its entries for that member. `revert` saved that reduced document, and so
deleted them. The deferred member also made every local what-if undecided, which at 1% offline is every what-if of a hub.

## Measurements

One run each, on `chanmesh cluster up` with 3,001 operators in three processes, on a shared 32-core machine at a load average of 22. The hub
has 50 cells and 5,000 constraints with 3,000 neighbours. A command's time includes about 0.6 s to start.

| Action | Time |
| --- | --- |
| `apply --dry-run` of a first document | 1.0 s |
| `accept --all`, the preview | 1.3 s |
| `accept --all --yes --wait`, with 176 voters; the hub kept every channel | 2.5 s |
| The operator's page: loading; "Try accepting all" | 0.5 s; 0.8 s |
| The cooperative's page: loading; finding a member | 0.25 s; 0.8 s |

The worst gap was length, not time. `status` printed 5,008 lines, and a preview's verdict stood above 3,000 rows. `status` now prints 20
requests, and the rows come before the verdict.
