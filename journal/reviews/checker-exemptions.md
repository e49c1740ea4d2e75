# What the checkers excuse, and why

Status: current. A new exemption needs a row here, a commit of its own, and a reader who did not write it.

"Simulator" is `testing/simulator/checkers`, and "history" is `testing/history`. [Independent checkers](../decisions/independent-checkers.md) says how
this list came about, and [the earlier reviews](checker-exemptions-before-shared-records.md) have the list that it replaces.

## The fault model's exclusions

These are the only cases in which a broken promise is not reported. Each is decided for one save, one constraint or one member, from the injected faults
and the clients' replies. None is decided from an agent's store.

| Exclusion | Checker | Applies when | Excuses |
| --- | --- | --- | --- |
| E1 | Both | A disk goes back past a save, and no read that began after its acknowledgement had ended. In the simulator, no epoch had covered it either. | That save may vanish, with its locks and withdrawals. |
| E2 | Simulator | A store goes back silently, and the registry lacks a change of that member that the store lacks too. The member gave no channels between the two faults. The registry's copy has no revision in force that the store lacks. | The lost saves may vanish. The member's channels from before the fault are not protected, and its own moves are not compared with them. A later backup may return other channels. Until it is frozen, or all its links are verified after the last fault, it may be frozen and listed, and its saves have no required earlier terms. |
| E2 | History | A store goes back silently and the registry is lost, and the member gave no channels between the two. | The lost saves may vanish. |
| X3 | Simulator | The member is frozen without a certain record or without its key, and the neighbour's disk was lost since it last verified the link, or either was revoked. | Earlier terms on that neighbour may bind or not. |
| X3 | Simulator | Saves that were never in force are lost with a disk. | Earlier terms that only some of those saves have may bind or not. |
| X3 | Both | A member's disk and the registry are both lost. | Its revision numbers may repeat. |
| X3 | Both | A disk is lost. | The results of past epochs and the private cells' channels go with it. |
| X4 | Both | A leader starts cold. | Nothing: the neighbours must list the member, and may not move onto it. |
| E3, X5 | | No fault of either harness sets a clock back, confirms a registry falsely, or loses a revocation. | Nothing. |

## What the promises themselves allow

