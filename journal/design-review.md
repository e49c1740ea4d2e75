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
