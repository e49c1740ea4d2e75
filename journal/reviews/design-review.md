# Design review

A model that had not written the code reviewed the layout, the direction of imports, duplication, dead code and names.
It read the two state machines, the auditor and the rule types in full. It covered the rest through the import graph,
a duplicate finder, vulture and a list of all one-word function names. `search/` was not changed.

## Changed

| Finding | Change |
| --- | --- |
| `core/` was 26 flat modules, and the leader imported two of the agent's for a constant and a function | `core/agent/` and `core/leader/`, which do not import each other |
| The leader (522 lines) also held its timeouts and startup waits | `timeouts.py` and `startup.py` |
| The agent (495 lines) built its status, and kept the retransmission state of control messages outside `LeaderSession` | `status.py`; `LeaderSession.collect_messages` |
| The auditor also built explanations | `explanation.py` |
| Cycle: `coordinator` imported the agent's HTTP replies, and `agent` the coordinator's client | `net/responses.py` |
| Cycle: `settings.py` and `cli` imported each other, and `launcher` imported `settings.py` | `cli/settings.py` |
| Two token buckets | `net/rate_limit.py` |
| `validate_declaration` restated each constraint type's ranges, and assumed `distance` or `tuples` | It calls `validate` |
| `launcher/chaos_*.py`, `checkers/history_*.py` | Packages |
| A committed `committed.py.orig`; five vague method names | Deleted; renamed |

Three small effects are visible. A peer's table is now held to the row limit of local documents. A request that exceeds
both the rate and the concurrency limit names the second in its 429 reply. An I/O error in either HTTP API says "the
server", where the coordinator used to say "the agent".

To check the split of the state machines, every `step` output, status and explanation over fault seeds 1 to 300 was
hashed before and after. The hashes of the 287,425 steps were equal. A lone agent imports no leader module.

## Left as it is

| Finding | Why |
| --- | --- |
| Both `state_machine.py` files still exceed 400 lines | Joining an attempt, and handling a refutation, each use most of the class's state. A separate module would take that state as arguments and hide nothing. |
| `agent` imports `coordinator.client` and `coordinator.wire` | A service's client belongs with its wire format. The import test allows only those two. |
| `protocol` imports `search.messages` | A frame carries typed search items, so one decode validates both. |
| `checkers` repeats merge patch and the rule definitions | Deliberate independence. |
| Both HTTP APIs parse a bearer header and serve static files | A few lines each, with different token lookups and content security policies. |
| The duplicate finder's first 40 of 75 pairs | All but four match only in shape (fields, constructors, option decorators). The four are two import lists, one `--timeout` option and a test's own merge patch. Neither of the real duplicates above is among them. |
| vulture's 29 reports | None is dead product code: they are framework callbacks, library settings, serialised fields, names looked up by `getattr`, and one unused test helper. |

Loopback port reservation was reported as duplicated, but `LocalCluster` already called the one function.

## Adding a rule type

The steps in `docs/architecture.md` were tried on a copy, with `max_span` as both a rule and a shared constraint. The
encoding tests passed, 500 fault seeds had no failure, and `chanmesh run` solved a two-operator scenario that
`chanmesh verify` accepted. The type was not kept. A shared constraint with a parameter other than `distance` or
`tuples` also needs breakpoints in the audit's `StepChecker.add_constraint`. That case was not tried.

## Second review

A model that had written none of the product reviewed the changes since ae2b2c0 as they landed. It read the new search
phases, nogood reuse, the audit, the commit path, the transport and the coordinator's flow control. It did not read the changes
to the simulator or the benchmarks, and read only parts of the leader's scheduler and timeouts.

### Behaviour

| Finding | Evidence | Outcome |
| --- | --- | --- |
| A hub without committed values counts its attempt as cold, so its joining could start inference, after which every agent moved to its likeliest channels (P9) | Simulated, 500 small operators, hubs from 100 neighbours: 431 agents ran inference for one change | Agents with committed values keep them (3a65697) |
| A prior refutation's audit could record a neighbour's constraint just before its deletion arrived, and `explain` would then raise | Read, not reproduced | The explanation omits it. That was not enough: see below |
| A failed prior audit left its entries in the explanation of the same attempt's own refutation | Read, not reproduced | Separate rows |
| Inference's first three proposals are near the ends and the middle of a shared cell's list (P5) | Read | `docs/privacy.md` lists it |

Reuse showed no gap in P3: each step is checked against current links, and a token that one end can no longer open becomes a
free variable there, which only weakens the premises.