| Behaviour | Checker | Grant |
| --- | --- | --- |
| A change stays blocked. It must name a frozen member or one whose withdrawal is not in force, directly or through other blocked changes. No set of pending revisions with it may fit the fixed channels. One must have a solution without them. | Both | P6, and the pins of withdrawals and of unverified links. |
| A change that adds an entry to an unverified link stays blocked until its frozen end votes. So does the replacement of a frozen member that names another, unless it defers that one. | Both | Only removals commit alone on such a link. |
| The deferred links of a revision in force, or the repair of a link, stay blocked. The same oracle must confirm it. | Simulator | P6 |
| A refuted member reads `pending`, because a move off a withdrawn channel is blocked. One such cell must be able to move without the fixed channels, and unable to with them. | Simulator | P6: the move is a change of its own beside the held saves. |
| A frozen member answers without channels until its replacement is in force. | Both | P6: nobody else holds its private cells. |
| After a registry fault, a constraint is violated, if every end that answers lists the other. No commit may create such a conflict. | Both | P12: the result says so and is not `solved`. |
| `unbound` and `excluded` are inexact towards a listed neighbour. | Both | P12 |
| A result lists a neighbour after a deferral, or after a cold start, a lost disk or a revocation since both ends last verified the link. | Both | P12 |
| A revision is in force without its links to members that it names for the first time, or with `--defer-offline`. Its result must list them. | Both | P8, P12 |
| A committed move counts as made although its member has not heard of it. After a registry fault, either state may be the member's, until it has stored one. | Both | P12 covers channels that an operator was told. |
| A commit that its member never stored protects nothing once the registry has lost it. | Simulator | The same |
| A vote that was cast before a withdrawal's acknowledgement commits, unless a read has followed that. | Simulator | The reply waits for that read, and warns if no leader answers. |
| A registry transaction that began before a band plan was published, at most 50 ms earlier, moves a cell onto a withdrawn channel. | Simulator | It is ordered before the publication. |
| A revoked member's channels are not protected, and its saves may vanish with its disk. | Simulator | P12. The registry keeps nothing about it. |
| A refutation rests on a lock or a band plan that was lifted since. Once all agents are up, it must hold on the present ones. | Both | P3: "does not stay refuted". |
| An agent saves its document again under a higher number, to leave a withdrawn channel or to pass a number that another disk has used. | Both | The document must stay the same. |
| An epoch suspends an unverified link of a revision in force. The oracle must find a contradiction. | Simulator | P12: the result says so. |
| A silently old store that is frozen takes a document, and asks again once a leader has shown it its age. That document may change consent without a prompt, if no epoch covers it. | Simulator | It saves in a partition, like any unmarked store (P4), and cannot know the later consent. |
| An epoch of an old registry still has a refutation of its backup, and counts it in `refuted_count`. Its owner may answer with its last verdict or its revision in force instead. | Simulator | It is no new decision. It is judged again only if its owner answers with it. |
| A frozen member applies its document again with `--defer-offline`. The oracle of blocked changes must first accept its state, on the history up to then. | Both | P6: frozen neighbours can wait for each other. |
| An operator has no document, because its file lists a withdrawn channel and the agent refused it. | Simulator | The band plan |
| `operator/*` stands for a refuted neighbour's constraints while the two ends share no key. Once all are online, that neighbour must be frozen. | Both | It errs towards `incomplete`. |
| A what-if is unsatisfiable, and its save retunes a neighbour. The save must have a new acceptance that is not held. | Simulator | An acceptance is a unit of its own. |
| A cell moves onto an announced channel after a lost disk, if no record has its channel. | Simulator | Only the operator's file knows that channel. |
| In the observation mode, a cell moves if it follows its `current` or its last confirmation, was never started, or lost its channel with a disk. An agent may end a retuning that began before the mode. | Simulator | The mode retunes nothing that is on the air. |
| A what-if is undecided on a lossy network, or if the neighbour's stored budget is really exceeded. It need not cover a constraint that it lists in `requests`. | Simulator | The what-if's interface. |

## The checker of the air

