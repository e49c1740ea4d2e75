# A variant allows no violation that every saved revision forbids

Status: built.

## Problem

A variant mixes the lists and rules of several revisions. One revision can keep two cells apart by their lists and the next by a rule, and the mix has neither.
The agent guessed which saves replace a rule, from the cells that they name. Three testers in a row broke that guess, in both directions.

## Options

Only the first and the last were built.

| Option | Outcome |
| --- | --- |
| Hold a rule's edit with each held rule on two of its cells | It missed list edits and chains of rules, and held saves that only tighten a rule. |
| The variant's channels must solve one whole saved revision | No two independent list edits could then pass each other. |
| A relaxation waits for every earlier held restriction among the cells that rules connect | Sound, but rules often connect all cells of an operator, so one typo would stop every list edit. |
| Search the variant with the held rules as restrictions, like held locks | It would hold the least. But a neighbour could be refuted by a rule that no revision in force has, and clients could not rebuild the document from `held`. |
| Decide implication between the documents with SAT | A refuted revision implies everything. It also takes a solve for each pair of cells, in the event loop. |
| For each rule that the variant lacks, look for channels that break it and that no saved revision allows | Chosen. It is local, and uses only the definitions of the rules. |

## Details

- **Every revision** is meant literally. The units lose their order when saves merge, so each pending save stores the lists and rules that it replaces (`rule_history.py`).
  A harmless removal of a rule comes into force, and the rule still protects against a later list edit. Beyond 128 rows, two are merged.
- **Revisions count** back to the last one that equals the document in force on the rule's cells. An older one may allow what the operator has since forbidden.
- **A rule that is already broken** would forbid every edit of its cells. A separation therefore protects only the distance in force, and another type nothing.
- **Chains.** A revision also forbids channels that leave a third cell no channel, through rules that tie cells together. The first version discarded a conflict that
  one channel causes alone, and found such a conflict through the other cell's one-channel list. The other cells of the rule now stay unassigned in that test.

## Measured

On simulated agents, with six random saves beside a blocked or a refuted one: the guess failed 37 of 120 runs, and the check none of 800.

## Costs and limits

- A list edit beside a refuted rule came into force in 0.7.0. It is now held if it lets the rule's cells come closer than they are, also if its list has a harmless channel too.
- A rule whose check exceeds about 0.3 s holds the pending saves on its cells.
- Cells that no rule has named together since the held save may get one channel. Disjoint lists alone declare no conflict.
- Constraints with neighbours are not checked in this way, because the neighbour's list is unknown. A blocked constraint on a cell in force is never left out, and a
  refuted one is reported to both ends. The removal of a constraint comes into force beside a held list edit of its cell, since a withdrawal must not wait for other entries.