Fault seeds later found what this reading missed: a nogood derived from an unconfirmed agent's offer, which predates these changes
(94f8d4e), two livelocks (38ad319), and an explanation that could be empty at a participant. The last had the same cause as the
second finding above, and the fix that holds is to wait for the sealers' links (dc82c8b).

### Structure

| Finding | Change |
| --- | --- |
| The leader had grown to 513 lines, and also built updates | `core/leader/updates.py`. The traces of fault seeds 90001 to 90060 (51,517 lines) are identical before and after |
| Both HTTP APIs restated binding, its error and the wildcard address | `net/http_server.py`. The coordinator's API now has the agent's backlog and error text |
| Path types, `--json` and `--timeout` were written three or more times, and only one number range refused NaN | `cli/parameters.py`. Every range now refuses NaN |
| The choices of `--search` were listed three times and mapped twice | `SEARCH_PRESETS` |
| `ControlClient.lookup` had only tests as callers | Deleted |
| `core/io.py` did not mention the driver's two hints | Documented |

### Left as it is

| Finding | Why |
| --- | --- |
| `request_vote` calls from the sans-I/O agent into its driver | It only postpones a vote, and tells the driver that one waits. The simulator keeps the default, so only the host's tests cover it. |
| `defer_aiohttp_client` imports aiohttp's server without the package's `__init__` | It saves about 2 MiB, on which the 60 MiB target depends. It relies on aiohttp's internal imports, and falls back to the whole package when a name is missing. It is the first suspect after an upgrade of aiohttp. |
| `search/attempt.py` has about 500 lines | Deciding, restoring and changing phase share the rank, the dead ends and the exchange. |
| `search/phases.py` has some twenty tuned constants | They are policy, kept apart from the action in `local_search.py`. |
| The duplicate finder's 58 pairs of six lines or more | One is an import list. The others match in shape only: 38 are marked boilerplate, and the locations of the rest are field lists, constructors, option decorators and one pair of tests. None of the real duplicates above is among them. Searching for repeated definitions found those. |
| vulture's other reports | Framework callbacks, serialised fields, names looked up by `getattr`, and `key_exchange_group`, which a test needs to show that the key exchange is post-quantum. |

## Third review, before 0.3.0

A model that had written none of the code read `core`, `protocol`, `agent`, `coordinator`, `net` and `search`. It looked for what the
simulator cannot see: the simulator has no frame limit, no buggy member and no stale files, and its runs are short.

### Faults

Each has a regression test that failed before its fix, except where noted.

| Fault | Found by | Fix |
| --- | --- | --- |
| One `Sync` with `applied_epoch` = 2^63 - 1 started a new history above it. No member's later `Sync` was decodable, and the registry kept the number. | Reading, then mutation | The leader ignores an epoch that is over 2^42 ahead. A fixed bound on the field would only move the edge. |
| A new leader that accepted a second proof of one attempt, with other participants, failed with `KeyError`. | Reading | The second proof replaces the first. |
| A sealed link update could put the channel -1 or 2^63 into a neighbour's store. | Reading; mutation cannot reach sealed content | Its values are `Channel`s. |
| `Abort.waiting_for` had no bound, and the leader keeps it and sends it to other members. | Reading | Bounded at decoding, like the names in votes and exclusions. |
| A member's log had no bound. Past 16 MiB its `Update` exceeds the frame limit, which closes the connection at every return. (The test needs the new option.) | Known | See below. |
| The large updates of co-hosted members shared one frame, with the same effect. | Reading | Large batches are split. |
| One frame could make a replica verify about 200,000 invalid signatures on its event loop. | Reading | It stops after 100. |
| After a lost disk, a file from before an `accept` unbound that constraint. (The tests need the new argument.) | Known | See below. |
| After a restore of an old backup, a file without `accepted` brought back consent that had been withdrawn. | Reading the previous fix | The same. |
| `locked` or `current`, merged over several rows of a workbook, applied only to the first. The docs stated it, and no message did. | Rereading caveats | The value applies to each row. |

### The bound on a log

| Option | Verdict |
| --- | --- |
| Send the log in pages | It bounds no storage, and an `Update` would no longer be a read index. |
| Keep each neighbour's last update | An update is a sealed difference, so the leader cannot merge two. Results of the epochs between them would be wrong. |
| Delete the oldest entries above 8 MiB | Chosen. A member that missed one rejoins as from an old store, which the simulator already exercises. It keeps its channels. |

