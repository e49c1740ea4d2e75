# One diff of grants, inside the simulated core

Status: built.

## Problem

Six modules derived withdrawals, each from other inputs: two documents, two declarations, a neighbour's copy, or a log of decisions.
The guards of a write ran in the service, which then passed six flags to `save_document`. The simulator called only that function, always
as confirmed, so no seed ran a guard. Four expected failures were wrong answers of the guards or their listings: a withdrawal that was
not reported as pending, consent that returned unasked, and a mirrored constraint that was unbound without a question.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| What is compared? | documents; declarations | Declarations. A draft has no document, only link ends, so a diff of documents would have needed a second implementation. `DeclarationIndex` also names the changed peers, so a patch at a hub reads one link. |
| What is a grant? | (peer, cell, name); with a kind and the terms | With both. Without the terms, other terms under the same name were no difference, and needed their own guard. Without `bound` and `superseded` as two kinds, accepting an edit looks like a withdrawal. |
| How does the core ask for current links? | an exception; a query before the write | The query `needs_current_links`. The write stays one synchronous call, and a driver that skips the query gets the strict guards. |
| Where does the package live? | `core/agent/consent`; `core/consent` | `core/consent`, with binding and declarations moved into it. Importing those from `core.agent` was a cycle. |
| Which stale neighbours count? | those whose link may be outdated; all unverified ones | All. The narrower rule needed three header fields, and was wrong after a lost registry. The cost is a confirmation to remove a constraint on an offline neighbour after a cold start. |
| What does a replacement list? | only effects that unbind; every difference from the draft | Every difference, also changed terms of an own constraint. An older file looks exactly like that, and the list costs one confirmation in a rare event. |
| An acceptance taken from a draft that may be outdated | silent; listed | Listed. It equals the draft, so the diff alone would hide that a withdrawn consent returns. |
| Can `apply --unshare` confirm a recovery? | yes, as for other withdrawals; no | No. The list also has removed cells and constraints, which that option does not name. |

Withdrawals, the pins of a withdrawal, the guards, the log against repeated consent and the confirmation after a loss are now five views of `GrantDiff`.
The log has one row for each peer. It was one row, which every write decoded.

`get draft` was not in the design. Without it, an operator that has the key but no file could learn only the names of its constraints from a
refusal, and not their terms.

## Cost

The acknowledgement of a save at a hub with 10,000 neighbours, without a coordinator, in three alternating runs of 100 patches.
The machine was a shared 32-core virtual machine at a load average of 50 to 80, so only the ratios mean much.

| | 0.6.0 | With the diff |
| --- | --- | --- |
| One added constraint, median | 26, 33, 36 ms | 16, 23, 26 ms |
| The first save | 428, 455, 560 ms | 1,003, 1,132, 1,158 ms |
| The first save, skipping the diff | | 551 ms, one run |

A wrong guess: the diff was expected to be negligible beside the save. For a first document it derived all declarations twice more.
No guard can apply without an earlier grant or withdrawal, so that case skips it. A write that adds thousands of neighbours to an existing
document still pays it.
