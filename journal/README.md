# Journal

The journal records why chanmesh is built as it is. An entry describes the code at the time of writing, and
[the docs](../docs) describe today's. `decisions/` has one file for each design decision, with the options
that were tried. `reviews/` has reviews and measurements of the whole system, and `bugs/` has the bugs.

`make journal-index` writes this page from each entry's heading and its optional line `Status: ...`.

## decisions

| Entry | Status |
| --- | --- |
| [Overloaded agents that were taken for stuck ones](decisions/agent-overload.md) | adopted |
| [Auditing a refutation without gathering secrets](decisions/audit.md) | adopted |
| [Rotating the certificate authority](decisions/authority-rotation.md) | adopted |
| [A band plan does not test private cells](decisions/band-plan-privacy.md) | built |
| [A first night is one batch, with a checkpoint and completions](decisions/batched-joins.md) | built |
| [Lanes as bit planes](decisions/bit-sliced-lanes.md) | built |
| [Blocked or refuted](decisions/blocked-or-refuted.md) | adopted |
| [Changes at a busy hub](decisions/busy-hubs.md) | built |
| [The tail of changes, and what limits it](decisions/change-tail.md) | built |
| [One meaning for a channel number](decisions/channel-numbers.md) | adopted |
| [The arrays of the lanes](decisions/cheap-lanes.md) | replaced by bit-sliced-lanes |
| [Clearance: no start into a conflict](decisions/clearance.md) | built |
| [Client paths: what a patch costs at a hub](decisions/client-paths.md) | adopted |
| [Why cold solves are slower than in 0.2.0](decisions/cold-solve-time.md) | adopted |
| [A cold solve that survives its members](decisions/cold-solves.md) | adopted |
| [Cold starts and continuity](decisions/cold-starts.md) | decided and built |
| [Concurrent attempts](decisions/concurrent-attempts.md) | adopted |
| [The cost of the concurrent protocol](decisions/concurrent-performance.md) | adopted |
| [One diff of grants, inside the simulated core](decisions/consent-in-the-core.md) | built |
| [A coordinator that returns with an old disk](decisions/coordinator-rollback.md) | adopted |
| [Counting five further kinds of clique, and wider usage bounds](decisions/counting-further-cliques.md) | adopted |
| [Counting on held values](decisions/counting-held-values.md) | adopted |
| [Counting with translated blocks](decisions/counting-translated-blocks.md) | adopted |
| [Coupled regions](decisions/coupled-regions.md) | replaced by soft-boundaries |
| [Crowded first nights at full size](decisions/crowded-nights.md) | partly met |
| [A start needs current facts](decisions/current-facts.md) | built |
| [Datagrams and ticks for the lanes](decisions/datagrams.md) | built |
| [A first constraint on an offline member](decisions/deferred-members.md) | adopted |
| [Who forced a retuning](decisions/disputes.md) | built |
| [Breakout after a divergence](decisions/diverged-networks.md) | adopted |
| [Cold solves in which backtracking diverges](decisions/divergence.md) | adopted |
| [Events instead of timers in a change's path](decisions/event-driven-retries.md) | built |
| [A failover within three seconds](decisions/fast-failover.md) | built |
| [Checking the promises from outside](decisions/fault-tests.md) | adopted |
| [The cost of a frame](decisions/frames.md) | adopted |
| [Workloads that are not planted](decisions/hard-regions.md) | adopted |
| [A refuted save holds only itself](decisions/held-saves.md) | built |
| [The runtime around the core](decisions/host-cost.md) | adopted |
| [A hub under load, and memory beside a silent peer](decisions/hub-overload.md) | built |
| [The spaces run while the lanes wait](decisions/idle-spaces.md) | built |
| [Checkers that follow from the clients and the faults](decisions/independent-checkers.md) | built |
| [Three-transmitter products and a guard distance](decisions/intermodulation.md) | adopted |
| [Joint attempts that do not replace a change's own](decisions/joint-attempts.md) | partly replaced |
| [One verdict for each owner of a joint proof](decisions/joint-verdicts.md) | adopted |
| [The ticks to a solution, and its retuned cells](decisions/lane-tail-and-retuning.md) | built |
| [The launcher and how it measures](decisions/launcher.md) | adopted |
| [200,000 operators: the leader and the largest hub](decisions/leader-overload.md) | adopted |
| [The leader at scale, and stuck changes](decisions/leader.md) | adopted |
| [Linked towns](decisions/linked-towns.md) | built, and not enough: neither `linked-` network of 20,000 operators has a verdict in 600 s |
| [The acceptance matrix](decisions/matrix.md) | adopted |
| [Membership and authentication](decisions/membership.md) | adopted |
| [Merging attempts that search the same area](decisions/merged-attempts.md) | adopted |
| [Metros and ports as workloads](decisions/metros-and-ports.md) | adopted |
| [A second copy of the store](decisions/mirror.md) | built |
| [Conflicts that keep moving](decisions/mobile-conflicts.md) | built |
| [The control plane at 100,000 operators](decisions/national-scale.md) | one leader is kept |
| [Reusing nogoods across attempts and epochs](decisions/nogood-reuse.md) | adopted |
| [The observation mode](decisions/observation-mode.md) | built |
| [Full towns that have channels on the air](decisions/on-air-towns.md) | adopted |
| [One protocol version](decisions/one-protocol-version.md) | decided and built |
| [Only the agent instructs a radio](decisions/only-the-agent-instructs.md) | adopted |
| [Free channels, ordinary files, uploads and installed services](decisions/operator-daily-jobs.md) | adopted |
| [Consent, feeds, tokens and memory at the operator's API](decisions/operator-guards.md) | adopted |
| [Operator input: strict documents, tolerant spreadsheets](decisions/operator-input.md) | adopted |
| [Which copy replaces which](decisions/ordered-copies.md) | built |
| [A saved withdrawal pins its cell](decisions/pinned-withdrawals.md) | built |
| [What ties cost a port](decisions/port-ties.md) | built |
| [A what-if chooses its document as a save does](decisions/previews.md) | adopted |
| [Nothing that another party receives depends on a private cell](decisions/private-cells-look-like-none.md) | adopted |
| [Locks, band plans and consent that hold while a revision waits](decisions/protections.md) | adopted |
| [Continuity is proved by connections that no restart survives](decisions/proved-continuity.md) | adopted |
| [How radios and people get cleared channels](decisions/radio-interfaces.md) | built |
| [Recovery by copying](decisions/recovery-by-copying.md) | replaced by shared records |
| [Recovery of 20,000 control connections](decisions/recovery.md) | adopted |
| [Refutations and public instances under one scheduler](decisions/refutations.md) | adopted |
| [Refuting a full town with one cell too many](decisions/refuting-full-towns.md) | adopted |
| [The start of regions, their waves, and one interface](decisions/region-scheduling.md) | built |
| [The registry and the replicas](decisions/registry.md) | adopted |
| [Connecting hosts without an inbound port](decisions/relay.md) | adopted |
| [Release 0.7.0 against 0.6.0 and the first version](decisions/release-measurements-0.7.0.md) | measured |
| [One set of rules for all own attempts](decisions/remainder-attempts.md) | built |
| [Changes without a verdict, and agents without an answer](decisions/replaced-stores.md) | adopted |
| [Why restarts did not free the hardest towns](decisions/restarted-lanes.md) | built |
| [What an attempt keeps across restarts](decisions/resuming-attempts.md) | adopted |
| [A variant allows no violation that every saved revision forbids](decisions/rules-beside-held-saves.md) | built |
| [The CPU time of a whole run](decisions/run-cpu.md) | partly built |
| [Bounding the time of one SAT call](decisions/sat-call-time.md) | adopted |
| [From one machine to many](decisions/scale.md) | adopted |
| [A band plan command changes only the part of the schedule that it names](decisions/schedule-commands.md) | adopted |
| [Breakout beside backtracking](decisions/search-breakout.md) | adopted |
| [Forced chains, odd rings, and the frames of plain ABT](decisions/search-chains.md) | adopted |
| [Counting nogoods](decisions/search-counting.md) | adopted |
| [Inference before breakout](decisions/search-inference.md) | adopted |
| [Nogoods that save round trips](decisions/search-nogoods.md) | adopted |
| [A population of local searches](decisions/search-population.md) | adopted |
| [Search: one scheduler and bounded regions](decisions/search-regions.md) | adopted |
| [A read-only problem, and what the search could lose](decisions/search-simplification.md) | adopted |
| [Concurrent search spaces](decisions/search-spaces.md) | adopted |
| [The search's backbone: priorities and value choice](decisions/search.md) | adopted |
| [0.7.0 on separate machines](decisions/separate-machines.md) | the first run with 20,000 agent processes collapsed, and the second showed no violation |
| [Separate regions, and a boundary that cannot block one](decisions/separate-regions.md) | built, and partly replaced by coupled-regions: no region ignores a pending neighbour or merges after two releases any more |
| [Recovery by shared records](decisions/shared-records.md) | decided and built |
| [One shared search that changes enter and leave](decisions/shared-search.md) | built |
| [Protecting channels after a silent rollback](decisions/silent-rollbacks.md) | adopted |
| [Deterministic simulation](decisions/simulation.md) | adopted |
| [A maximum distance, forbidden ranges, receivers and wide band plans](decisions/site-rules.md) | adopted |
| [Where a slow addition spends its time](decisions/slow-additions.md) | traced, and nothing was changed |
| [A first night on machines that are too slow](decisions/slow-machines.md) | built |
| [Soft boundaries](decisions/soft-boundaries.md) | built |
| [Hard changes to small, sparse networks](decisions/sparse-changes.md) | adopted |
| [Statements: who says where a radio is](decisions/statements.md) | built |
| [States and causes](decisions/states-and-causes.md) | adopted |
| [The cost of an agent's step](decisions/step-cost.md) | adopted |
| [The agent's store](decisions/storage.md) | adopted |
| [Suspending a link instead of evicting a member](decisions/suspension-instead-of-eviction.md) | adopted |
| [Refusing ambiguous tables instead of reading their prose](decisions/table-ambiguity.md) | adopted |
| [One rule for each kind of misread table](decisions/table-kinds.md) | adopted |
| [Deciding an epoch](decisions/termination.md) | adopted |
| [A test suite that passes on a slower machine](decisions/test-suite-speed.md) | adopted |
| [The cost of a tick outside its arrays](decisions/tick-cost.md) | built |
| [The length of a tick](decisions/tick-length.md) | built |
| [Moving cells that are tied to each other](decisions/ties.md) | adopted |
| [The cost of a town](decisions/town-cost.md) | adopted |
| [The hardest towns](decisions/town-tail.md) | adopted |
| [Transport and the agent's runtime](decisions/transport.md) | adopted |
| [Wrong and missing verdicts in 100,000 seeds of 0.4.0](decisions/verdicts-and-progress.md) | adopted |
| [Verifying concurrent attempts](decisions/verifying-concurrent-attempts.md) | adopted |
| [Waiting completions, turns and repairs](decisions/waiting-completions.md) | built |
| [The web pages](decisions/web-pages.md) | adopted |
| [What a what-if may disclose](decisions/what-if-budget.md) | adopted |
| [Where the time of a first night goes](decisions/where-the-time-goes.md) | measured before and after the work on batches, lanes and frames |
| [Who moves first, outside an ordinary change](decisions/who-moves-first.md) | adopted |
| [Withdrawing channels by a deadline](decisions/withdrawal-by-deadline.md) | built |
| [One joint attempt for a withdrawal, committed town by town](decisions/withdrawals-in-full-towns.md) | replaced by the shared search |
| [Calibrating the workloads](decisions/workloads.md) | adopted |

## reviews

| Entry | Status |
| --- | --- |
| [Baseline](reviews/baseline.md) | recorded |
| [What the checkers excused before shared records](reviews/checker-exemptions-before-shared-records.md) | replaced by the current list |
| [What the checkers excuse, and why](reviews/checker-exemptions.md) | current |
| [The tests and checkers that changed for 0.6.0](reviews/checker-review-0.6.0.md) | recorded |
| [The checkers that changed for 0.7.0](reviews/checker-review-0.7.0.md) | current up to the last commit that the fifth review names |
| [Review of the fault tests, checkers and models of 0.4.0](reviews/checker-review.md) | recorded |
| [What the fixes of 0.6.0 cost](reviews/cost-of-the-0.6.0-fixes.md) | recorded |
| [Review of the dependencies' contracts and of the defaults](reviews/dependency-review.md) | recorded |
| [Design review](reviews/design-review.md) | recorded |
| [Why some figures of the privacy page are higher than in 0.6.0](reviews/disclosure-since-0.6.0.md) | recorded |
| [The last promise check of 0.7.0](reviews/last-promise-check-0.7.0.md) | current up to 8213d26e |
| [Measurements of 0.3.0 to 0.6.0, and of early 0.7.0](reviews/measurements-before-0.7.0.md) | recorded |
| [A newcomer's trial of the architecture page](reviews/newcomer-trial.md) | done |
| [Performance of release 0.2.0](reviews/performance-0.2.0.md) | recorded |
| [The promise check of 0.7.0](reviews/promise-check-0.7.0.md) | current up to a5005232 |
| [The second reading of the promise check's changes for 0.7.0](reviews/promise-check-review-0.7.0.md) | current up to d1a84f62 |
| [An independent test of five redesigns of 0.7.0](reviews/redesign-review-0.7.0.md) | current up to dbdf4ea4, although most runs used earlier commits from da4f6335 on |
| [The last changes to tests and checkers before 0.7.0](reviews/release-test-review-0.7.0.md) | current up to 6e01646c |
| [The reproduction scripts against shared records and clearance](reviews/reproduction-scripts.md) | done, with one script that has no replacement as strict |
| [Review of the tests that the recovery redesign deleted or rewrote](reviews/test-review-0.7.0.md) | done |
| [Review of the changes to existing tests and checkers in 0.8.0](reviews/test-review-0.8.0.md) | recorded |
| [Review of the changes to tests and checkers for the faster first nights](reviews/test-review-faster-nights.md) | recorded |
| [What the testers found while 0.8.0 was written](reviews/tester-counts-0.8.0.md) | recorded |
| [Old failures that had no test](reviews/untraced-failures.md) | recorded |

## bugs/checkers

| Entry | Status |
| --- | --- |
| [The simulator's administrator forgot an announcement that the product kept](bugs/checkers/administrator-forgets-announcement.md) | fixed |
| [The leak test found a channel's bytes in a bit plane](bugs/checkers/channel-bytes-in-a-bit-plane.md) | fixed |
| [The history checker ignores a committed vote that its voter loses](bugs/checkers/checker-ignores-lost-committed-vote.md) | open |
| [The checker called a constraint's earlier terms removed](bugs/checkers/checker-rejects-late-terms.md) | fixed |
| [The history checker rejected the other end's listing of a deferred link](bugs/checkers/checker-rejects-the-listing-of-a-deferred-link.md) | fixed |
| [The simulator reported forgotten terms before an offline neighbour returned them](bugs/checkers/checker-reports-terms-before-a-late-copy.md) | fixed |
| [The simulator takes terms that return late for removed ones](bugs/checkers/checker-takes-late-terms-for-removed.md) | open |
| [The history check reported "V11 unconfirmed resharing after a loss"](bugs/checkers/history-check-reports-a-kept-acceptance.md) | fixed |
| [The history check reported "P11 unbound is wrong" before a lost disk](bugs/checkers/history-scan-misses-a-lost-store.md) | fixed |
| [The sabotage of `excluded` was caught only by chance](bugs/checkers/sabotage-of-exclusions-caught-by-chance.md) | fixed |
| [A seed without any epoch crashed the simulator](bugs/checkers/seed-without-epoch-crashes.md) | fixed |
| [Two seeds that left a channel unprotected](bugs/checkers/untraced-unprotected-channels.md) | fixed |

## bugs/clearance

| Entry | Status |
| --- | --- |
| [A broken radio kept off a working own cell that could move alone](bugs/clearance/broken-radio-blocks-cell-that-it-needs.md) | fixed |
| [On a cut-off agent, `confirm` advised a start into a conflict](bugs/clearance/confirm-advises-start-while-cut-off.md) | fixed |
| [`confirm` gave no warning for an earlier target that was never cleared](bugs/clearance/confirm-omits-warning.md) | fixed |
| [A corrected `current` was recorded as a retuning](bugs/clearance/corrected-current-recorded-as-retuning.md) | fixed |
| [`current` was lost for a cell whose addition was in flight](bugs/clearance/current-lost-while-cell-commits.md) | fixed |
| [A cut-off agent retuned a cell onto a withdrawn channel after the announced start](bugs/clearance/cut-off-agent-ignores-start.md) | fixed |
| [A cut-off agent started a shared cell on a channel that a later plan had withdrawn](bugs/clearance/cut-off-agent-misses-band-plan.md) | fixed |
| [A cut-off agent started a cell into a constraint that had bound meanwhile](bugs/clearance/cut-off-agent-starts-into-conflict.md) | fixed |
| [The cut-over forgot a held correction of `current`](bugs/clearance/cut-over-forgets-held-correction.md) | fixed |
| [A deadline did not stop a cell that a person may have tuned to its target](bugs/clearance/deadline-skips-manual-target.md) | fixed |
| [A deadline did not stop an unknown cell that had yet to leave its channel](bugs/clearance/deadline-skips-unknown-cell.md) | fixed |
| [The export omitted a removed cell that had to go off](bugs/clearance/export-omits-removed-cell.md) | fixed |
| [A forced clearance applied to a later target](bugs/clearance/forced-clearance-covers-later-target.md) | fixed |
| [`clear --force` reported a clearance that it had not given](bugs/clearance/forced-clearance-has-no-effect.md) | fixed |
| [A forced cell could use a target that it did not claim](bugs/clearance/forced-target-is-not-claimed.md) | fixed |
| [A conflict on the old channel of a halted retuning was not listed](bugs/clearance/halted-retuning-hides-conflict.md) | fixed |
| [A cell with a held edit or removal was never observed](bugs/clearance/held-cell-is-not-observed.md) | fixed |
| [A held cell stayed observed although moving it solved its conflict](bugs/clearance/held-cell-keeps-solvable-conflict.md) | fixed |
| [A cell with a held edit stayed observed after the cut-over](bugs/clearance/held-cell-stays-observed.md) | fixed |
| [One neighbour's probes could stop all claim reports](bugs/clearance/held-probes-stop-reports.md) | fixed |
| [A hooked radio went off to wait for a person](bugs/clearance/hooked-cell-off-waiting-for-person.md) | fixed |
| [A waiting request for instructions returned without a run when its cell became clear](bugs/clearance/instructions-return-nothing-when-cleared.md) | fixed |
| [In the observation mode, a cell was sent to its lock after a lost disk](bugs/clearance/lock-retunes-after-loss.md) | fixed |
| [No radio of a long route was cleared after a swap](bugs/clearance/long-route-never-cleared.md) | fixed |
| [A lost store forgot its constraints on a neighbour's removed cell](bugs/clearance/lost-store-forgets-removed-neighbour.md) | fixed |
| [A change of the mode told the other operator of a swap to go off too](bugs/clearance/mode-change-reassigns-stop.md) | fixed |
| [A new cell started beside an own cell whose removal was held](bugs/clearance/new-cell-beside-held-removal.md) | fixed |
| [A cut-off agent told its notifier to start a cell into a conflict](bugs/clearance/notifier-announces-start-while-cut-off.md) | fixed |
| [An old table made a hook start a cell that was added again and needed consent](bugs/clearance/old-table-starts-readded-cell.md) | fixed |
| [The check of a link ignored the asking agent's own open vote](bugs/clearance/own-open-vote-starts-into-conflict.md) | fixed |
| [Persons who swapped with one hooked cell were told to go off one after another](bugs/clearance/persons-go-off-in-turn.md) | fixed |
| [A request for a run released a channel that a radio was on](bugs/clearance/poll-releases-claim-of-old-store.md) | fixed |
| [Adding a removed cell's name again cleared a neighbour for the channel that its radio was on](bugs/clearance/readded-cell-loses-protection.md) | fixed |
| [A cell that was added again before its stop was started in the observation mode](bugs/clearance/readded-cell-starts-while-observing.md) | fixed |
| [A restored store from before its first epoch believed `current` after a readmission](bugs/clearance/readmitted-restored-store-trusts-current.md) | fixed |
| [An instruction stood although a cell that it needed had to stay](bugs/clearance/recall-ignores-group.md) | fixed |
| [A waiting cell that was renamed in an export counted as on the air on its target](bugs/clearance/renamed-cell-starts-uncleared.md) | fixed |
| [A neighbour stayed cleared for a channel that a restarted agent could not report](bugs/clearance/restarted-agent-reports-no-confirmation.md) | fixed |
| [The recommended revert never ended a refuted cut-over](bugs/clearance/revert-after-cut-over-stays-refuted.md) | fixed |
| [A revert, or an unchanged table after an export, hid a conflict on the air](bugs/clearance/revert-hides-conflict.md) | fixed |
| [An unconfirmed revert started a cell whose deferred link was refuted](bugs/clearance/revert-starts-cell-of-deferred-link.md) | fixed |
| [A store that went back forgot a stated channel](bugs/clearance/rollback-forgets-stated-channel.md) | fixed |
| [An edit of an export was held with an earlier unsatisfiable save](bugs/clearance/round-trip-holds-unrelated-edit.md) | fixed |
| [Unrelated saves kept the radios of a swap waiting](bugs/clearance/saves-starve-cycle-wave.md) | fixed |
| [`set --current --wait` dropped its confirmation after a timeout](bugs/clearance/set-current-wait-skips-confirmation.md) | fixed |
| [A table that moved a cell and stated the new channel sent the hook back to the old one](bugs/clearance/stated-move-tunes-radio-back.md) | fixed |
| [A cell that was off after a deadline was told to go off again](bugs/clearance/stopped-cell-is-not-cleared.md) | fixed |
| [`status` said that a stopped cell transmits, and a cell that may stay on read `no`](bugs/clearance/stopped-cell-reads-transmitting.md) | fixed |
| [A person was told to go off for a swap after the other cell's window had closed](bugs/clearance/swap-stop-outlasts-partner-window.md) | fixed |
| [A radio went off for a swap with an operator whose `watch` had exited](bugs/clearance/swap-stops-radio-beside-stopped-watch.md) | fixed |
| [Without a coordinator, a swap switched a radio off although neither cell could start](bugs/clearance/swap-stops-radio-that-cannot-start.md) | fixed |
| [Outside the observation mode, a table's new `current` had no effect and no notice](bugs/clearance/table-current-ignored.md) | fixed |
| [`confirm` exited with 4 although nothing was recorded](bugs/clearance/unrecorded-confirmation-exits-with-4.md) | fixed |
| [The proof against a held save kept its cell observed after the cut-over](bugs/clearance/unrelated-proof-keeps-cell-observed.md) | fixed |
| [A cell waited for a channel that its neighbour had never used](bugs/clearance/unused-target-stays-claimed.md) | fixed |
| [The upgrade from 0.6.0 switched off a radio after a recent swap](bugs/clearance/upgrade-switches-radio-off.md) | fixed |
| [A restored store could not derive a variant that had inherited marks](bugs/clearance/variant-with-marks-not-restored.md) | fixed |
| [A withdrawal listed no obstacle for a cell that a rule tied to a fixed one](bugs/clearance/withdrawal-omits-linked-obstacle.md) | fixed |

## bugs/clients

| Entry | Status |
| --- | --- |
| [The advice of `decline` had an unquoted name](bugs/clients/advice-has-unquoted-cell-name.md) | fixed |
| [The installed agent stayed down after a late mount](bugs/clients/agent-stays-down-after-late-mount.md) | fixed |
| [An announcement's bands were out of order and lacked their steps](bugs/clients/announced-bands-out-of-order.md) | fixed |
| [`apply` saved a distance that `validate` refused](bugs/clients/apply-saves-distance-that-validate-refuses.md) | fixed |
| [A command sent its body to a false server after a prompt](bugs/clients/body-sent-after-prompt.md) | fixed |
| [`get cells` called a shared cell private](bugs/clients/cells-omit-neighbours-of-constraints.md) | fixed |
| [Messages about locks, and the export's `on_air`, gave no frequency](bugs/clients/channel-numbers-without-frequencies.md) | fixed |
| [The client trusted the body of an unproved 401](bugs/clients/client-trusts-unproved-401.md) | fixed |
| [A refuted acceptance made the cooperative's page 641 px wide](bugs/clients/cooperative-page-too-wide.md) | fixed |
| [A deadline of `18.30` was published as 18:00](bugs/clients/deadline-with-period-loses-minutes.md) | fixed |
| [The save retuned another cell than its preview](bugs/clients/dry-run-names-wrong-cell.md) | fixed |
| [`export` replaced a redirected log or a workbook](bugs/clients/export-replaces-another-file.md) | fixed |
| [A change that was not saved exited with 4](bugs/clients/failed-write-exits-4.md) | fixed |
| [The feed skipped a result after two changes of leader](bugs/clients/feed-skips-result-after-two-terms.md) | fixed |
| [`?after=` skipped the results that a full disk had reported](bugs/clients/feed-skips-result-from-memory.md) | fixed |
| [The feed skipped a verdict that a pending revision followed](bugs/clients/feed-skips-verdict-before-pending.md) | fixed |
| [A frozen agent previewed a replacement from outdated channels](bugs/clients/frozen-preview-uses-old-links.md) | fixed |
| [`get constraints` gave an outdated list of the neighbours' constraints as current](bugs/clients/get-constraints-omits-constraint-while-cut-off.md) | fixed |
| [`get document` wrote the locale's encoding](bugs/clients/get-document-not-utf8-in-legacy-locale.md) | fixed |
| [`install-service` accepted settings that its units refuse](bugs/clients/install-service-config-with-hook.md) | fixed |
| [The listing omitted the terms that bind](bugs/clients/listing-hides-binding-terms.md) | fixed |
| [After a lost disk, the listing called all consent `withdrawing`](bugs/clients/listing-names-false-withdrawal.md) | fixed |
| [A cut-off agent listed no binding constraint, and exited with 0](bugs/clients/listing-omits-constraint-while-cut-off.md) | fixed |
| [A local what-if tells the leader that it names an unlinked operator](bugs/clients/local-what-if-asks-the-leader.md) | fixed |
| [A lone surrogate in a request ended the leader's term, or got a 500](bugs/clients/lone-surrogate-in-json.md) | fixed |
| [A what-if frame without an initiator crashed the receiver's core](bugs/clients/malformed-what-if-frame-crashes-core.md) | fixed |
| [A neighbour's dry run froze an agent](bugs/clients/neighbour-dry-run-freezes-agent.md) | fixed |
| [A neighbour's what-if exhausted an agent's memory](bugs/clients/neighbour-what-if-exhausts-memory.md) | fixed |
| [In the observation mode, a preview omitted the operator's own conflicts](bugs/clients/observation-preview-omits-own-conflict.md) | fixed |
| [The pages advised the options of commands](bugs/clients/page-advises-command-options.md) | fixed |
| [A click accepted the row that the banner had moved](bugs/clients/page-click-after-banner-shift.md) | fixed |
| [The page ignored a write during another](bugs/clients/page-drops-second-write.md) | fixed |
| [The page's export failed without a coordinator](bugs/clients/page-export-fails-without-coordinator.md) | fixed |
| [The page called an own acceptance another operator's change](bugs/clients/page-misnames-own-acceptance.md) | fixed |
| [An old success notice covered Save and Discard](bugs/clients/page-notice-covers-buttons.md) | fixed |
| [The page's form replaced a binding constraint](bugs/clients/page-overwrites-constraint.md) | fixed |
| [The page reported a saved change as refused](bugs/clients/page-reports-saved-change-as-refused.md) | fixed |
| ["Revert to revision 1" saved revision 2 again](bugs/clients/page-revert-keeps-change.md) | fixed |
| [An attempt's peak of conflicts fell](bugs/clients/peak-of-conflicts-falls.md) | fixed |
| [A preview behind a blocked revision ignores a deferred constraint that it releases](bugs/clients/preview-beside-blocked-revision-ignores-completion.md) | open |
| [The save assigned other channels than its preview](bugs/clients/preview-channels-differ-from-saved.md) | fixed |
| [A change that fits retuned a neighbour](bugs/clients/preview-fits-but-save-retunes-neighbour.md) | fixed |
| [A preview forgets a blocked change after an outage](bugs/clients/preview-forgets-blocked-change-after-outage.md) | fixed |
| [A preview said that no cell moves, and the save unblocked a change that moved one](bugs/clients/preview-ignores-released-blocked-change.md) | fixed |
| [A preview ignored a deferred constraint that its save released](bugs/clients/preview-ignores-released-completion.md) | fixed |
| [A preview said that no cell moves, and the save released a change that moved one](bugs/clients/preview-ignores-released-revision.md) | fixed |
| [A preview beside an unverified link omitted the constraints that it left out](bugs/clients/preview-omits-unbound-constraint.md) | fixed |
| [A prompt also confirmed effects that arose while it was open](bugs/clients/prompt-confirms-later-effects.md) | fixed |
| [The repeat of a saved `revert` needed a coordinator](bugs/clients/repeated-revert-needs-coordinator.md) | fixed |
| [A replica exited after missing `finish` and the next `start`](bugs/clients/replica-exits-between-rotations.md) | fixed |
| [A save retunes a neighbour although its what-if said `fits`](bugs/clients/restart-forgets-what-if-answer.md) | fixed |
| [Reverting a reused name ended accepted terms](bugs/clients/revert-after-retargeting-unbinds.md) | fixed |
| [`chanmesh revert` undid a revision that had come into force](bugs/clients/revert-command-undoes-revision-in-force.md) | fixed |
| [`revert` removed a satisfiable constraint of the revision in force](bugs/clients/revert-drops-satisfiable-constraint.md) | fixed |
| [A write dropped the refusal of an edit without naming it](bugs/clients/revert-omits-dropped-refusal.md) | fixed |
| [`revert` was refused by the band plan](bugs/clients/revert-refused-by-band-plan.md) | fixed |
| [`revert` saved a refuted deferred constraint again](bugs/clients/revert-saves-refuted-deferral.md) | fixed |
| [A revert ended accepted terms](bugs/clients/revert-unbinds-accepted-terms.md) | fixed |
| [`revert` saved a document that was no longer in force](bugs/clients/revert-undoes-revision-in-force.md) | fixed |
| [A second contradiction was saved without `--force`](bugs/clients/second-contradiction-saved-unforced.md) | fixed |
| [A stale page kept a what-if's verdict](bugs/clients/stale-page-shows-what-if.md) | fixed |
| [After a restore, `status` and the nightly run omitted an offline member](bugs/clients/status-omits-member-known-by-name.md) | fixed |
| [A truncated gzip body was saved as a shorter document](bugs/clients/truncated-gzip-body-saved.md) | fixed |
| [A catch-up ended on `is_latest: false`](bugs/clients/watch-catch-up-never-latest.md) | fixed |
| [`is_enforced` stayed true beside a blocked constraint](bugs/clients/watch-enforced-while-blocked.md) | fixed |
| [A failed first run of the command was not repeated](bugs/clients/watch-first-change-not-repeated.md) | fixed |
| [After a failed command, `watch` delivered an earlier epoch](bugs/clients/watch-goes-back-after-failure.md) | fixed |
| [`watch` skipped changes after a move to a new cooperative](bugs/clients/watch-misses-changes-in-new-cooperative.md) | fixed |
| [A refuted or pending revision hid unbound constraints](bugs/clients/watch-misses-enforcement-while-refuted.md) | fixed |
| [A band plan with a new origin ran no command](bugs/clients/watch-misses-new-origin.md) | fixed |
| [The command of a stopped `watch` overwrote later changes](bugs/clients/watch-orphan-command-reorders.md) | fixed |
| [A catch-up replayed the channels of an operator that had none in force](bugs/clients/watch-replays-withdrawn-channels.md) | fixed |
| [`watch` was silent after a revocation](bugs/clients/watch-silent-after-revocation.md) | fixed |
| [A what-if was `unsatisfiable` for a list edit that came into force when saved](bugs/clients/what-if-blames-held-typo.md) | fixed |
| [Beside a held save, a save took other channels than its what-if showed](bugs/clients/what-if-channels-differ-beside-held-save.md) | fixed |
| [A what-if fitted outdated links](bugs/clients/what-if-fits-on-stale-state.md) | fixed |
| [A what-if took a missing link for missing consent](bugs/clients/what-if-fits-without-link.md) | fixed |
| [A what-if fitted by retuning a cell whose lock was in a held save](bugs/clients/what-if-ignores-held-lock.md) | fixed |
| [A what-if fitted by moving a cell that a held withdrawal pins](bugs/clients/what-if-ignores-own-pin.md) | fixed |
| [A what-if made the save retune the cell whose window was closed](bugs/clients/what-if-moves-closed-window-cell.md) | fixed |
| [A what-if left out a held save that its edit released](bugs/clients/what-if-omits-released-held-save.md) | fixed |
| [An open what-if shared a cell again after `unshare`](bugs/clients/what-if-outlives-unshare.md) | fixed |
| [Beside a refuted deferred link, every what-if was unsatisfiable](bugs/clients/what-if-unsatisfiable-beside-deferred-link.md) | fixed |
| [Beside a shared cell on a withdrawn channel, every what-if was unsatisfiable](bugs/clients/what-if-unsatisfiable-beside-stuck-cell.md) | fixed |
| [Two pending withdrawals exited with 0](bugs/clients/withdrawal-not-in-force-exits-0.md) | fixed |

## bugs/consent

| Entry | Status |
| --- | --- |
| [An acceptance that fits retuned a third operator](bugs/consent/accept-fits-but-retunes-third-party.md) | fixed |
| [An acceptance behind a refuted revision gave no notice](bugs/consent/accept-not-in-force-reads-accepted.md) | fixed |
| [A change of ten cells passed the memory check and exhausted the memory](bugs/consent/accepted-change-exhausts-memory.md) | fixed |
| [Any terms under `accepted` bound the declarer](bugs/consent/accepted-terms-bind-without-consent.md) | partly fixed |
| [A declarer's simulcast cells did not move together](bugs/consent/acceptor-moves-although-declarer-can.md) | fixed |
| [The acceptor moved before the declarer](bugs/consent/acceptor-moves-before-declarer.md) | fixed |
| [Accepting an offline declarer's constraint retunes the acceptor](bugs/consent/acceptor-moves-for-offline-declarer.md) | recorded |
| [One constraint that the declarer cannot repair retunes the acceptor for two others](bugs/consent/acceptor-of-three-constraints-moves.md) | fixed |
| [Accepting two constraints at once retuned the acceptor](bugs/consent/acceptor-of-two-constraints-moves.md) | fixed |
| [An older file shared a cell again on a detected old disk](bugs/consent/apply-after-detected-unlink-reshares.md) | fixed |
| [`apply TABLE --unshare` withdrew nothing](bugs/consent/apply-unshare-keeps-standing-consent.md) | fixed |
| [A band plan ended an offline member's refutation](bugs/consent/band-plan-withdrawal-drops-refutation.md) | fixed |
| [A bulk edit unbound accepted terms](bugs/consent/bulk-edit-drops-accepted-terms.md) | fixed |
| [`get requests` listed a constraint that had saved consent](bugs/consent/consented-request-listed-as-waiting.md) | fixed |
| [An acceptance in an outage retuned the acceptor](bugs/consent/cut-off-acceptor-moves.md) | fixed |
| [An agent acknowledged a lock while another process had its session](bugs/consent/duplicate-agent-acknowledges-lock.md) | fixed |
| [`apply` ignored an empty consent section](bugs/consent/empty-accepted-keeps-consent.md) | fixed |
| [A pin was guessed from the own document](bugs/consent/held-edit-of-request-blocks-neighbour.md) | fixed |
| [A link was verified before its returned acceptance was in force](bugs/consent/link-verified-before-returned-acceptance.md) | fixed |
| [During an outage, `lock` failed beside a pending withdrawal](bugs/consent/lock-fails-beside-pending-withdrawal.md) | fixed |
| [An older file restored mirrored consent unasked](bugs/consent/mirrored-consent-returns-unconfirmed.md) | fixed |
| [A pending withdrawal of mirrored consent was not reported](bugs/consent/mirrored-withdrawal-not-reported.md) | fixed |
| [The page replaced a document without a replacement's guards](bugs/consent/page-replacement-drops-consent-unconfirmed.md) | fixed |
| [The simulator reports revived terms in an epoch before the loss](bugs/consent/recorder-backdates-regained-terms.md) | fixed |
| [A refuted deferred constraint was reported as waiting for consent](bugs/consent/refuted-deferral-blames-consent.md) | fixed |
| [A removed constraint bound again under its reused name](bugs/consent/removed-constraint-binds-again.md) | fixed |
| [The removal of a request did not wait for a vote that mirrors it](bugs/consent/removed-request-moves-cell-after-reply.md) | fixed |
| [A restore bound a withdrawn consent again while the replacement was refuted](bugs/consent/repair-binds-withdrawn-consent.md) | partly fixed |
| [A repeated withdrawal reported success while the consent still bound](bugs/consent/repeated-withdrawal-reports-success.md) | fixed |
| [A backup of 0.5.0 that resumed unbound the terms that a neighbour had accepted](bugs/consent/resuming-backup-lacks-earlier-terms.md) | fixed |
| [A returning neighbour undid a withdrawal](bugs/consent/returning-neighbour-undoes-withdrawal.md) | fixed |
| [A second `apply` undid a withdrawal](bugs/consent/second-apply-revives-withdrawn-consent.md) | fixed |
| [The seed check reported a withdrawal as a lost acceptance](bugs/consent/seed-check-reports-a-pending-withdrawal.md) | fixed |
| [`add cell --share-with none` shared with an operator named `none`](bugs/consent/share-with-none-names-an-operator.md) | fixed |
| [`all except birch` shared a cell with birch](bugs/consent/shared-with-prose-grants-consent.md) | fixed |
| [Undoing the removal of a pending edit ends the accepted terms](bugs/consent/undone-removal-of-pending-edit-unbinds.md) | fixed |
| [A cut-off agent unbound a mirror on a link that it had only voted for](bugs/consent/unheard-link-mirror-unbound.md) | fixed |
| [After `restore`, withdrawing one acceptance dropped another](bugs/consent/withdrawal-drops-another-acceptance.md) | fixed |
| [A neighbour can still retune a cell after its consent was withdrawn](bugs/consent/withdrawal-waits-behind-refuted-revision.md) | open |
| [A vote in flight moved a cell after its consent was withdrawn](bugs/consent/withdrawn-consent-moves-cell-on-slow-link.md) | fixed |
| [A withdrawn mirror bound again beside another constraint on its cell](bugs/consent/withdrawn-mirror-binds-beside-other-constraint.md) | fixed |
| [A share came into force after its withdrawal](bugs/consent/withdrawn-share-still-commits.md) | fixed |

## bugs/coordinator

| Entry | Status |
| --- | --- |
| [A plan that only added a channel deleted a pending deadline](bugs/coordinator/added-channel-drops-deadline.md) | fixed |
| [`remove cell` reports success behind a blocked revision](bugs/coordinator/blocked-cell-removal-reports-success.md) | fixed |
| [A withdrawal without a deadline could not be taken back after its start](bugs/coordinator/cancel-refused-without-deadline.md) | fixed |
| [A restart forgot `leave` and a revocation](bugs/coordinator/channels-after-leave.md) | fixed |
| [Full logs of co-hosted members closed their connection](bugs/coordinator/co-hosted-logs-overflow-send-buffer.md) | fixed |
| [A former member's directory locked its co-hosted operators out](bugs/coordinator/cohosted-lockout-after-rotation.md) | fixed |
| [A malformed `coordinators.txt` ended all reconnection](bugs/coordinator/coordinators-file-ends-reconnection.md) | fixed |
| [`cooperative backup` replaced the last good file by an unusable or older one](bugs/coordinator/damaged-registry-overwrites-backup.md) | fixed |
| [A delayed renewal overwrote the key that `join` had written](bugs/coordinator/delayed-renewal-overwrites-new-key.md) | fixed |
| [A coordinator acknowledged commits that its restart would not read](bugs/coordinator/deleted-registry-acknowledges-commits.md) | fixed |
| [Epoch numbers repeated after a clock correction and a restore](bugs/coordinator/epoch-repeats-after-clock-correction.md) | fixed |
| [A certificate stayed usable after its expiry](bugs/coordinator/expiry-after-handshake.md) | fixed |
| [Extending a deadline deleted the next announced withdrawal](bugs/coordinator/extension-drops-announcement.md) | fixed |
| [A failed `revoked` run was not repeated after a readmission](bugs/coordinator/failed-revoked-run-not-repeated.md) | fixed |
| [`feature-level` passed a member of 0.5.0 whose key was just replaced](bugs/coordinator/feature-level-passes-rekeyed-member.md) | fixed |
| [A new leader's first epochs were 404 at some members](bugs/coordinator/first-epochs-of-a-new-leader.md) | partly fixed |
| [A healthy search was marked as stalled](bugs/coordinator/healthy-search-marked-stalled.md) | fixed |
| [An agent on a parent directory overwrote another cooperative's files](bugs/coordinator/host-overwrites-other-cooperatives-files.md) | fixed |
| [`cooperative init` overwrote the authority's key](bugs/coordinator/init-overwrites-authority-key.md) | fixed |
| [After a lost registry, `invite` gave away an offline member's name](bugs/coordinator/invite-reuses-offline-name.md) | partly fixed |
| [A running agent refused its new key after a slow dial](bugs/coordinator/join-during-dial-refuses-new-key.md) | fixed |
| [An interrupted `join` could not be repeated after an hour](bugs/coordinator/join-retry-window.md) | fixed |
| [A key replacement reused the key of a refused join](bugs/coordinator/join-reuses-pending-key.md) | fixed |
| [An unrelated join undid a cancellation](bugs/coordinator/join-undoes-cancel.md) | fixed |
| [No replica could load a large registry](bugs/coordinator/large-registry-no-leader.md) | fixed |
| [A replica that missed the start of a rotation creates a second successor (open)](bugs/coordinator/leader-that-missed-rotation-start.md) | recorded |
| [`leave` with a replaced key reported success](bugs/coordinator/leave-false-success.md) | fixed |
| [`leave` could not reach a coordinator that had moved](bugs/coordinator/leave-ignores-configured-coordinator.md) | fixed |
| [`leave` kept the member's open invitation](bugs/coordinator/leave-keeps-token.md) | fixed |
| [`leave` and `backup` acted on another operator than `CHANMESH_OPERATOR`](bugs/coordinator/leave-revokes-another-operator.md) | fixed |
| [`lock` saved nothing without a coordinator](bugs/coordinator/lock-without-coordinator-saves-nothing.md) | fixed |
| [One cancellation whose reply was lost took back two withdrawals](bugs/coordinator/lost-reply-cancels-two-withdrawals.md) | fixed |
| [A neighbour and the administrator together can confirm channels that are shared only with others](bugs/coordinator/neighbour-key-tests-other-cells.md) | open |
| [Offline members' logs exhausted etcd's quota](bugs/coordinator/offline-logs-exhaust-etcd-quota.md) | fixed |
| [Past epochs did not list a name that had joined in a lost epoch](bugs/coordinator/past-epochs-omit-a-rejoined-name.md) | fixed |
| [A quick rollback of etcd passed for a failover](bugs/coordinator/quick-etcd-rollback-is-trusted.md) | fixed |
| [A revoked member could not be readmitted beside a name in another letter case](bugs/coordinator/readmission-refused-by-letter-case.md) | fixed |
| [A replica served an expired certificate after a clock correction](bugs/coordinator/replica-certificate-after-clock-correction.md) | fixed |
| [A restore of the registry dropped later settings and records](bugs/coordinator/restore-drops-later-settings.md) | fixed |
| [A revocation that only offline agents hold is not enforced](bugs/coordinator/revocation-that-only-offline-agents-hold.md) | fixed |
| [A revoked name stayed `unverified` behind a refuted withdrawal](bugs/coordinator/revoked-name-stays-deferred.md) | fixed |
| [Agents kept their traffic on a revoked relay](bugs/coordinator/revoked-relay-keeps-traffic.md) | fixed |
| [A rotation stayed blocked on an offline hub that it did not need](bugs/coordinator/rotation-blocked-beside-blocked-neighbour.md) | partly fixed |
| [A rotation locked out an interrupted join](bugs/coordinator/rotation-ends-interrupted-join.md) | fixed |
| [A rotation locked out an offline member whose key had been replaced](bugs/coordinator/rotation-locks-out-rekeyed-member.md) | fixed |
| [`rotate-ca finish` locked out a member that a restored registry lacked](bugs/coordinator/rotation-locks-out-unrecorded-member.md) | fixed |
| [A rotation starved while a blocked neighbour came and went](bugs/coordinator/rotation-starved-by-changing-blocked-group.md) | fixed |
| [A running agent ignores a new `join`](bugs/coordinator/running-agent-ignores-join.md) | fixed |
| [A running agent took its store into another cooperative](bugs/coordinator/running-agent-joins-another-cooperative.md) | fixed |
| [An agent acknowledged saves into a deleted store](bugs/coordinator/running-agent-joins-with-removed-store.md) | fixed |
| [A silent port delayed the dial-back by 60 s](bugs/coordinator/silent-port-delays-fallback.md) | fixed |
| [An agent on a slow link never caught up](bugs/coordinator/slow-link-catch-up.md) | fixed |
| [A large link never committed between agents on a slow connection](bugs/coordinator/slow-link-peer.md) | fixed |
| [An outdated copy of a revocation removed a readmitted member](bugs/coordinator/stale-revocation-drops-live-member.md) | fixed |
| [After the lost-registry runbook, an outdated revocation evicted a valid member](bugs/coordinator/stale-revocation-evicts-member.md) | fixed |
| [Under load, a standby never got its copy of the registry](bugs/coordinator/standby-gets-no-copy-under-load.md) | fixed |
| [An invalid time zone ended the term](bugs/coordinator/timezone-ends-term.md) | fixed |
| [`page --open` put the token in the browser's arguments](bugs/coordinator/token-in-browser-arguments.md) | fixed |
| [An undecidable change delayed the turns at an overloaded agent](bugs/coordinator/turns-delayed-by-joint-attempt.md) | fixed |
| [A leader that nobody could reach kept its lease](bugs/coordinator/unreachable-leader-keeps-lease.md) | fixed |
| [A kept output of `add-replica` took a lost registry for a new cooperative](bugs/coordinator/unused-replica-directory-starts-as-new.md) | partly fixed |
| [The restore of a backup of 0.7.0 dropped settings that 0.7.0 had stored later](bugs/coordinator/unversioned-settings-go-back.md) | fixed |

## bugs/core

| Entry | Status |
| --- | --- |
| [A save during an announced withdrawal blocked the event loop](bugs/core/announcement-check-blocks-event-loop.md) | fixed |
| [`apply` exited with 0 while its removal of a shared cell was refuted](bugs/core/apply-hides-refuted-cell-removal.md) | fixed |
| [The audit of a batch's search waited for an agent that had left it](bugs/core/audit-waits-for-an-agent-that-has-left.md) | fixed |
| [A cold solve left out the healthy neighbours of an overloaded member](bugs/core/backlog-detaches-neighbours.md) | fixed |
| [Four kinds of bad input got 500](bugs/core/bad-input-gets-500.md) | fixed |
| [`outside_band_plan` hides a member's other conditions](bugs/core/band-plan-condition-hides-others.md) | fixed |
| [A band plan that adds no channel ends a refutation](bugs/core/band-plan-drops-refutation-beside-offline-participant.md) | fixed |
| [A band plan that only agents hold reaches no new member](bugs/core/band-plan-that-only-agents-hold.md) | fixed |
| [Blocked changes that need each other through a third operator stay blocked](bugs/core/blocked-changes-through-third-operator.md) | fixed |
| [A blocked cut-over keeps later saves out of force (open)](bugs/core/blocked-cut-over-stops-all-saves.md) | fixed |
| [A rule was dropped beside a blocked save that displaces its cell](bugs/core/blocked-displacement-drops-rule.md) | fixed |
| [A rule was dropped beside a blocked list edit of a duplex partner](bugs/core/blocked-duplex-edit-drops-rule.md) | fixed |
| [A neighbour read `solved` beside a blocked constraint that was held](bugs/core/blocked-held-constraint-reported-solved.md) | fixed |
| [A rule that a blocked list edit made redundant protected nothing](bugs/core/blocked-list-edit-drops-rule.md) | fixed |
| [Blocked joint attempts kept the searches of a whole network apart](bugs/core/blocked-pairs-prevent-merges.md) | fixed |
| [One offline neighbour kept all shared cells on a withdrawn channel](bugs/core/blocked-plan-move-delays-other-cells.md) | fixed |
| [Deferred constraints stay unbound after the neighbour returns](bugs/core/blocked-removal-stops-completion.md) | open |
| [Beside a blocked save, a rule that every saved revision had was dropped](bugs/core/blocked-save-drops-replaced-rule.md) | fixed |
| [A blocked save kept all later saves out of force](bugs/core/blocked-save-holds-later-saves.md) | fixed |
| [A neighbour's cell named `(unknown)` gave an unsound nogood](bugs/core/cell-named-like-pin-placeholder.md) | fixed |
| [A large first night retunes cells on the air for new cells that had free channels](bugs/core/checkpoint-retunes-on-air-cells-for-new-ones.md) | fixed |
| [A checkpoint stalled for 65 s on votes that skipped a member](bugs/core/checkpoint-waits-for-a-skipped-member.md) | fixed |
| [A self-contradictory revision stayed blocked on an offline member](bugs/core/contradiction-blocked-by-offline-relaxation.md) | fixed |
| [The cooperative read `solved` for an epoch that left out a blocked save](bugs/core/cooperative-solved-beside-held-blocked-save.md) | fixed |
| [`excluded` lacked a conflict for one epoch](bugs/core/correction-during-first-variant.md) | fixed |
| [A cut-over moves the acceptor, although the declarer can move](bugs/core/cut-over-moves-acceptor.md) | fixed |
| [The cut-over tied an unrelated save to a held one](bugs/core/cut-over-ties-later-save-to-held-one.md) | fixed |
| [A deferred constraint never bound behind a later revision](bugs/core/deferred-constraint-never-completed.md) | fixed |
| [A deferred constraint on a cell without a channel in the plan got no verdict](bugs/core/deferred-link-outside-plan-not-refuted.md) | fixed |
| [One blocked link made a hub bind the others one at a time](bugs/core/deferred-links-bind-one-by-one.md) | fixed |
| [Past epochs listed a neighbour before it had deferred the member](bugs/core/deferring-neighbour-listed-too-early.md) | fixed |
| [A delayed read made a running member `incomplete`](bugs/core/delayed-read-incomplete-after-handover.md) | fixed |
| [A constraint was dropped beside a held save that displaces its cell](bugs/core/displaced-cell-loses-constraint.md) | fixed |
| [A rule was dropped beside a held save that displaces its cell through long lists](bugs/core/displacement-by-long-lists.md) | fixed |
| [A conflict that one move resolves waits for an undecidable town beside it](bugs/core/easy-link-waits-for-undecidable-town.md) | fixed |
| [An entry that had come into force tied a later save to a held one](bugs/core/entry-in-force-ties-later-save.md) | fixed |
| [The environment overrode `--data-dir`](bugs/core/environment-overrides-data-dir.md) | fixed |
| [Epochs fall although a member with a later one connects within 4 s (open)](bugs/core/epoch-falls-beside-later-member.md) | recorded |
| [Epoch numbers restarted at 1 on a cooperative's first day](bugs/core/epochs-restart-on-first-day.md) | fixed |
| [A request that failed halfway was committed by the next step](bugs/core/failed-request-commits-half-a-change.md) | fixed |
| [On a first night, the acceptor is retuned although the declarer could move](bugs/core/first-night-moves-acceptor.md) | fixed |
| [A save that fitted waited for one attempt for each refuted save before it](bugs/core/fitting-save-waits-behind-refuted-ones.md) | fixed |
| [`apply --force` did not confirm a replacement beside an offline neighbour](bugs/core/forced-apply-stops-as-unconfirmed.md) | fixed |
| [A save that only narrowed a list was held with an earlier, harmful one](bugs/core/harmless-save-held-with-guarded-one.md) | fixed |
| [For one epoch, `excluded` lacked a held acceptance](bugs/core/held-acceptance-missing-from-excluded.md) | fixed |
| [A held acceptance tied the later saves of two other cells together](bugs/core/held-acceptance-ties-unrelated-saves.md) | fixed |
| [A cell was cleared onto the `current` of a held new cell](bugs/core/held-cell-on-air-loses-rule.md) | fixed |
| [A later save moved a cell onto the channel of a held new cell](bugs/core/held-cell-unprotected-on-listed-channel.md) | fixed |
| [After a burst of saves, `unsatisfiable` results had no `held`](bugs/core/held-missing-after-burst-of-saves.md) | fixed |
| [Beside a held save, each save abandoned the search of the earlier ones](bugs/core/held-save-starves-later-saves.md) | fixed |
| [Neighbours that restarted together aborted their stored search](bugs/core/host-restart-aborts-search.md) | fixed |
| [Refutations at one hub saturated the leader](bugs/core/hub-refutation-burst.md) | fixed |
| [Thousands of simultaneous refutations at one hub took over ten minutes](bugs/core/hub-refutations-are-quadratic.md) | partly fixed |
| [An idle agent answered 404 after other members' refutations](bugs/core/idle-agent-forgets-epochs.md) | partly fixed |
| [After a failover, a restarted member is `incomplete` until an offline neighbour returns (open)](bugs/core/incomplete-beside-offline-neighbour-after-failover.md) | fixed |
| [A share with a non-member is `incomplete` after a restart (open)](bugs/core/incomplete-for-ever-after-restart.md) | fixed |
| [A restarted initiator repeated a search of 400 operators](bugs/core/initiator-restart-repeats-search.md) | fixed |
| [A malformed `--advertise` gave no session and no cause](bugs/core/invalid-advertise-no-cause.md) | fixed |
| [One item of lane values could show several new channels](bugs/core/lane-values-of-a-late-neighbour.md) | fixed |
| [A save stayed in one group with a blocked save](bugs/core/last-group-is-never-split.md) | fixed |
| [A later refuted rule kept an earlier valid save out of force](bugs/core/later-typo-holds-earlier-save.md) | fixed |
| [A list edit is held for the removal of a rule that is held itself](bugs/core/list-edit-held-with-held-rule-removal.md) | fixed |
| [A list edit came into force without the blocked rule that was saved before it](bugs/core/list-edit-overtakes-blocked-rule.md) | fixed |
| [`lock` exited with 0, and the cell was on another channel](bugs/core/lock-acknowledged-cell-moves.md) | fixed |
| [The log's allowance stalled a refutation that 0.5.0 finished in a minute](bugs/core/log-allowance-stalls-refutation.md) | fixed |
| [A log entry depended on the hash seed](bugs/core/log-entry-depends-on-hash-seed.md) | fixed |
| [NumPy warned of an invalid value in the lanes](bugs/core/matmul-warning.md) | fixed |
| [A readmitted member without channels was `outside_band_plan`](bugs/core/member-without-channels-outside-band-plan.md) | fixed |
| [An acknowledged table of microphones blocked the agent until it aborted](bugs/core/microphones-hang-and-abort-agent.md) | fixed |
| [A link stays unverified after a confirmed removal](bugs/core/needless-outdated-mark.md) | open |
| [A neighbour's retunings starved a save during an announcement](bugs/core/neighbour-retunings-starve-saves.md) | fixed |
| [A neighbour's blocked save made a held save stop all later ones](bugs/core/neighbours-blocked-save-ends-held-state.md) | fixed |
| [One offline member delays every change in a failover to 4 s](bugs/core/offline-member-delays-failover.md) | open |
| [A document of 40 cells has a harmless removal of a rule held](bugs/core/ordinary-document-exhausts-rule-check.md) | fixed |
| [An outdated refutation keeps a swap refuted](bugs/core/outdated-refutation-keeps-swap-refuted.md) | fixed |
| [A `max_distinct` rule aborted the process at every start](bugs/core/own-rule-aborts-process.md) | fixed |
| [A zero-padded list was read as one channel](bugs/core/padded-list-read-as-one-channel.md) | fixed |
| [The cooperative stayed `partial` although nothing was held](bugs/core/partial-without-held-save.md) | fixed |
| [A patched distance of `±6` kept the saved direction](bugs/core/patch-plus-minus-keeps-direction.md) | fixed |
| [`kilo Hz` in a header was read as Hz](bugs/core/prefix-before-hz-dropped.md) | fixed |
| [Reads kept a returning agent from catching up](bugs/core/reads-prevent-catch-up.md) | fixed |
| [A large refutation disconnected its agent for good](bugs/core/refutation-exceeds-control-frame.md) | fixed |
| [A replaced band plan still refuted revisions](bugs/core/refutation-outlives-band-plan.md) | fixed |
| [A deferred constraint stayed unbound until the night, although it fitted](bugs/core/refuted-completion-not-retried.md) | fixed |
| [One refuted constraint kept its whole deferred link unbound](bugs/core/refuted-deferred-link-blocks-later-saves.md) | fixed |
| [One large `Sync` disconnected all co-hosted operators](bugs/core/refuted-revision-oversized-sync.md) | fixed |
| [A relaxed solution outlasted a neighbour's lock](bugs/core/relaxed-solution-outlasts-lock.md) | fixed |
| [A change beside a waiting proof stayed blocked after a neighbour made it contradictory](bugs/core/relaxed-solution-outlives-neighbour-change.md) | fixed |
| [The removal of a constraint passes its held stricter replacement](bugs/core/removal-passes-held-wider-constraint.md) | open |
| [A removed constraint overtook a held list edit of its cell](bugs/core/removed-constraint-overtakes-list.md) | fixed |
| [A repeated write did not name what it dropped](bugs/core/repeat-omits-dropped-lock.md) | fixed |
| [A repeated `lock` exited with 0 for a cell that had been moved](bugs/core/repeated-lock-confirms-moved-cell.md) | fixed |
| [A catch-up converts an epoch with a later band plan](bugs/core/replay-from-before-first-plan.md) | fixed |
| [A catch-up converted old channels with a later band plan](bugs/core/replay-uses-later-band-plan.md) | fixed |
| [A restart renewed a neighbour's blocked change that had ended](bugs/core/restart-renews-ended-blocked-change.md) | fixed |
| [A participant's crash repeated a whole refutation](bugs/core/restart-repeats-refutation.md) | fixed |
| [A restart undid a cancellation](bugs/core/restart-undoes-cancel.md) | fixed |
| [A vote through a failover lists a non-member for ever](bugs/core/retuned-cell-lists-non-member.md) | fixed |
| [A hub that was down for 8 s never got back into the shared search](bugs/core/returned-hub-stays-detached.md) | fixed |
| [A returning agent saved its outdated document over its successor's](bugs/core/returning-agent-overwrites-newer-revision.md) | fixed |
| [`?revision=R` waited although R was in force](bugs/core/revision-poll-waits-for-later-revision.md) | fixed |
| [The check of a variant's rules blocked the event loop for seconds](bugs/core/rule-check-blocks-event-loop.md) | fixed |
| [A save that needed a blocked one stopped all later saves](bugs/core/save-after-blocked-one-stops-all-saves.md) | fixed |
| [Beside a held save, saves within one round trip never got a variant](bugs/core/saves-overtake-their-refutations.md) | fixed |
| [In a shared search, saves kept a deferred link from binding](bugs/core/saves-starve-deferred-link.md) | fixed |
| [Frequent unrelated saves keep a solvable town from completing its first night](bugs/core/saves-starve-first-night-town.md) | fixed |
| [Saves kept a blocked contradiction from being refuted](bugs/core/saves-starve-relaxed-attempt.md) | fixed |
| [A swap between two members with blocked saves never committed](bugs/core/second-swap-alternates-out-of-phase.md) | fixed |
| [An error message truncated the name of a section](bugs/core/section-name-truncated.md) | fixed |
| [`cooperative solve --wait` exited with 3 beside a blocked save](bugs/core/solve-exits-unsatisfiable-beside-blocked-save.md) | fixed |
| [A silent connection passed the guards](bugs/core/stale-links-while-cut-off.md) | partly fixed |
| [A stopped file was asked for a section that it had](bugs/core/stop-asks-for-present-section.md) | fixed |
| [A swap that fitted an offline member stayed blocked](bugs/core/swap-blocked-beside-offline-member.md) | fixed |
| [A swap stayed refuted beside another held save](bugs/core/swap-refuted-beside-held-save.md) | fixed |
| [A swap stayed refuted because of a third operator's revision](bugs/core/swap-refuted-by-third-party.md) | fixed |
| [A swap waited for an offline member that only another save needed](bugs/core/swap-waits-behind-blocked-save.md) | fixed |
| [A symlinked store acknowledged saves into a deleted log](bugs/core/symlinked-store-acknowledges-into-deleted-log.md) | fixed |
| [A patch past the cell limit was expanded before it was refused](bugs/core/text-patch-past-cell-limit-blocks-agent.md) | fixed |
| [Text tuples were converted on the event loop](bugs/core/text-tuples-block-event-loop.md) | fixed |
| [A tightened table was held behind a refuted list edit](bugs/core/tightened-constraint-is-held.md) | fixed |
| [A save that only tightened a rule was held beside a refuted rule](bugs/core/tightened-rule-is-held.md) | fixed |
| [`timeout` bounded neither a long poll nor a local what-if](bugs/core/timeout-not-honoured.md) | fixed |
| [An uncalculated string formula was read as empty](bugs/core/uncalculated-string-formula-read-as-empty.md) | fixed |
| [A refuted or reverted revision has retuned cells](bugs/core/uncommitted-revision-retunes-cells.md) | fixed |
| [Unconfirmed channels had a later epoch's number](bugs/core/unconfirmed-mixes-epochs.md) | fixed |
| [An `unconfirmed` run ended a catch-up on outdated channels](bugs/core/unconfirmed-run-has-outdated-channels.md) | fixed |
| [A change that is undone together with another edit still commits after an outage](bugs/core/undone-change-beside-other-edit-retunes.md) | open |
| [A change that was undone in an outage still retuned two cells](bugs/core/undone-change-retunes-after-outage.md) | fixed |
| [An agent with an unreadable store stayed online for the cooperative](bugs/core/unreadable-store-counts-as-online.md) | fixed |
| [During an outage, one lock made every later write get 503](bugs/core/unrelated-write-refused-after-lock.md) | fixed |
| [An offset that was edited from -0.6 to +0.6 stayed below](bugs/core/unsigned-offset-keeps-below.md) | fixed |
| [After the upgrade, a rule that was removed beside a blocked save protected nothing](bugs/core/upgrade-forgets-rule-beside-held-save.md) | fixed |
| [`validate` found a contradiction in solvable tables](bugs/core/validate-false-contradiction.md) | fixed |
| [`validate` accepted tables past the limits](bugs/core/validate-skips-document-limits.md) | fixed |
| [A vote beside offline neighbours exceeded the frame limit](bugs/core/vote-exceeds-control-frame.md) | fixed |
| [A wait for a solved revision hung beside a later blocked save](bugs/core/wait-for-solved-revision-hangs.md) | fixed |
| [Waiting peer messages had no byte limit](bugs/core/waiting-messages-exhaust-memory.md) | fixed |
| [A weak ETag ended every writing command in a traceback](bugs/core/weak-etag-crashes-commands.md) | fixed |
| [A what-if left out a blocked save that the edit released](bugs/core/what-if-omits-released-blocked-save.md) | fixed |
| [A what-if tied an edit to a held save through an undone entry](bugs/core/what-if-ties-undone-entry.md) | fixed |
| [Beside a blocked save, a what-if called a satisfiable edit unsatisfiable](bugs/core/what-if-unsatisfiable-beside-blocked-save.md) | fixed |
| [A widened forbidden range is held as a relaxation](bugs/core/widened-forbidden-range-is-held.md) | open |
| [Beside a held save, a withdrawal and another save blocked each other](bugs/core/withdrawal-deadlocks-with-later-save.md) | fixed |
| [A withdrawal of consent was held with the removal of a constraint](bugs/core/withdrawal-held-with-constraint-removal.md) | fixed |
| [A withdrawal of consent is held with other removals](bugs/core/withdrawal-held-with-other-removals.md) | open |
| [An agent acknowledged writes that its restart would not read](bugs/core/write-acknowledged-to-detached-store.md) | fixed |
| [`yield_count` passed its bound on the wire](bugs/core/yield-count-overflow.md) | fixed |

## bugs/privacy

| Entry | Status |
| --- | --- |
| [Band plans reveal a private cell's channel](bugs/privacy/band-plan-reveals-private-channel.md) | fixed |
| [The polls of `watch` showed whether a band plan hit a private cell](bugs/privacy/band-plan-tests-private-cell-through-watch.md) | fixed |
| [A blocked change kept showing neighbours new channels](bugs/privacy/blocked-change-keeps-disclosing.md) | fixed |
| [A blocked member started an attempt for the move of a private cell](bugs/privacy/blocked-member-tries-private-move.md) | fixed |
| [A claim report dated the retuning of a private cell](bugs/privacy/claim-report-dates-private-retuning.md) | fixed |
| [A clean stop during a search lost disclosure counts](bugs/privacy/clean-stop-loses-disclosure-counts.md) | fixed |
| [The coordinator learns who neighbours whom](bugs/privacy/coordinator-learns-neighbour-graph.md) | open |
| [The disclosure counts forgot former neighbours](bugs/privacy/disclosure-forgets-former-neighbour.md) | fixed |
| [A refuted revision hid disclosed channels](bugs/privacy/disclosure-hidden-by-refuted-revision.md) | fixed |
| [Disclosure counts omitted the values of open attempts](bugs/privacy/disclosure-omits-open-attempts.md) | fixed |
| [Any member could get the key of another's fingerprint](bugs/privacy/fingerprint-key-given-to-strangers.md) | fixed |
| [A member can infer channels of a cell that is not shared with it](bugs/privacy/followers-decode-channels.md) | open |
| [`clear --force` logged the cell's name](bugs/privacy/forced-clearance-logs-private-cell.md) | fixed |
| [After a restore, a claim report showed an unconfirmed private cell](bugs/privacy/incomplete-report-reveals-private-cell.md) | fixed |
| [A joiner told the leader whether its private cells had a `current`](bugs/privacy/joiner-flag-shows-private-cell.md) | fixed |
| [After each change of leader, a blocked change showed its neighbours new channels](bugs/privacy/new-leader-restarts-blocked-search.md) | fixed |
| [An old disk that lacked no revision gave exact counts and a new budget](bugs/privacy/old-disk-without-lost-revision-resets-budget.md) | partly fixed |
| [One what-if gave a neighbour a cell's whole channel list](bugs/privacy/one-what-if-reads-whole-list.md) | fixed |
| [Removing a constraint on an offline member blocked every later edit after a restore](bugs/privacy/private-cell-blocked-after-registry-restore.md) | fixed |
| [The checker took a lost private rule for lost consent](bugs/privacy/private-rule-taken-for-lost-consent.md) | fixed |
| [The totals of a region counted private cells](bugs/privacy/region-totals-count-private-cells.md) | fixed |
| [`remove cell` showed that a guessed name was a private cell](bugs/privacy/removal-reveals-declined-private-cell.md) | fixed |
| [A removed cell was reported to an operator that enrolled after the removal](bugs/privacy/removed-cell-reported-to-later-neighbour.md) | fixed |
| [`restore` over an old disk that lacked only a vote reset the what-if budget](bugs/privacy/restore-over-disk-without-vote-resets-budget.md) | fixed |
| [A restore over an old disk gave exact counts and a new budget](bugs/privacy/restore-over-old-disk-gives-exact-disclosure.md) | fixed |
| [A restore renewed the what-if budgets](bugs/privacy/restore-resets-what-if-budget.md) | fixed |
| [`restore` forgot the shown channel that was in force](bugs/privacy/restore-undercounts-disclosure.md) | fixed |
| [A restored agent gave its backup's disclosure counts as exact](bugs/privacy/restored-store-gives-exact-disclosure.md) | fixed |
| [A neighbour can learn a shared cell's whole list](bugs/privacy/saved-changes-reveal-a-list.md) | open |
| [A second save showed that a plan had moved a private cell](bugs/privacy/second-observation-save-shows-private-move.md) | fixed |
| [Half of a list was available around the end of a budget's window](bugs/privacy/what-if-budget-renews-at-once.md) | fixed |
| [An unconfirmed what-if showed a neighbour an unsaved removal](bugs/privacy/what-if-shows-unsaved-removal.md) | fixed |
| [An unconfirmed what-if sent an unsaved channel over a share that a held save withdraws](bugs/privacy/what-if-uses-held-share.md) | fixed |
| [The vote of a what-if showed that it adds or moves a private cell](bugs/privacy/what-if-vote-shows-private-move.md) | fixed |
| [Repeated what-ifs read most of a list within the budget](bugs/privacy/what-ifs-read-list-past-budget.md) | partly fixed |

## bugs/recovery

| Entry | Status |
| --- | --- |
| [An acceptance is lost with both neighbours' disks](bugs/recovery/acceptance-lost-with-both-disks.md) | partly fixed |
| [An agent does not start on a full disk](bugs/recovery/agent-does-not-start-on-full-disk.md) | fixed |
| [A lying neighbour could forge consent to its constraint](bugs/recovery/altered-copy-forges-consent.md) | fixed |
| [`backup` accepted a store whose lost revision `status` named](bugs/recovery/backup-accepts-store-with-lost-revision.md) | fixed |
| [`backup` called a restored store damaged](bugs/recovery/backup-calls-restored-store-damaged.md) | fixed |
| [`backup` could not read a stopped agent's full disk](bugs/recovery/backup-fails-on-full-disk.md) | fixed |
| [A backup of 0.2.0 accepted a later request](bugs/recovery/backup-of-0-2-0-accepts-later-request.md) | fixed |
| [A backup of 0.2.0 granted standing consent](bugs/recovery/backup-of-0-2-0-grants-standing-consent.md) | fixed |
| [Restoring a backup of 0.5.0 unbound accepted terms](bugs/recovery/backup-of-0-5-0-unbinds-accepted-terms.md) | fixed |
| [`backup` overwrote another cooperative's backup](bugs/recovery/backup-overwrites-other-cooperative.md) | fixed |
| [`backup` called a store with an observed conflict damaged](bugs/recovery/backup-refused-in-observation-mode.md) | fixed |
| [Both `backup` commands replaced a symbolic link](bugs/recovery/backup-replaces-symlink.md) | fixed |
| [A backup's acceptance overrode the returned one after a loss of the registry](bugs/recovery/backup-terms-override-returned-acceptance.md) | fixed |
| [A backup through a slow follower always failed](bugs/recovery/backup-through-slow-follower.md) | fixed |
| [The API ignored a band plan that arrived on a full disk](bugs/recovery/band-plan-stale-after-full-disk.md) | fixed |
| [A band plan withdrew channels without asking, on an empty registry](bugs/recovery/band-plan-unconfirmed-after-registry-loss.md) | fixed |
| [Accepted terms stop binding when both ends lose their state](bugs/recovery/both-ends-lose-accepted-terms.md) | partly fixed |
| [Both ends of a link roll back with the registry](bugs/recovery/both-ends-roll-back-with-the-registry.md) | fixed |
| [A cold solve was recorded as a nightly run](bugs/recovery/cold-solve-recorded-as-nightly.md) | fixed |
| [A cold solve retuned an offline member](bugs/recovery/cold-solve-retunes-offline-member.md) | fixed |
| [A cold solve stalled in an audit whose participant was revoked](bugs/recovery/cold-solve-stalls-in-audit.md) | fixed |
| [Consent to an offline member cannot be withdrawn from an unverified link](bugs/recovery/consent-pinned-on-unverified-link.md) | partly fixed |
| [A contradictory change stays `blocked` instead of being refuted](bugs/recovery/contradiction-through-lost-cell-stays-blocked.md) | fixed |
| [After an upgrade from 0.2.0, `backup` took the older file for a later one](bugs/recovery/converted-backup-looks-later.md) | fixed |
| [A new cooperative started at feature level 5 once its directories were copied](bugs/recovery/copied-new-cooperative-starts-at-level-5.md) | fixed |
| [A registry that was detected as a copy accepted a used token](bugs/recovery/copied-registry-accepts-used-token.md) | fixed |
| [A neighbour's copy undid a decision from after the loss](bugs/recovery/copy-undoes-later-decision.md) | fixed |
| [A copy undid `unshare` beside an own constraint](bugs/recovery/copy-undoes-unshare-beside-own-constraint.md) | fixed |
| [After a failed write, the new core loaded a damaged row and saved it to both disks](bugs/recovery/core-restart-mirrors-damaged-document.md) | fixed |
| [A file applied to a disconnected old disk shared a cell again](bugs/recovery/cut-off-apply-on-old-disk-reshares.md) | fixed |
| [A cut-off agent replaced accepted terms without confirmation](bugs/recovery/cut-off-older-export-unbinds.md) | fixed |
| [A damaged `identity.pem` was copied into the mirror](bugs/recovery/damaged-key-file-overwrites-mirror.md) | fixed |
| [A damaged mirror acknowledged saves that it could not restore](bugs/recovery/damaged-mirror-acknowledges-saves.md) | fixed |
| [The mirror of a damaged store replaced a restored backup](bugs/recovery/damaged-mirror-replaces-restored-backup.md) | fixed |
| [One flipped bit in the store destroyed the intact mirror](bugs/recovery/damaged-store-overwrites-mirror.md) | fixed |
| [A damaged store replaced the intact recovery key](bugs/recovery/damaged-store-replaces-recovery-key.md) | fixed |
| [A store that had failed its checksum answered for past epochs](bugs/recovery/damaged-store-serves-changed-epoch.md) | fixed |
| [An agent replaced a link to an unmounted store](bugs/recovery/dangling-store-link-replaced-by-empty-store.md) | fixed |
| [An old disk returns an acceptance that was withdrawn on a deferred link](bugs/recovery/deferred-withdrawal-returns-from-old-disk.md) | partly fixed |
| [An undecided search filled the disks of its participants](bugs/recovery/derivation-log-fills-disk.md) | fixed |
| [A disk from before the first commit drops consent unnoticed (open)](bugs/recovery/disk-from-before-the-first-commit-drops-consent.md) | recorded |
| [After an `unshare`, one offline neighbour blocked the recovery from a lost disk](bugs/recovery/dropped-neighbour-blocks-disk-recovery.md) | fixed |
| [A what-if fitted a lost state](bugs/recovery/dry-run-fits-after-lost-revisions.md) | fixed |
| [An edit after a restore named a revision that never existed](bugs/recovery/edit-after-restore-names-false-loss.md) | fixed |
| [An edit that added a neighbour stopped a recovery](bugs/recovery/edit-before-the-replacement-commits-stops-it.md) | fixed |
| [One member's edit aborted the whole cold solve](bugs/recovery/edit-restarts-cold-solve.md) | fixed |
| [A backup after a lost registry overwrote the only records of past epochs](bugs/recovery/empty-registry-overwrites-backup.md) | fixed |
| [`operator/*` stayed after a restore, with both ends online](bugs/recovery/excluded-wildcard-stays-after-registry-restore.md) | fixed |
| [A backup that failed on a damaged file set no warning](bugs/recovery/failed-backup-sets-no-warning.md) | fixed |
| [A failed rewrite left an empty file in place of a usable mirror](bugs/recovery/failed-rewrite-hides-mirror.md) | fixed |
| [The feature level fell in a restore](bugs/recovery/feature-level-falls-in-a-restore.md) | fixed |
| [A neighbour whose first cell came in a joint vote had no recovery key](bugs/recovery/first-cell-without-recovery-key.md) | partly fixed |
| [An epoch that a full disk reported is 404 after a lost registry](bugs/recovery/full-disk-forgets-reported-epoch.md) | partly fixed |
| [An outdated document was exported as the latest](bugs/recovery/get-document-hides-lost-revisions.md) | fixed |
| [`get cells` hid lost revisions](bugs/recovery/get-sections-hide-lost-revisions.md) | fixed |
| [Other operators' refutations erased an agent's history](bugs/recovery/history-lost-by-others-refutations.md) | fixed |
| [A refutation outlived a wider band plan while a disk hung](bugs/recovery/hung-disk-keeps-outdated-refutation.md) | fixed |
| [Idle refreshes of co-hosted operators made a save fail on a slow mirror disk](bugs/recovery/idle-mirror-refreshes-refuse-saves.md) | fixed |
| [The simulator rejected the listing of a link whose commit was lost with the registry](bugs/recovery/intact-member-lists-lost-commit.md) | fixed |
| [After an upgrade, an intact member was told that it lost a revision](bugs/recovery/intact-member-told-lost-beside-readmitted-0-5-0.md) | open |
| [A member without channels is listed as unavailable after a restore](bugs/recovery/intact-member-unavailable-after-registry-restore.md) | open |
| [A pruned revision was read as a lost one](bugs/recovery/intact-readmitted-store-reads-as-loss.md) | fixed |
| [A `join` that ended at its first output could not be repeated](bugs/recovery/interrupted-join-drops-recovery-key.md) | fixed |
| [A killed `backup` left a hidden copy of the store](bugs/recovery/killed-backup-leaves-copy.md) | fixed |
| [An agent that had seen a later mirror went on voting](bugs/recovery/known-old-store-moves-locked-cell.md) | fixed |
| [A first start over a day after `init` was a recovery](bugs/recovery/late-first-start-is-recovery.md) | partly fixed |
| [A link was verified before an old disk's replacement committed](bugs/recovery/link-verified-before-replacement.md) | fixed |
| [After an upgrade, a link write gave the neighbours a key that no fingerprint had](bugs/recovery/link-write-replaces-upgraded-key.md) | fixed |
| [`lock` after a restore locked the backup's channel](bugs/recovery/lock-after-restore-retunes-cell.md) | fixed |
| [`lock` retuned a cell at a recovering agent of 0.5.0](bugs/recovery/lock-at-recovering-0-5-0-agent-retunes.md) | fixed |
| [`lock` during a recovery locked an outdated `current`](bugs/recovery/lock-in-recovery-uses-stale-current.md) | fixed |
| [An intact store became `LOST` after its log overflowed](bugs/recovery/log-overflow-loses-channels.md) | fixed |
| [A lost disk of 0.5.0 ended accepted terms](bugs/recovery/lost-disk-at-upgrade-unbinds.md) | fixed |
| [Only one end held a link, and both were `solved`](bugs/recovery/lost-disk-during-upgrade-wrong-solved.md) | fixed |
| [A shared cell did not regain its channel](bugs/recovery/lost-disk-retunes-shared-cell.md) | fixed |
| [An intact store reported a lost revision after its neighbour lost a disk](bugs/recovery/lost-link-shows-false-loss.md) | partly fixed |
| [A past epoch changes from `incomplete` to `solved`](bugs/recovery/lost-listing-changes-past-epoch.md) | open |
| [The mirror lacked an acknowledged revision, or the current certificate](bugs/recovery/mirror-lags-behind-acknowledgement.md) | fixed |
| [`restore` tried the store's key only on the first name in a mirror directory](bugs/recovery/mirror-restore-tries-first-operator.md) | fixed |
| [After a restore by 0.6.0, a leader of 0.5.0 kept a revoked member in force](bugs/recovery/mixed-restore-keeps-revoked-member.md) | fixed |
| [An edit stalls a cold solve if an agent is upgraded before the coordinator](bugs/recovery/mixed-versions-stall-cold-solve.md) | fixed |
| [`unshare` and `revert` failed while the agent still ran 0.5.0](bugs/recovery/new-commands-fail-on-running-old-agent.md) | fixed |
| [A new cooperative adopted the registry of another](bugs/recovery/new-cooperative-adopts-old-registry.md) | fixed |
| [After a restore, a newcomer took an incumbent's channel](bugs/recovery/newcomer-takes-channel-after-restore.md) | fixed |
| [A member stayed frozen in the observation mode, whatever its replacement said](bugs/recovery/observed-withdrawn-channel-keeps-member-frozen.md) | fixed |
| [A snapshot returns a withdrawn acceptance that was saved without a coordinator (open)](bugs/recovery/offline-acceptance-returns-from-snapshot.md) | recorded |
| [A backup answered later epochs with its own channels](bugs/recovery/old-backup-changes-past-epoch.md) | fixed |
| [A backup of 0.2.0 unbound a later constraint](bugs/recovery/old-backup-drops-consent.md) | fixed |
| [The exact export is refused on an old disk after a lost registry](bugs/recovery/old-disk-gets-no-copies-after-registry-loss.md) | open |
| [After a failover in a recovery, an old disk dropped a later link](bugs/recovery/old-disk-undetected-after-coordinator-restart.md) | fixed |
| [An older export after a lost disk and registry unbinds a later acceptance](bugs/recovery/old-export-after-registry-restore-unbinds.md) | fixed |
| [An older export after two restores unbinds a later acceptance](bugs/recovery/old-export-after-two-restores-unbinds.md) | fixed |
| [An older export with a refusal unbinds a later acceptance](bugs/recovery/old-export-with-refusal-unbinds.md) | fixed |
| [A key replacement of 0.2.0 was read as a removal](bugs/recovery/old-key-replacement-evicts-member.md) | fixed |
| [An old disk overwrote a later revision](bugs/recovery/old-replacement-overwrites-later-revision.md) | fixed |
| [A state file of 0.5.0 was replayed with a later band plan](bugs/recovery/old-state-file-replays-with-later-plan.md) | fixed |
| [An older export accepted terms that were declined](bugs/recovery/older-export-accepts-declined-terms.md) | fixed |
| [After both disks were lost, an older export dropped a later acceptance](bugs/recovery/older-export-drops-acceptance-after-both-losses.md) | fixed |
| [After a loss, an older file gave withdrawn mirrored consent again](bugs/recovery/older-file-mirrors-again-after-loss.md) | fixed |
| [After a lost disk, an older file shared a withdrawn cell again](bugs/recovery/older-file-reshares-after-restore.md) | partly fixed |
| [An outdated refusal dropped an acceptance after both disks were lost](bugs/recovery/older-refusal-drops-acceptance-after-both-losses.md) | fixed |
| [An older store with the same revision overwrote its mirror](bugs/recovery/older-store-overwrites-mirror.md) | fixed |
| [A neighbour's old disk returned a withdrawn acceptance, or dropped a later one](bugs/recovery/outdated-copy-returns-consent.md) | partly fixed |
| [An overloaded hub closed live connections](bugs/recovery/overloaded-hub-closes-connections.md) | fixed |
| [An old store's own save displaced the mirror that had the operator's last save](bugs/recovery/own-save-discards-mirrored-save.md) | fixed |
| [The agent's own saves skipped the mirror, and outdated every backup](bugs/recovery/own-saves-skip-mirror.md) | fixed |
| [A proof that 0.5.0 had stored ignored an added channel](bugs/recovery/proof-from-0-5-0-ignores-added-channel.md) | fixed |
| [An intact agent deleted its acceptance after a registry restore](bugs/recovery/put-after-restore-drops-acceptance.md) | fixed |
| [One flipped bit in a header made a store or a mirror read-only for good](bugs/recovery/read-only-header-refuses-writes.md) | fixed |
| [After a restore, a new key made a revoked member's dropped cells block a neighbour](bugs/recovery/readmission-after-restore-blocks-neighbour.md) | fixed |
| [A change is `blocked` by a readmitted member that has no channels](bugs/recovery/readmission-after-undated-removal.md) | partly fixed |
| [A readmitted member's `current` was ignored](bugs/recovery/readmitted-ignores-current.md) | fixed |
| [A readmitted agent without a store took a replaced key for a revocation](bugs/recovery/readmitted-key-without-store-told-revoked.md) | fixed |
| [A readmitted agent gave the channels from before its revocation](bugs/recovery/readmitted-member-gives-channels-from-before-revocation.md) | fixed |
| [After a readmission, the revoked agent was told that its key was only replaced](bugs/recovery/readmitted-member-told-in-force.md) | fixed |
| [A neighbour's readmission was read as a lost revision](bugs/recovery/readmitted-neighbour-reads-as-loss.md) | fixed |
| [A readmitted agent committed on its online neighbour's channel](bugs/recovery/readmitted-running-agent-takes-online-neighbours-channel.md) | fixed |
| [`watch` kept the channels of a revocation that the agent had missed](bugs/recovery/readmitted-watch-keeps-channels-while-blocked.md) | fixed |
| [An intact store reported a lost revision after a neighbour's lost disk and two lost registries](bugs/recovery/recovered-registry-omits-offline-neighbour.md) | partly fixed |
| [Two recovered states kept conflicting channels](bugs/recovery/recovered-states-conflict.md) | partly fixed |
| [A recovering agent listed no constraints](bugs/recovery/recovering-agent-hides-binding-constraints.md) | fixed |
| [An older export dropped the acceptance of an offline neighbour](bugs/recovery/recovery-drops-acceptance-of-offline-neighbour.md) | fixed |
| [After a lost disk, `apply --dry-run` named a withdrawal that `apply` did not make](bugs/recovery/recovery-dry-run-names-false-withdrawal.md) | fixed |
| [An older file unbound a constraint after a lost disk](bugs/recovery/recovery-file-unbinds-without-confirmation.md) | fixed |
| [After a recovery with a fast clock, the next restore ignored every member](bugs/recovery/recovery-with-fast-clock-locks-out-members.md) | fixed |
| [Older terms under the same name passed the recovery guard](bugs/recovery/recovery-with-older-terms-unbinds.md) | fixed |
| [A refutation did not return while its owner was offline](bugs/recovery/refutation-lost-while-owner-offline.md) | fixed |
| [Results after a restore of the registry showed a refutation of the lost history](bugs/recovery/refutation-of-lost-history-in-results.md) | fixed |
| [A refuted replacement disabled the consent guard](bugs/recovery/refuted-recovery-disables-unbind-guard.md) | fixed |
| [An intact store reported a lost revision beside a regained state](bugs/recovery/regained-state-outdates-intact-neighbour.md) | fixed |
| [A dedicated relay always had `old_band_plan`](bugs/recovery/relay-old-band-plan.md) | fixed |
| [An own removal was read as a lost revision](bugs/recovery/removal-after-restore-reads-as-loss.md) | fixed |
| [A constraint that a lost member had removed blocks its neighbour](bugs/recovery/removal-on-unverified-link-blocks.md) | open |
| [After a lost disk, a removed constraint's terms bound under its reused name](bugs/recovery/removed-terms-bind-after-lost-disk.md) | fixed |
| [A renewal that failed on a full disk waited for an hour](bugs/recovery/renewal-not-retried-after-full-disk.md) | fixed |
| [The checker took an epoch without answers for one that forgot terms](bugs/recovery/repeated-losses-forget-terms.md) | fixed |
| [An old disk that replaced a full one was not checked for a rollback](bugs/recovery/replaced-full-disk-skips-rollback-check.md) | fixed |
| [An agent whose key was replaced confirmed a lock](bugs/recovery/replaced-key-acknowledges-lock.md) | fixed |
| [An agent with a failing disk took a replaced key for a revocation](bugs/recovery/replaced-key-told-revoked-on-full-disk.md) | fixed |
| [A replacement before the first session skipped the guard](bugs/recovery/replacement-before-session-skips-guard.md) | fixed |
| [A replacement without the key moved a cell onto an offline neighbour's channel](bugs/recovery/replacement-drops-offline-acceptance.md) | fixed |
| [A replacement forgot the terms of an older revision that came into force first](bugs/recovery/replacement-forgets-regained-terms.md) | fixed |
| [A returned registry asked for a replacement again](bugs/recovery/replacement-undated-beside-returned-registry.md) | fixed |
| [A replacement undid a withdrawal without asking](bugs/recovery/replacement-undoes-withdrawal-of-old-store.md) | fixed |
| [A restarted agent with a replaced key confirms a lock](bugs/recovery/restarted-replaced-key-acknowledges-lock.md) | open |
| [One flipped bit in a backup made two neighbours `solved` on one channel](bugs/recovery/restore-accepts-flipped-bit.md) | fixed |
| [`restore --force` of a truncated backup destroyed a good store](bugs/recovery/restore-accepts-truncated-backup.md) | fixed |
| [A readmitted member's old backup came into force unnoticed](bugs/recovery/restore-after-revoke-hides-lost-revisions.md) | fixed |
| [`restore` or `join` as root left files that the service could not read](bugs/recovery/restore-as-root-leaves-unreadable-files.md) | fixed |
| [`restore --force` crashed on the damaged store that it replaces](bugs/recovery/restore-crashes-on-damaged-store.md) | fixed |
| [`restore` dropped a revision number that the replaced registry had from a report](bugs/recovery/restore-drops-late-reported-revision.md) | fixed |
| [`restore` kept no revision number for a store that was newer than the registry's backup](bugs/recovery/restore-forgets-revision-beyond-newer-backup.md) | fixed |
| [`restore` wrote into the parent of several operators' directories](bugs/recovery/restore-ignores-selected-operator.md) | fixed |
| [A backup's refusal unbound a later acceptance](bugs/recovery/restore-keeps-old-decline.md) | fixed |
| [`restore` moved a locked cell](bugs/recovery/restore-moves-locked-cell.md) | fixed |
| [`restore` silently replaced the recovery key that `join` had printed](bugs/recovery/restore-replaces-printed-recovery-key.md) | fixed |
| [A backup from before a rotation marked renewed members `expired`](bugs/recovery/restore-reports-renewed-member-as-expired.md) | fixed |
| [A backup's acceptance returned after its withdrawal](bugs/recovery/restore-revives-withdrawn-consent.md) | fixed |
| [A restore put a revoked member's channels back in force](bugs/recovery/restore-undoes-revocation.md) | fixed |
| [A restored directory created its mirror on an unmounted mount point](bugs/recovery/restored-directory-creates-mirror-on-mount-point.md) | fixed |
| [A restored link passed the guard](bugs/recovery/restored-links-skip-unbind-guard.md) | fixed |
| [A restored member stayed `incomplete` beside a member whose only revision is refuted](bugs/recovery/restored-member-incomplete-beside-refuted-non-neighbour.md) | fixed |
| [A restored member that the band plan refutes blocks its neighbours](bugs/recovery/restored-member-on-withdrawn-channel-blocks.md) | partly fixed |
| [A restored member was `solved` beside an old disk that reported no state](bugs/recovery/restored-member-solved-beside-stateless-old-disk.md) | partly fixed |
| [After a failover in a recovery, a restored member stayed `incomplete`](bugs/recovery/restored-member-stays-incomplete-after-restart.md) | fixed |
| [A restored member stayed `incomplete` beside a dedicated relay](bugs/recovery/restored-member-waits-for-relay.md) | fixed |
| [A restored member stays `incomplete` beside a restored member without channels (open)](bugs/recovery/restored-member-waits-for-restored-empty-member.md) | recorded |
| [A restored agent without a coordinator answered from its backup](bugs/recovery/restored-store-answers-as-current.md) | fixed |
| [Restores never compacted etcd](bugs/recovery/restores-never-compact-etcd.md) | fixed |
| [After a restore, a replica led with a retired authority](bugs/recovery/retired-authority-returns-after-restore.md) | fixed |
| [`POST /revert` got 503 without end on a store that lost revisions](bugs/recovery/revert-unavailable-after-lost-disk.md) | fixed |
| [Revision numbers restart after a lost disk and registry (open)](bugs/recovery/revision-numbers-after-a-double-loss.md) | fixed |
| [A failed write of `revocations.json` was not retried](bugs/recovery/revocation-copy-not-retried.md) | fixed |
| [An agent with a replaced key never learned of a later revocation](bugs/recovery/revoked-after-key-replacement-stays-unconfirmed.md) | fixed |
| [A replica confused a revocation with a replaced key](bugs/recovery/revoked-member-told-key-replaced.md) | fixed |
| [A member that was revoked while offline is not told after a rotation](bugs/recovery/revoked-offline-member-not-told-after-rotation.md) | partly fixed |
| [A retired certificate or a replaced key overwrote the mirror's](bugs/recovery/rollback-overwrites-mirrored-certificate.md) | fixed |
| [A neighbour on 0.5.0 misses the recovery key](bugs/recovery/rolling-upgrade-drops-recovery-key.md) | fixed |
| [Two older exports skip the guard that stops one](bugs/recovery/second-old-file-skips-unbind-guard.md) | fixed |
| [A second recovery applied an outdated revocation to a live member](bugs/recovery/second-recovery-evicts-readmitted-member.md) | fixed |
| [A recovery's second file was refused for a channel that the revision in force lists](bugs/recovery/second-recovery-file-refused-by-band-plan.md) | fixed |
| [A silently rolled-back registry decides on its old state (open)](bugs/recovery/silently-old-registry-decides.md) | recorded |
| [Chaos runs of `small-operators` miss their 120 s on few cores (open)](bugs/recovery/small-operators-miss-recovery-timeout.md) | fixed |
| [One end was `solved` before its rolled-back neighbour could answer](bugs/recovery/solved-before-rolled-back-neighbour-answers.md) | fixed |
| [`solved` on a neighbour's channel after two restores](bugs/recovery/solved-on-neighbour-channel-after-restores.md) | partly fixed |
| [A copy from before a withdrawal leaves a link unverified](bugs/recovery/stale-copy-marks-later-revision.md) | open |
| [A stopped test cluster cannot start again](bugs/recovery/stopped-cluster-loses-its-ports.md) | fixed |
| [An agent answered 503 for a revision that it had superseded](bugs/recovery/superseded-revision-taken-for-lost.md) | fixed |
| [A removal that was undone in an outage came into force](bugs/recovery/undone-removal-loses-channel.md) | fixed |
| [A name that had not joined blocked a recovery](bugs/recovery/unjoined-name-blocks-disk-recovery.md) | fixed |
| [An old disk that `restore` did not mark dropped or revived consent](bugs/recovery/unmarked-old-disk.md) | fixed |
| [A revision that was not in force vanished unnoticed with its disk](bugs/recovery/unnoticed-loss-of-a-pending-revision.md) | partly fixed |
| [`unshare` after a lost disk reported success while the consent held](bugs/recovery/unshare-after-lost-disk-reports-success.md) | fixed |
| [An upgrade during a recovery kept a backup's acceptance](bugs/recovery/upgrade-after-apply-keeps-backup-terms.md) | partly fixed |
| [An upgrade changed the answer of an old epoch](bugs/recovery/upgrade-changes-refuted-result.md) | fixed |
| [The upgrade from 0.3.0 ended a recovery of consent](bugs/recovery/upgrade-drops-lost-consent.md) | fixed |
| [An upgrade made a recovery delete acceptances](bugs/recovery/upgrade-drops-stated-acceptance.md) | fixed |
| [The saves of an outdated 0.6.0 agent are held as one](bugs/recovery/upgrade-holds-unrelated-saves.md) | no fix is possible |
| [An upgrade during a restore kept the backup's accepted terms](bugs/recovery/upgrade-keeps-backup-terms.md) | fixed |
| [An upgrade keeps a proof that the band plan has outdated](bugs/recovery/upgrade-keeps-outdated-proof.md) | fixed |
| [At the upgrade, a rolled-back store of 0.7.0 overwrote the confirmations in its mirror](bugs/recovery/upgrade-overwrites-mirrored-confirmation.md) | fixed |
| [The upgrade from 0.6.0 retuned the neighbour of a refuted member](bugs/recovery/upgrade-retunes-neighbour-of-refuted-member.md) | fixed |
| [The conversion from 0.2.0 rewrote an acknowledged revision](bugs/recovery/upgrade-undoes-withdrawal.md) | fixed |
| [An edit that committed after the upgrade ended accepted terms](bugs/recovery/upgrade-with-pending-edit-unbinds.md) | fixed |
| [A used token worked again in a copied directory](bugs/recovery/used-token-after-directory-restore.md) | fixed |
| [`watch` missed every change after a start without room for `endpoints.json`](bugs/recovery/watch-silent-after-start-on-full-disk.md) | fixed |
| [A withdrawal from an offline neighbour reports success after a lost store](bugs/recovery/withdrawal-without-a-copy-reports-success.md) | open |
| [Withdrawn consent returned after a lost disk and registry](bugs/recovery/withdrawn-consent-returns-after-double-loss.md) | partly fixed |

## bugs/search

| Entry | Status |
| --- | --- |
| [A full clique that lost a channel to two outside cells got no verdict](bugs/search/clique-two-blockers-no-verdict.md) | fixed |
| [Concurrent searches exceed the memory estimate of a document](bugs/search/concurrent-searches-exceed-memory-estimate.md) | fixed |
| [Exempt and extra engines exhausted a hub's memory](bugs/search/concurrent-searches-exhaust-memory.md) | fixed |
| [Counting skipped duplex cells with long lists](bugs/search/counting-skips-long-lists.md) | fixed |
| [A false empty nogood beside a participant that one agent took for offline](bugs/search/false-nogood-about-a-fixed-participant.md) | fixed |
| [The hardest large workloads miss the ten minutes (open)](bugs/search/hard-workloads-miss-ten-minutes.md) | recorded |
| [A swap between a hub and 600 neighbours had no verdict in ten minutes](bugs/search/hub-swap-no-verdict.md) | fixed |
| [Every audit encoded the whole document](bugs/search/intermodulation-audit-hang.md) | fixed |
| [Eight separated cells under `intermodulation` got no verdict](bugs/search/intermodulation-eight-cells-no-verdict.md) | partly fixed |
| [A region's lanes blocked the event loop](bugs/search/intermodulation-lanes-hang.md) | fixed |
| [The lazy solver never reached the overfull site](bugs/search/lazy-solver-counts-too-rarely.md) | fixed |
| [A hard local solve ignored the return of an offline member](bugs/search/local-search-ignores-returned-member.md) | fixed |
| [A `max_distinct` below the size of a separation got no verdict](bugs/search/max-distinct-no-verdict.md) | partly fixed |
| [A hard search kept a member fixed after its return](bugs/search/search-ignores-returned-member.md) | fixed |
| [Two hubs deadlocked on their search engines](bugs/search/search-pool-deadlock.md) | fixed |
| [Unrelated edits starved a neighbour's search](bugs/search/search-starved-by-unrelated-edits.md) | fixed |
| [An easy change waited behind 48 undecidable searches](bugs/search/search-waits-behind-undecidable-ones.md) | fixed |
| [The SAT encoding ran whole, in the event loop](bugs/search/solver-encoding-hang.md) | fixed |
| [Two contradictory cells froze an agent for 40 s at a time](bugs/search/solver-slice-freezes-agent.md) | fixed |
| [Two tied cells exchanged their channels forever](bugs/search/tied-cells-exchange-channels-forever.md) | fixed |
| [Unrelated saves restarted the SAT solver](bugs/search/unrelated-saves-restart-solver.md) | fixed |

## bugs/tables

| Entry | Status |
| --- | --- |
| [An absent column reset the field of a saved rule](bugs/tables/absent-column-resets-rule-field.md) | fixed |
| [A band in the notes or the title made a table unreadable](bugs/tables/band-in-notes-refused.md) | fixed |
| [Removing the band plan bypassed the guard of its unit](bugs/tables/band-plan-unit-change-without-force.md) | fixed |
| [A title that named a band was refused beside a wider band](bugs/tables/band-title-refused-beside-wide-band.md) | fixed |
| [`--cell` read every column of a CSV file](bugs/tables/channel-list-reads-second-column.md) | fixed |
| [A Chinese or short title above the notes loses its unit](bugs/tables/chinese-title-above-notes-dropped.md) | fixed |
| [A converted name became a new cell](bugs/tables/converted-name-becomes-cell.md) | fixed |
| [`birch/007` became `birch/7` if another neighbour had a cell `7`](bugs/tables/converted-neighbour-cell-matches-other-operator.md) | fixed |
| [A conditional strike-through that referred to another sheet was not seen](bugs/tables/cross-sheet-strikethrough-ignored.md) | fixed |
| [A title's step of `1,250 MHz` was dropped](bugs/tables/decimal-comma-step-in-title-dropped.md) | fixed |
| [The name `101.001` became the new cell `101001`](bugs/tables/digit-group-name-becomes-new-cell.md) | fixed |
| [A unit in a header or number format was dropped](bugs/tables/distance-unit-dropped.md) | fixed |
| [The distance `1.600` kHz became one channel](bugs/tables/distance-with-period-as-thousands.md) | fixed |
| [Two ditto marks dropped the row between them](bugs/tables/ditto-marks-drop-rows.md) | fixed |
| [Duplicate rows with two channels each were merged](bugs/tables/duplicate-two-channel-rows-merged.md) | fixed |
| [The first start after an upgrade needed a write](bugs/tables/first-start-needs-writable-disk.md) | fixed |
| [A footer or a row of column numbers became a cell](bugs/tables/footer-becomes-cell.md) | fixed |
| [A number with the format `#,##0.000` was refused](bugs/tables/grouped-decimal-format-refused.md) | fixed |
| [Formatting that changed no reading refused a workbook](bugs/tables/harmless-formatting-refuses-workbook.md) | fixed |
| [`3,500 MHz` or `HZ` in a title made a table unreadable](bugs/tables/harmless-titles-refused.md) | fixed |
| [The header `SpacingHz` was read as GHz](bugs/tables/header-hz-read-as-ghz.md) | fixed |
| [The multiplier in a header was dropped](bugs/tables/header-multiplier-dropped.md) | fixed |
| [A header's MHz was read as Hz, or dropped](bugs/tables/header-prefix-read-as-hertz.md) | fixed |
| [A distance under `Spacing (K)` was a number of channels](bugs/tables/header-with-prefix-letter-read-as-channels.md) | fixed |
| [A hidden zero became channel 0](bugs/tables/hidden-zero-becomes-channel.md) | fixed |
| [The last epoch before a new unit had the new frequencies](bugs/tables/last-epoch-exported-with-new-unit.md) | fixed |
| [A layout's encoding garbled a file that was marked as UTF-8](bugs/tables/layout-encoding-overrides-byte-order-mark.md) | fixed |
| [A layout's skipped column overrode `--column`](bugs/tables/layout-skip-overrides-column-flag.md) | fixed |
| [The shift `-.600` was refused](bugs/tables/leading-decimal-point-refused.md) | fixed |
| [The flag `1.0` locked a cell on channel 1](bugs/tables/lock-flag-with-decimals-locks-channel-1.md) | fixed |
| [The second row of a merged header was saved as a cell](bugs/tables/merged-subheader-becomes-cell.md) | fixed |
| [A multiplier or an unconverted unit above the header was dropped](bugs/tables/multiplier-above-header-dropped.md) | fixed |
| [A neighbour's table stalled an agent](bugs/tables/neighbour-table-stalls-agent.md) | fixed |
| [The new checks of names and styles refused ordinary files](bugs/tables/ordinary-files-refused-by-new-checks.md) | partly fixed |
| [The checks for misread tables refused ordinary ones](bugs/tables/ordinary-tables-refused.md) | fixed |
| [Further invisible values of a workbook were read](bugs/tables/other-invisible-values-read.md) | fixed |
| [The page skipped a column that it showed as read](bugs/tables/page-remembered-skip-drops-column.md) | fixed |
| [A past epoch had the frequencies of a later band plan](bugs/tables/past-epoch-exported-with-new-unit.md) | fixed |
| [`7.600` kHz in a file with semicolons was 7.6 kHz](bugs/tables/period-in-semicolon-file-read-as-decimal.md) | fixed |
| [`0-1,023` became three channels](bugs/tables/range-with-thousands-read-as-list.md) | fixed |
| [A row that swapped a rule's cells kept its tuples or direction](bugs/tables/reordered-row-keeps-tuples.md) | fixed |
| [Names that a spreadsheet rounded became one cell](bugs/tables/rounded-cell-names-merged.md) | fixed |
| [Entries above the header were dropped](bugs/tables/rows-above-header-dropped.md) | fixed |
| [`apply` of unchanged tables succeeded after a lossy restore](bugs/tables/runbook-apply-of-tables-does-nothing.md) | fixed |
| [`NA` or `all` gave standing consent to an operator of that name](bugs/tables/shared-with-placeholder-names-operator.md) | fixed |
| [A zero that the sheet hid became channel 0](bugs/tables/sheet-hidden-zero-becomes-channel.md) | fixed |
| [An unquoted list lost its last item to the next column](bugs/tables/split-list-read-as-notes.md) | fixed |
| [Subtotal rows became cells](bugs/tables/subtotal-rows-become-cells.md) | fixed |
| [A unit in a title was dropped again in other spellings](bugs/tables/title-unit-spelling-dropped.md) | fixed |
| [A unit in a title was dropped in four layouts](bugs/tables/title-unit-still-dropped.md) | fixed |
| [A title with "Hz" in a name was refused](bugs/tables/title-with-band-name-refused.md) | fixed |
| [A title's step was dropped unless it said "steps of"](bugs/tables/title-with-distance-step-dropped.md) | fixed |
| [A name or a band in a Russian or Japanese title was refused](bugs/tables/title-with-street-name-refused.md) | fixed |
| [A band's edges were refused after its withdrawal](bugs/tables/unchanged-band-range-refused-after-withdrawal.md) | fixed |
| [A row of units above the header was dropped](bugs/tables/unit-above-header-dropped.md) | fixed |
| [A unit in a skipped column was lost](bugs/tables/unit-in-next-column-dropped.md) | fixed |
| [`kilo-hertz` in a header was read as Hz](bugs/tables/unit-prefix-in-header-dropped.md) | fixed |
| [`87,95`, meant as MHz, becomes the channels 87 and 95](bugs/tables/unitless-decimal-comma-read-as-list.md) | fixed |
| [A usage bound misses tables between cells with different lists](bugs/tables/usage-bound-misses-tables.md) | fixed |
| [Valid workbooks were called unreadable or empty](bugs/tables/valid-workbook-called-unreadable.md) | fixed |
| [A title's step above 25 MHz was dropped](bugs/tables/wide-step-in-title-dropped.md) | fixed |
| [`_x000D_` stayed in a name](bugs/tables/workbook-escape-kept-in-name.md) | fixed |
| [A workbook's 1600 was read as 1.6](bugs/tables/workbook-thousands-read-as-decimal.md) | fixed |

## bugs/watch

| Entry | Status |
| --- | --- |
| [A hook that left a service running was never confirmed](bugs/watch/background-service-fails-hook.md) | fixed |
| [After a revocation, one broken radio kept the others on the air](bugs/watch/broken-radio-blocks-revocation.md) | fixed |
| [A `confirm` during a slow hook let a second hook run for the cell](bugs/watch/confirmation-starts-second-hook.md) | fixed |
| [`watch --per-cell --count 1` never reached the 17th cell](bugs/watch/count-ends-before-last-cell.md) | fixed |
| [The first start made the example hook switch every radio off and on](bugs/watch/example-hook-interrupts-radios.md) | fixed |
| [A failed cell was put back on a channel that a neighbour had started on](bugs/watch/failed-cell-returns-to-a-neighbours-target.md) | fixed |
| [After a failed first event, the hook was told to switch off a waiting cell](bugs/watch/failed-first-event-switches-cell-off.md) | fixed |
| [After a failed first run, a radio stayed off while a neighbour was offline](bugs/watch/failed-first-run-leaves-radio-off.md) | fixed |
| [A notice that failed for one cell blocked every later one](bugs/watch/failing-notice-blocks-others.md) | fixed |
| [With `--per-cell`, a radio that hung in the first event blocked every other cell](bugs/watch/first-event-blocks-runs.md) | fixed |
| [The first event said that live radios were off](bugs/watch/first-event-reports-cell-off.md) | fixed |
| [After a restore, `watch` retuned an `unknown` cell onto a neighbour's channel](bugs/watch/hook-retunes-unknown-cell.md) | fixed |
| [A hook's timeout doubled without bound, and delayed other cells](bugs/watch/hook-timeout-never-resets.md) | fixed |
| [A hook that had timed out could go on retuning](bugs/watch/killed-hook-goes-on-retuning.md) | fixed |
| [One accepted number disabled hooks for good](bugs/watch/large-sequence-disables-hooks.md) | fixed |
| [Beside a leader whose disk hung, no member stopped at a deadline](bugs/watch/no-stop-beside-hung-leader.md) | fixed |
| [With a full or hung disk, a deadline switched no cell off](bugs/watch/no-stop-on-full-disk.md) | fixed |
| [After an agent's restart, a notifier caused two hooks for one cell](bugs/watch/notifier-ends-run-after-restart.md) | fixed |
| [With a full or hung disk, a notifier announced no stop at a deadline](bugs/watch/notifier-misses-stop-on-failed-disk.md) | fixed |
| [A notifier omitted a clearance that equalled the cell's last notice](bugs/watch/notifier-omits-repeated-clearance.md) | fixed |
| [The page could not record a radio on a withdrawn channel](bugs/watch/page-cannot-confirm-withdrawn-channel.md) | fixed |
| [A wrong confirmation could not be corrected on the page](bugs/watch/page-cannot-correct-confirmation.md) | fixed |
| ["Confirm all" confirmed cells that the page did not show](bugs/watch/page-confirms-hidden-cells.md) | fixed |
| [Without a coordinator, the page said that nothing was violated on the air](bugs/watch/page-denies-conflicts.md) | fixed |
| [The page recorded an uncleared channel without a warning](bugs/watch/page-omits-warning.md) | fixed |
| [`watch` started a cell on a withdrawn channel after the deadline](bugs/watch/repeated-run-starts-after-deadline.md) | fixed |
| [A resumed `watch` switched off a working cell outside its window](bugs/watch/restarted-watch-switches-cell-off.md) | fixed |
| [A resumed `watch` overwrote a later confirmation with "off"](bugs/watch/resumed-watch-confirms-off.md) | fixed |
| [Radios stayed on if the agent stopped during a revocation](bugs/watch/revocation-incomplete-after-agent-stops.md) | fixed |
| [The event `revoked` left cells on the air](bugs/watch/revocation-leaves-cells-on.md) | fixed |
| [With a hung disk, a revocation reached no hook](bugs/watch/revocation-missed-on-hung-disk.md) | fixed |
| [While each fsync took over 2 s, the hook got no run](bugs/watch/slow-disk-starves-runs.md) | fixed |
| [An event put a radio on a file's `current`, which was never cleared](bugs/watch/stated-channel-is-repeated-after-a-run.md) | fixed |
| [A stated channel of a cell that was off reached `transmit`](bugs/watch/stated-channel-starts-radio.md) | fixed |
| [In the observation mode, `confirm` and `set --current` made the hook retune the radio](bugs/watch/statement-instructs-radio.md) | fixed |
| [A hook that needed over 5 s to switch radios off was killed, once for each cell](bugs/watch/stopping-hook-killed-for-other-stops.md) | fixed |
| [`transmit` gave a waiting cell its uncleared target](bugs/watch/transmit-names-uncleared-target.md) | fixed |
| [`transmit` could put a failed cell back on a channel that had come into conflict](bugs/watch/transmit-returns-failed-cell-into-conflict.md) | fixed |
| [An `unconfirmed` event repeated channels that a cell may have left](bugs/watch/unconfirmed-event-repeats-old-channels.md) | fixed |
| [`watch` could hang after killing a hook](bugs/watch/watch-hangs-after-killing-hook.md) | fixed |
| [`watch --state FILE --count 1` printed one old result for ever](bugs/watch/watch-state-never-advances.md) | fixed |