The first version livelocked: 2 of 345 fault seeds, run with a bound of 900 bytes, had no verdict. In the one that was traced, the entry of
a rejoin holds all exclusions again, exceeded the bound and caused the next rejoin. An entry above half the bound now has empty exclusions,
which read as `operator/*`.

### Lost consent

Taking `accepted` from each `HeldEnd` is not enough. If the accepted constraint was the only mention of that neighbour, the replacement
document does not name it, and the rejoin never contacts it. The leader cannot list it, because global votes hide their links. So a neighbour
keeps the entries when a reset drops the link, and returns them when it creates the link again. Its constraint is unbound in between, and it reports that.

- The first version failed for an idle neighbour: no update tells it of a reset. It now syncs when a peer whose link holds consent comes back.
- It failed again when the document was replaced before the first contact, because the rejoin committed before any neighbour saw the agent as
  offline. That start now waits for a second. A neighbour that still misses it returns the entries after its next read or nightly run.
- Restoring consent into every replacement was rejected. A document that lists `accepted` may withdraw an entry on purpose.
- Each neighbour's entries are taken once, so that an operator can withdraw one that makes its rejoin contradictory.
- The agent trusts the neighbour's copy. A member that lies could forge consent during a recovery.

About 700 fault seeds, patched to drop `accepted` from each replacement, restored consent 28 times. The only violations were the durability
checker's, which expects every revision to be a submitted document. The regular seeds therefore do not exercise this path.

### Mutated messages

`tests/core/mutation.py` replaces fields by extremes and by values from other messages, and keeps what still decodes.

| Receiver | Runs | Mutations | Exceptions after the fixes |
| --- | --- | --- | --- |
| Leader | 2,082 seeds | 45,000 | None in the leader. 11 runs had an undecodable message; the one that was opened is under "Left" |
| Agents | 1,726 seeds | 84,000 | None |
| Search items in hard colourings, 16 kinds | 122 solves | 140,000 | None |

A third of those solves ended at a CPU limit of 4 s, so they cover mostly the early phases: only 62 `Adoption` items were candidates.

### Libraries

No misuse was found. Checked against documentation or installed source: openpyxl (defusedxml is active), pyOpenSSL (default verification,
memory BIOs), aiohttp (it repeats a `PUT` on a stale connection, which the client's idempotency key covers), NumPy (`resize`, the key order
of `lexsort`), SQLite (upsert) and etcd (the lease comparison). AES-SIV raises `InvalidTag` for short input, by experiment.
Merged ranges need openpyxl's private `_get_source`, because read-only mode does not report them.

### Structure

vulture and a search for repeated lines found little: an output field that nothing filled, an unused property and three re-exports, all now
deleted. The repeated runs among the 25 largest are constructor arguments, signatures, imports and page headers, and were kept. The agent's
flags for injected network conditions are hidden from `--help`.

### Left

- The registry keeps every reset, and sends a new member all of them: one name for each removal or rejoin.
- A member that reports the revision 2^63 - 1 makes its own next revision undecodable. Nobody else is affected.
- If the logs of one host's members together exceed its 32 MiB send buffer, its connection closes. That takes five full logs, and separate processes avoid it.
- A signed request covers neither its query nor its body, and a local user on a stopped agent's port receives the body of a write.
- An agent runs 48 searches. A 49th waits, so that many hard changes at one hub delay an easy one that needs the hub to move.
- `net/pki.py` holds the authority, the credentials and the test-only `provision_operator`.
- `search` reuses names that mean something else in other packages, such as `Member`, `Directory`, `Probe` and `generation`.

## Fourth review, before 0.4.0

A model that had written none of the code read all of `core` and `protocol`, the changes since 0.3.0 to `agent`, `coordinator`, `net`,
`model`, `migration` and `cli`, and the scheduler and regions of `search`. It did not read the rest of `search`, the pages' scripts or `testing`.

### Why `core` grew

The redesign of recovery was estimated to delete 600 to 800 lines. Instead `core` went from 7,836 lines to 8,657, although its 242 lines
of migration moved out. The guess was that the redesigns had left dead code behind. That was wrong.

| Method | Result in `core` |
| --- | --- |
| vulture, and a search for definitions that no product code reads | Only `attempt_documents`, through which the simulator's checkers see an attempt |
| Statement coverage of fault seeds 1 to 140 | 97% of 6,075. The rest is format 1, refusals of bad messages, users' queries and rare recoveries |
| Repeated runs of four lines or more | Constructor arguments, and one call of `Result` |
| Options that nothing reads | None, also in `search` |

