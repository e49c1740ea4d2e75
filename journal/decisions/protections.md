# Locks, band plans and consent that hold while a revision waits

## Problem

An agent takes part in its neighbours' attempts with its revision in force. Everything that protects a cell was a field of the saved
revision, so it protected nothing while that revision was refuted or undecided. A lock was shown and a neighbour still moved the cell. A band
plan only validated new entries, so a neighbour's change moved a cell onto a withdrawn channel, under `solved`. Both were reproduced with two agents.

## Options

These were compared by reading the protocol. Only the last was built.

| Option | Why not |
| --- | --- |
| Save a second revision with only the protections, before the operator's | It is in force one round trip later, so open attempts need a second mechanism anyway. A verdict on the later revision ends its attempt, and a refutation is extended to a new revision without a search, so it would usually lose that race. |
| Let each agent delete withdrawn channels from its document | One mistaken plan would destroy every member's lists. A cell with no channel left is no valid document. It also waits behind a refuted revision. |
| Treat a locked cell's agent as offline | The neighbour would be blocked and not refuted, with no explanation, and the agent's other cells could not move. |
| Restrict the document that attempts and proofs see | Chosen. |

`CommittedState.get_index` was already the one way from a revision to the search, the vote's guard and the audit. It now returns the
document with the saved locks and one unary `forbidden` rule for each cell that lists a withdrawn channel. A rule, and not a shorter list,
because the explanation then names the cause, and an empty list needs no special case. A change of restrictions reuses the rebase of open attempts.

An agent on a withdrawn channel saves its unchanged document. The condition is stateless (saved equals in force, and a channel is outside the
plan), so a crash between the plan's file and the store loses nothing.

Restricting a document of 50 cells with 30 channels takes 0.3 ms, and 0.04 ms when it is cached. At the limits of 2,000 cells with 4,096 channels, it takes 390 ms and 1.5 ms
(one run each, on a loaded machine).

## Races that the restriction alone leaves

| Race | Fix |
| --- | --- |
| A vote that moves the cell is at the leader when the lock is saved | The save withdraws it, and the reply waits for the leader's answer. Without a leader the reply is 503, as the outcome is unknown. |
| An own attempt at an earlier revision would move the cell | A new lock ends those attempts. |
| A vote from before the plan commits after its publication | `Sync` names the plan's version, and the leader waits for it. |

## Withdrawals of consent

They change a link, so the neighbour has to store them, and an epoch's constraints would no longer be those of its revisions. They still wait
for their revision. Every place that shows one says that it is not in force, and the commands exit with 4.

## Who moves after an acceptance

The acceptor initiates, and an initiator first moves its own cells, so the incumbent moved. Raising the acceptor above the declarer would let any
small operator make a hub displace third parties. Making the declarer a volunteer is not enough either: a volunteer compares costs, and
stays put at a high `retune_cost`. The declarer now repairs alone, with every arc hard, and the priorities decide only if that fails. An offline declarer cannot
move, and waiting for it would block the acceptor's later changes, so the acceptor moves then. 20 of the 24 cases in
`tests/core/test_declarer_moves_first.py` failed before.

## Wrong guesses

- `lock` was expected to work once the agent enforced it. The command refused it, because the saved document already contradicted itself.

## A lock that an epoch fulfils

In plain seed 4000083760 at 9f1c137, a lock was saved just before the agent applied the epoch that gave the cell that channel. Only a save ended the attempts at earlier revisions, so one of them
moved the cell again. An epoch that changes the own channels now does the same check.
