# A refuted save holds only itself

Status: built.

## Problem

A revision was in force whole or not at all. One locked cell kept its operator's other cells on withdrawn channels. One mistyped distance
suspended all five acceptances of a neighbour, and made that neighbour `unsatisfiable` for its later saves too.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| What is left out? | entries; saves | Saves, because a patch is atomic. Acceptances and moves into the band plan are single, because nobody saved them as a group with one meaning. |
| Who decides? | the operator; the agent, from the proofs | The agent. The cores already name the entries, and the newest save in each is the one that broke a solvable document. |
| What does the leader know? | the held entries; a second revision; an opaque number | A number in the revision. The leader already handles a part of a refuted revision for deferred links, and entry names stay private. |
| How is the rest tried? | a change of its own; a repair | A repair, which already runs beside a refuted revision with its own backoff. |
| Whose entry is held when an acceptance has no room? | the declarer's cell; the acceptance | The acceptance. The declarer's revision is in force, and removing its cell would race with the acceptance. |
| What does an answer say? | the variant's document; the held entries with a revision each | The entries. A checker then needs only what the client wrote and read. |

A variant's number ends in a keyed checksum of its held entries. Two copies of a store thus cannot give one number to different variants.

## What the simulator found

- A move off a withdrawn channel can have the same held entries as the variant in force. Under that variant's number the cell may stay, so the agent
  committed the same state without end. Such a move now gets a new number.
- A store that was copied between a save and its variant had the last revision, so it was not frozen. But it lacked the document in force, and blocked
  its neighbours until its operator corrected the held save. The entries cannot go into the shared record, which has nothing private. The store now
  searches its pending saves for the set that matches the checksum.
- A variant that is blocked or cancelled needs the same states as a change, or a wait for its verdict never ends.

## What a second reader found

- **A proof's core can have several independent contradictions.** Holding a minimal set for the known cores then tried every subset: 15 attempts for 4 impossible
  acceptances, and no end within 200 s for 10. The held set now only grows until the rest commits, and units are then released one at a time. That takes two attempts for each.
- An acceptance that was saved with a new list for its cell was held alone, so the cell took the channel that the acceptance forbids.
- A later save could remove terms whose replacement was held, and no guard reported it.

## Not built

Variants take no part in joint attempts, a first revision has none, and the rest is not split further when it is blocked.
[Protocol](../../docs/protocol.md#held-saves) lists the effects.

## First revisions and replacements

A first revision is one save, so as one unit it could hold nothing less than itself.

| Option | Outcome |
| --- | --- |
| Hold single entries | Wrong. The variant retuned a cell without its held constraint, onto the neighbour's channel. Holding only the cells whose `current` was outside their lists did not suffice: the independent check moved one through a rule. |
| Lock those cells on `current` in the variant | A neighbour's change would be refuted by a lock that no document has. |
| Hold an entry with its cells that are on the air, and their other entries | Chosen. Those cells are as unprotected as before, and the independent ones come into force. A new cell stays in force, because clearance keeps it off. |
| The same for a replacement, or after a readmission | Rejected. A held entry must keep its version in force, and a lost disk has no such version of a rule. The member would leave its freeze, and neighbours could then move its cells against a rule that the radios still need. |

A variant that holds a newcomer's only acceptance creates no link, so the result could not name the excluded constraint (held seed 42). Naming every held acceptance
was wrong for names that declare nothing (six of 120 seeds). The variant now stores the names that its proofs showed.

Seed 1373 held a save that shared a private cell which could not leave a withdrawn channel. Releasing a unit now also tries holding such moves, which cost nothing.