The new lines are behaviour that 0.3.0 lacked: a roster that lets a global attempt outlive its members, deferred declarations, locks and band plans
that hold at once, budgets for what-ifs, and the copying of links and consent. A smaller `core` therefore needs fewer cases, not a clean-up.

### Changed

| Finding | Change |
| --- | --- |
| `Vote.is_locking` repeated whether the vote has a summary, and the leader had a branch for their disagreement | It is derived |
| `Transaction.load` ignored the step's immutable rows and deleted prefixes. No caller could reach that: documents are loaded only at the start, and prefixes are deleted last in a step | It honours both, with a test |
| Both conversions parsed and checked the format version, and listed the removed attempt kinds | `migration/formats.py` |
| `load_document` had only a test as caller; `provision_operator` was in `net/pki.py` | Deleted; moved to `testing/launcher/keys.py` |
| `search` had its own `find_changed_names`, and `core` three tests for an initiator | One of each. The search's update now costs only the changed entries |
| A set of booleans stood for one flag, and several assignments packed unrelated values into a tuple of several lines | Plain statements |
| `restore` failed with a traceback if the directory's `ca.pem` was damaged, because `cryptography` raises `ValueError` | `read_cooperative_id` names the file, for all three readers |
| `docs/network.md` gave the protocol version of 0.3.0 | Corrected |

The summary of fault seeds 1 to 100, with all its counters, was equal before and after the changes to `core` and `search`.

### Libraries

| Use | Checked | Outcome |
| --- | --- | --- |
| msgspec's `omit_defaults` keeps an offset's `direction` out of the frozen link digest | Experiment | It compares by identity, so an equal but distinct string "either" is encoded. JSON, TOML, patches and decoding all give the one object. Code that builds an `Offset` from other text must go through the parser |
| aiohttp repeats `PUT` and `DELETE` on a stale connection, and the server now refuses a repeated nonce | Source | The client signs again, so a write can still arrive twice, as before. The idempotency key covers a document |
| openpyxl's `fullCalcOnLoad` and built-in number formats | Source | It defaults to true when read, so the raw XML is the right place to look. An unknown built-in format reads as General |
| etcd's refusal of a large reply | The gateway client's error codes; not run against 3.4.16 | It is not retried as transient, and seven chunks are 3.5 MiB |
| python-sat's budgets, cores and models under assumptions | Experiment with MiniSat and CaDiCaL | As used |
| SQLite: the cooperative's id is inserted when a store opens | Reading | It is one synced autocommit, so the first start after an upgrade needs a writable disk |

### Left

| Finding | Why |
| --- | --- |
| `decode_derivation` | The conversion of stores now uses it |
| `AgentService.replace_document` and `patch_document` have only tests as callers | The script that writes each release's fixtures calls them, also on earlier releases |
| `LeaderOutput.needs_fence` equals `bool(messages)` | The test of the read fence disables it there |
| Eight counters of `core` that nothing reads by name | They are exported as metrics |
| `rejoin_count` and `new_history_count` are named after the old recovery | They are names of metrics. `models/session.pml` uses the old word too |
| `has_implied_consent`, `is_migrated`, `link/upgrade.py` and the verdict `UNSATISFIABLE` are in the running protocol | Sealed link updates of format 1 can be opened only by their receiver, after the registry's conversion. They can go with support for 0.2.0 |
| An agent holds the band plan in its runner, and its service reads the file again | They differ if the file is damaged, which the service reports |
| Three leader classes take the same five tables, and `HeldLeader` overrides the leader's private methods | Both need a redesign of the leader's parts |
| `StoreRecovery` has three states, but ten further variables in itself and the header, mostly for lost revisions and consent | It is the hardest part of `core` to change, and its table and model do not cover those variables. Split it into three classes first |
| `search/options.py` claims every tuning value, but `stall.py`, `ticker.py` and `regions/planner.py` have their own | They were still being tuned |

## Fifth review: the size of `core`, and the layers of `search`

A model that had written none of the code read all of `core`, and of `search` the problem, scope, scheduler, counting and local solver.
The goal was a `core` below the 7,836 lines of 0.3.0, from 8,717, with the same behaviour. **It was missed:** this review removed
130 lines while other fixes added 84, which left 8,671.

### Where the lines are not

| Method | Result in `core` |
| --- | --- |
| Coverage of seeds 1 to 400, with `--faults` and with `--losses` | 5,970 of 6,134 statements and 1,845 of 1,948 branches. The rest is refusals, bounds, users' queries, format 1, lost consent, counting certificates and a few rare races. None of it was found dead |
| Repeated runs of four lines | 50 pairs. The seven identical ones are constructor arguments and one call of `Result` |
| vulture | Only `attempt_documents`, as before |