P13 grants these through the limits in [the manual](../../docs/protocol.md#limits-of-clearance). The author of clearance wrote `testing/air`, and [a second reader](checker-review-0.7.0.md#second-review) has read it.

| Exemption | Grant |
| --- | --- |
| A constraint that bound after the instruction's epoch, or that any later epoch lacks. | An instruction is not recalled. |
| The other cell took a later epoch's target without being cleared. | P13 speaks of what an agent tells a radio. |
| The constraint of a removed cell, if either operator has lost a store or been revoked since the removal. | A lost store forgets removed cells. |
| Any start after an undetectable rollback of either operator's store. In a history, that is any silent rollback in a run that also loses the registry. | E2 |
| A cell stays off if it declares an unbound constraint or is named by a rule or acceptance that is only saved, and was not confirmed on the air since its last loss or confirmed removal. The `current` of a renamed cell is no confirmation. | The second sentence of P13 |
| A cell misses its target if that is withdrawn, if it is shared on a deferred link and in the revision in force, if it is still observed in a conflict, or if its operator or a neighbour is frozen. So do the late cells that a rule or a constraint ties to them or to an unconfirmed cell among them. | P12, and a frozen member reports nothing. |
| A start against a deferred constraint, if a document that the operator saved since the order's epoch no longer shares the cell. | The agent follows its saved document. |
| A cell goes off without a cycle, or outside its window, if a deadline has passed for a channel that it may be on since its last confirmation. | A deadline does not wait. |
| A cell that was never confirmed goes off, if a band plan has withdrawn its target. | It may not start there. |
| A cell that goes off is checked for a cycle only in runs without failures and restarts. | A failed run leaves claims that no radio has used. |

## What is not checked exactly

| Case | Effect |
| --- | --- |
| A document or link is relaxed during an attempt. | Its nogoods are checked against the conjunction of the versions. |
| An epoch moves a fixed cell during an attempt, or a premise names a channel outside that conjunction. | Nogoods that assume it hold vacuously. They can only block a change. |
| An operator is offline after a lost registry, or beside an old disk. | Its constraints in a nogood's problem are those of every epoch that the link can be of. The premises are the channels in the participants' links. |
| An offline operator has deferred a participant that holds an unverified link to it. | The problem of a nogood that names that operator also has its last end towards that participant, which the link still holds. |
| An operator that was taken for offline sent other channels. | A nogood must hold for one combination of the channels that it had. |
| A store or the registry has gone back since an operator's last read. | P3 takes any of its saves for the latest. The refuted revision must still fail with those in force. |
| A change has no solution only because of a frozen member's domains, rules or constraints. | It is accepted as blocked. |
| A resuming member's document is refuted. | It counts as frozen, because its channels are fixed until it has a satisfiable document (P6). |
| The client corrects the file of a what-if for a withdrawn channel before it saves. | The what-if is not compared with that save. |
| A history has radios. | A first start is checked against the epochs, and only in the simulator against the saved document too. |
| A blocked change names several members. | One of them must have fixed channels. Whether the change needs that one or another to move is not checked. |
| A saved revision drops an own constraint. | The oracle of blocked changes takes its cell for pinned, because the neighbour may have mirrored it. |
| A withdrawal removes its cell too. | The simulator does not check that the cell is pinned until then. |
| The draft of a member without a certain record. | A file without `accepted` may get any entries that its operator once saved. |
| The registry is lost. | The simulator keeps the band plan and the revocations. |
| A history lacks an operator's result for an epoch. | Its revision is bounded by its other results, and `chaos run` takes the one that the leader logged. A verdict that this leaves open is `undecided`, and the run exits with 4. |
| An operator has no result for an epoch, after a loss. | A history checks only channels that it has before and after, or that its lost store held last. It does not check that member's feed, or `unbound` towards it. |
| The rest of a refuted revision names a blocker in `waiting_for`. | If that has fixed channels, its held saves are not required to be in force. The list is the agent's own. |
| Pending saves share an entry, or the variant defers a member. | They need not be in force, and saves that share an entry are not checked for being held whole. If an operator has ever deferred a member, a removed constraint or a changed cell may be in force without the rest of its save, because the removal of a deferred entry commits alone. |
| A held save unbinds a constraint on two cells that the saved revision still constrains. | It may stay held, although the terms may differ. |
| A held acceptance belongs to a constraint of a refuted declarer, or is held since a first revision that shares nothing else with it. | Its acceptor may list it in `excluded`, although the declarer's saved revision has removed it. |
| A cell on a withdrawn channel is shared only with unverified neighbours, or a held save locks it there. | It may stay, like a private cell without another channel. |
| The cooperative cancels an attempt of a refuted owner. | The simulator requests one more nightly run, which retries the variant. |
| A history has a frozen member. | It checks only that its disk was replaced, and not whether it could have resumed. |
| A cell is on a withdrawn channel in a history. | Its result need not list it in `outside_band_plan` before the final nightly run. |
| A disk is lost after a save that no read of a history shows in force. | The replacement may or may not continue the terms of that save. The checker takes the reading with fewer violations. |
| A member was not read at an epoch of a history, and once had a lock. | The lock counts unless the results before and after show the cell elsewhere. It can confirm a refutation that it did not cause. |
| A withdrawal is not in force in a history. | The history does not check its pin. |
| A neighbour gave no result for the last epoch, or has no revision in force. | A history does not check the consent listings of its constraints. |
| A what-if in a history is undecided, or is refuted without its new cell. | It is only counted. |
