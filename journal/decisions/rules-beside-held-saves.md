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
- **Chains.** A revision also forbids channels that leave a third cell no channel, through rules that tie cells together. Only a contradiction that exists without those channels is
  discarded. Discarding one that a single channel causes was wrong: a list edit of a duplex partner forbids exactly one channel.
- **Displacement.** A revision is no evidence for channels if it has a held restriction (a rule, a new cell, a list that loses a channel) on another cell
  that any rules connect to them. This takes connected components and no search. Two earlier versions tried to prove the displacement: by propagation through the
  cells of held entries, and then by a search through lists of up to four channels. Each released the removal where it gave up, and six cells on six channels broke the second.
  By an estimate from the charged work, a full search would exhaust the budget at about 50 connected cells.
- **A held new cell** with `current` is on the air, and takes part with that channel as its list. The document in force lacks it, so if a list in its component has a
  conflicting channel, each later entry there waits that the channels in force violate.
- **Constraints.** The neighbour's list is unknown, so any channel from which a held save may displace the cell may be one that the constraint protected.
  Its removal then waits. A removal that was saved before the held restriction does not, and neither does one that the neighbour mirrors: that is a withdrawal of
  consent, after which the neighbour is `incomplete`.

## Measured

On simulated agents, with six random saves beside a blocked or a refuted one: the guess failed 37 of 120 runs, and the check none of 800.

## Costs and limits

- A list edit beside a refuted rule came into force in 0.7.0. It is now held if it lets the rule's cells come closer than they are, also if its list has a harmless channel too.
- All variants of one plan share about 0.3 s. After that, a held save holds the pending rule edits, and the list edits on the cells of changed rules. Above
  about 25,000 rules on pairs nothing is checked, and it holds the list edits of all existing cells. With a budget for each variant and the setup outside it, a call took
  up to 5.3 s of CPU time on synthetic documents at the limits (2,000 cells, 200,000 rules, or 1,000 rules on all cells). It now takes up to 0.32 s, and each further variant up to 0.12 s.
- Cells that no rule has named together since the held save may get one channel. Disjoint lists alone declare no conflict.
- A removal of a rule that 0.7.0 has already put into force beside a refuted save is unknown after the upgrade.
- The removal of a constraint waits beside a held restriction in its cell's component, also if the two are unrelated. So does any edit of it except a tightening of the same type. A widened range counts as a relaxation.
- The removal or relaxation of a rule waits beside an earlier held restriction in its component, also if that displaces nothing. Rules often connect all cells of an
  operator, so one typo can hold every such save until it is corrected. If the lists in force satisfy the rule, its removal passes, and the list edit that
  would break it waits. Other list edits, tightenings, other components and withdrawals of consent do not wait.
- A held constraint counts as no displacement, since the own document allows the channels.
- The rules of a held new cell are not in force. A neighbour's change, or a later own constraint, can still move a cell onto its `current` (open: `neighbour_moves_no_cell_onto`).