### Changed

| Finding | Change |
| --- | --- |
| The auditor had six tables by attempt number, and a size rule for one of them | One `Proof` record. Its cache has weak keys, so it no longer keeps old documents alive |
| The leader tracked audits by number, and had to be told of each closed attempt and removed proof | An `Audit` belongs to its attempt. A repeated audit derives whether it is running, with a new test |
| `OpenEpoch` repeated the fields of `EpochSummary` | The open epoch is its summary |
| Three paths truncated a member's log | `truncate_log` |
| `Transaction` had three kinds of `put`, in two tables | One. Every row is encoded when the step ends |
| The pool summed the counters of busy, idle and retired engines | Engines count into the agent's counters |
| What-ifs had tickets, and `History` was passed beside the context to four classes | The caller holds the what-if; the context has the history |
| A trace counted each step's missing premises, in three tables | A step waits under its first missing premise |
| The leader's parts took the same five tables one by one | `LeaderTables`. This only shortens constructors |
| A workbook of prose was refused by parsing its last sheet again, through leaked loop variables | An explicit error, with a test |

The traces of seeds 1 to 60 in both modes were compared before and after each step. Two of 169,159 lines differed in one step, where an agent
reported two finished audits in the other order. Seeds 1001 to 1400 then passed in both modes. A simulation of 1,500 operators and 1,500 additions
took 14.1, 12.8 and 9.0 s of CPU before the main step and 13.0, 11.1 and 10.4 s after it, alternately on a busy machine, which shows no difference.

`test_codebooks` asked whether a search and its audit end in 10 simulated seconds, and they took 9.9 s. After an unrelated change, one case failed and
another passed before any audit had ended. It now waits up to 60 s for the first audit, and asserts its outcome. The checkers' owner reviewed that.

### Rejected

The sizes are estimates.

| Option | Lines | Why not |
| --- | --- | --- |
| Build a test cluster's first solve from joins | 15 | Its refutation rules are in `testing/held_leader.py` already, and `core` keeps a flag and two hooks. Joins refute single revisions, but `chanmesh run` promises that every line of a contradictory scenario is `unsatisfiable` |
| Drop format 1 from the running protocol, and let its unreadable link updates start a repair | 75 | A constraint in such an update was bound by implied consent, and would silently become unbound |
| Store whole documents, without deltas | 90 | Each save of a hub would cost its size |
| Check an audit's steps in the order of their arrival | 10 | One lost reply would stop all checking for 1.5 s |
| Merge the session's three tests of an update | 7 | Tried. It undid a simultaneous fix to one of them. The 120 traces were equal, and only that fix's own test failed: equal traces do not cover rare races |
| Move `leader/status.py`, `io.is_batched` or the pure parts of `link/` | 350 | It lowers the count and simplifies nothing |

Even together these stay far from 881 lines. The next candidates are in recovery, and change behaviour: it regains consent in two ways, and
has four variables for a replaced document.

### The search

`scope` imported `counting`, which imports `scope`, and `problem` imported `local_solver`, which imports `problem`. Half of `counting` needs no
attempt, and became `cliques/` and `local_solver/lemmas.py`. The solver now finds its own lemmas, without a callback through the scope, and lies
below it. `BitIndex` became two methods of `LocalProblem`, which defines the wide masks. `SEARCH_LAYERS` in `tests/test_architecture.py` enforces the order.

`LocalProblem` is still mutable. Values, views and ranks are read or written on 137 lines in 23 files, among them the innermost loops, and they outlive an
attempt on purpose: a hub that joins the next one pays only for what changed. A separate assignment needs a lookup on each of those lines, or a
copy of the hub's arcs for each attempt. Neither was built or measured. `LocalProblem.end_attempt` now resets what an attempt leaves in it.

Of the eleven constants of counting and the local solver, one went: the 24 calls that minimize a core are now the step's budget divided by a call's,
which is 20. The other ten are independent budgets, costs and timers, and writing one as a multiple of another would only hide it.

## Sixth review: the size of `core` again

The goal was still a `core` below 7,836 lines, now from 8,624. **It was missed.** This review removed 363 lines. Fixes and simplifications
that landed beside it added 78 on balance, which left 8,339 at its last commit.

### Changed

| Finding | Change | Lines |
| --- | --- | ---: |
| Every part of an agent passed the step's output along, and two kept outboxes of their own. Three places caught a peer's protocol error | The context holds the output, and one method dispatches peer messages. Of these lines, 28 are `__slots__` lists, which simplify nothing | 62 |
| An audit kept its used entries by name, and the trace looked them up again. Three parts of an attempt computed its timer factor | The verifier fills an `UnsatCore`, and a trace opens its own root. The overlay answers for its attempt | 95 |
| A dozen calls saved the agent's header, and a missing one would have lost a field in a crash. Reachability was split between the agent and its directory | The header is written at the end of a step if it differs. `PeerDirectory.apply_changes` | 106 |
| The leader had three tables by member beside its sessions, one of which never shrank. Proofs without an owner waited in a queue | A session holds what its member is owed. The decider answers such a proof at once. A repeated audit belongs to the proofs | 63 |
| Dormant and announced attempts were joined in two loops, and verdicts replayed in two | One of each. An attempt is built from its overlay | 37 |

Each row also has small local rewrites, such as a named condition, or a dataclass for a constructor that only assigned its arguments.

The traces of seeds 1 to 30, with `--faults` and with `--losses`, were identical before and after the second, third and fifth rows. The first reorders
messages within a step, and was not compared. After the fourth, a closure no longer outlives its session, and the traces differ from the first such closure on.
An agent that still lists the attempt is told again. Each commit then passed 100 to 150 new seeds in each mode.

A simulation of 1,500 operators and 1,500 additions ran before the first row and after the fourth, with the other fixes of that time:

| | Before | After |
| --- | --- | --- |
| Latency, p50 and p99 | 0.135 s, 0.443 s | 0.135 s, 0.443 s |
| CPU, alternately on a busy machine | 11.6, 10.9, 9.8 s | 11.1, 10.0, 13.1 s |
| Peak memory | 196 MiB | 199 MiB |

### Failed and rejected

The guess was that a careful pass would take 6 to 10% from each file. It took about 4%. `duplicates --min-lines 3` lists 120 pairs, 113 of which match
only in shape. Of the 8,339 lines, 1,140 are blank, 776 docstrings and 596 imports.

| Option | Lines | Why not |
| --- | --- | --- |
| Fold `agent/status.py` into the state machine | 16 | Tried and undone. It saved only imports, and gave a file of 507 lines a second job |
| Store whole documents, without deltas | 80 | Measured on a real store, median of 100 commits, twice. With 3,000 constraints, a commit takes 11 ms instead of 0.5 to 3.3 ms for a row of a delta's size. With 7,000, it takes 13 to 16 ms instead of 3.4 to 4.0 ms |
| Drop `link/upgrade.py` from the running protocol | 60 | A sealed link update of format 1 can hold a constraint that its declarer takes to be bound. Only its receiver can open it, and both ends must agree on what binds |
| Only offer nonces for exclusions, and never ask for them | 40 | Not tried. A new neighbour's first result would list `operator/*` although both are online |
| Drop dormant attempts | 25 | Not tried. A restart would discard the search of the agent's own hard change |
| Replace `needs_reply` by a full link | 20 | Not tried. Every link to an initiator of a joint attempt would then need both votes |
| Derive the leader's unavailable members from its sessions | 8 | It scans every session twice a second while an attempt is open |

What remains above 0.3.0 is behaviour that an issue asks for or a measured gain, so a smaller `core` has to give up one of them.
`LocalProblem` is still mutable, for the fifth review's reasons. The search's innermost loops were being tuned at the time.

## Seventh review: the fixes of 0.5.0

A model that had written none of it read the leader, the agent's recovery, reporting, attempts and audits, and the changes to the search since 0.4.0. It did
not read the checkers, the step verifier or the Spin models. It found no wrong answer, lost data or leak. Its fixes to the product concern the listing after a
[silent rollback](../decisions/silent-rollbacks.md), which had been measured only with 1,000 operators.

### Changed

| Finding | Before | After |
| --- | --- | --- |
| A member that held a vote beside an offline neighbour got no update after a failover until the wait for restarted members had ended | 4 s plus 0.5 ms for each member, so 14 s at 20,000 | 4 s, like every commit. Reproduced in the simulator with that constant scaled |
| Each returning neighbour made the leader sort and rewrite the whole list of each hub | A longest step of 2.8 s | 0.5 s. Each list is rewritten once in a step |
| A hub never acknowledged those lists, so they stayed in the registry until its next durable write and sync | 94 MB of logs | It acknowledges them after 10 s, like link updates |
| A hub's history held its own copy of each name in each of 1,000 results | 169 MiB | 19 MiB, also after a restart |
| `status` said `incomplete` without naming the unverified neighbours. `get` and the page called them misspelt, in conflict or offline, although a name that is online without channels is none of those | | All three give the same causes and the remedy |
| The docs said that any restart after a failover lists an offline neighbour. Only a member that was stopped during the failover does. They did not say that an upgrade is such a case | | Corrected |
| `make test` started 8 workers on 2 cores. Before Python 3.13, pytest-xdist asks psutil, which ignores the CPU affinity | | `nproc` workers |
| On two busy cores, the chaos test of a feed that skips changes once found no violation. Its reader sends at most one read in each iteration of the event loop, so it started few followers, and their last pause ended without a read | 1 to 13 violations in six runs, and 0 in the suite | 9 to 22 in eight runs, with the first writers followed at once. The last read alone gave 2 to 11 |

The leader's figures are CPU times of single runs on a busy core. The leader ran alone on synthetic syncs of 20,000 members with about 100,000 links, hubs of up to
2,643 neighbours, and 1% offline. Those members never acknowledge an entry. The history's figures are for 1,000 results that list 3,000 names down to 2,001.

| Members' syncs after a change of leader | CPU | Longest step | Written |
| --- | --- | --- | --- |
| All keep running, and reconnect within 2 s | 0.4 to 0.7 s | 0.08 s | nothing of note |
| All restart within 5 s | 1.6 to 2.6 s | 0.16 s | 0.2 MB |
| 20 hubs restart, and the rest within one second, 20 s later | 5.9 s before, 2.1 s after | 2.8 s before, 0.5 s after | 2 MB before, 11 MB after, in more steps |
| 20 hubs restart, and the rest over 120 s | 12.4 s before, 13.2 s after | 0.15 s | 263 MB |

`core` grew by 19 lines.

### Checked

| Check | Outcome |
| --- | --- |
| `make test` on two cores, shared with the other checks, before the fixes to `core` | 2,343 tests passed in 21 minutes |
| The same with the changes to the search | 2,361 passed and 2 failed in 27 minutes: the feed test above, and one that had the old message. Both were fixed and passed on two cores. The whole suite was not run there again |
| 600 new seeds after the fixes to the leader, half with `--faults` and half with `--losses` | All passed |
| A live upgrade from 0.4.0 with a refuted revision, one process at a time | Channels, past epochs, the explanation and the exclusions were kept. `revert` and a nightly run worked |
| Five kills of the leader of three replicas, with 12 operators and two streams of additions | The slowest took 0.29 and 0.38 s with everybody online, and 4.2 to 4.3 s with one member offline. Every running member stayed `solved` |

### Not changed

- **One offline member makes every change wait 4 s in a failover.** The 3.8 s of the failover benchmark are for a cooperative with nobody offline, so the
  target of 5 s is unmeasured for a real one. The wait lets a member reveal an old registry before it decides anything. The listing now protects channels in
  that case, so a shorter wait may be safe. That needs the model and a sweep.
- A log entry carries a hub's whole list, which causes the 263 MB above, and 35 MiB of history on the hub's disk. Entries with differences would make the first linear.
- A name that has left returns to a member's list whenever that member is stopped during a change of leader. It could have joined again in a lost epoch.
- Each change of leader appears as an epoch of the kind `recovery`. The operations page now says so.
- A local what-if lists the requests to a name without a link again, although the saved document already makes them.
- From reading only: a joint attempt is closed within 0.5 s if it has fewer than four initiators and one has no pending revision, which a member with a lost
  state might be. A peer that wrongly yields 33 times takes `yield_count` past its bound on the wire, until the next save. No run has shown either.

## Eighth review: the size of `core`, by ablation

The goal was a `core` below 7,836 lines, now from 8,345. **It was missed.** A model that had written none of it read all of `core`, deleted 235 lines and moved 55 to
`migration`. Fixes that landed beside it added 90, which left 8,145. Without docstrings, `core` had 5,336 statements in 0.3.0, 5,809 before this review and 5,685 after it.

Seeds 1 to 250, with `--faults` and with `--losses`, ran 5,925 of the 6,096 statements that coverage.py counts. None of the rest was found dead.

### Changed

| Finding | Change | Lines |
| --- | --- | ---: |
| The leader's schedulers needed the decider to open or close an attempt, and an update queue beside the sessions | The attempt table opens and closes attempts, and the session table knows who is owed an update | 78 |
| The agent's reporter and session each held half of one decision. `Agent` had nine methods that only passed a call on or served a test. Three methods changed a peer's reachability | One `LeaderSession`, public parts, and one loop | 91 |
| The running protocol converted the implied consent of format 1 | **Moved** to `migration/consent.py`. A fixture of `tests/compatibility` fails without its subclass of `Agent` | 55 |
| Accessors only exposed a field, and a few special cases gave what the general case gives | Deleted. This is the least valuable row | 38 |
| A stream buffered the frames after a gap, although it reports the gap and the sender then repeats them all | Go-back-N | 15 |
| The leader went through a set of votes four times to check it. Four counters had no reader | One pass; deleted | 13 |

Every step's output, the counters and the status were hashed before and after: 181 runs for the first three rows and 563 for the fourth, in all four modes. All were equal.
After the last two rows, 1,000 new seeds passed, half with `--faults` and half with `--losses`. CPU time and the latency of additions were not measured.

Go-back-N costs something only where frames are lost or reordered, so not on a TCP connection. These are the 162 plain seeds below 9,000 with a colouring, at least 11 operators and at least 5% loss:

| | Longest wait for quiescence, simulated s: mean, median, worst | Events |
| --- | --- | --- |
| With the buffer | 81, 65, 268 | 3.39 million |
| Go-back-N | 80, 66, 248 | 3.75 million |

### Faults

Each has a test that failed before its fix.

| Fault | Fix |
| --- | --- |
| A member without a state keeps its last eight votes, because a lost epoch may have committed one. The retries of a blocked join filled that list with copies of one vote | A repeated vote replaces its copy |
| A relaxed attempt's vote that cannot commit was stored, and entered that list too | It is not stored |
| A buggy member's `Vote.waiting_for` aborted a cold solve | Only a relaxed attempt reads it |

### What is needed

Each mechanism was disabled alone, for `tests/core` and for seeds 5000 to 5299, half with `--faults` and half with `--losses`. **All 300 seeds passed in every row**,
so a sweep of that length says nothing about whether a mechanism can go.

| Disabled | Tests that failed | Other evidence |
| --- | ---: | --- |
| Merged attempts | 15 | |
| Yields | 9 | |
| Votes that outlive their session | 7 | |
| The leader's comparison of link digests | 1 | 5% more commits, because every unverified link needs a repair |
| Offers of nonces | 1 | |
| Dormant attempts | 0 | See below |
| `needs_reply` | 0 | None: 7 failed audits with and without it. A script that delays the initiator's frames by up to 3 s gave no failed audit in any order of three names |

`needs_reply` stayed, although nothing showed a need for it. By reading, a participant without it can derive a nogood from a constraint that an initiator has deleted, in every retry. That
risk to P6 is not worth about 15 lines.

Dormant attempts were measured on a refutation of a clique without counting, with one member down for 1 s, in 12 combinations of member and time:

| Operators | No restart, s | Mean with dormant attempts, s | Without | Failed audits with, without |
| --- | ---: | ---: | ---: | --- |
| 6 | 9 | 15.4 | 15.0 | 7, 6 |
| 7 | 13 | 20.8 | 25.5 | 5, 8 |

The first row suggested that they gain nothing, and the second shows that they do, so they stayed. Both show a cost that remains: **about every second restart
of a participant repeats the whole refutation**, because its audit fails, presumably on a row of the last second. A search that lasts longer than the interval between its participants' restarts can be repeated many times.

### Not tried

The sizes are estimates.

| Option | Lines | Why not |
| --- | --- | --- |
| Drop the fingerprint | 100 | A member that lost its disk would wait for every offline neighbour, and a hub always has one |
| Drop document deltas | 65 | The largest hub saves 45 times a second under load, and the sixth review measured 11 ms for each whole document |
| Pace only by the delay of the inbox | 35 | It acts only once a hub is a second behind |
| Report a nightly recheck in a `Sync` | 8 | The leader bounds a nightly run, and a sync costs it more than a `Rechecked` |
| One resend mechanism for audits, nonces and copies; one retry state for changes, repairs and what-ifs | 0 | Each has five to seven lines and its own condition for stopping. A shared class is as long as they are together |
| Find cycles with `graphlib` | 13 | It finds one cycle in each pass, which is quadratic again |
| Build a test cluster's first solve from joins | 13 | As in the fifth review |
| Move `audit/step_verifier.py` and `leader/status.py`; merge small files; inline local aliases | 315; 190; 100 | Each lowers the count and simplifies nothing |
