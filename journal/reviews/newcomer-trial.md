# A newcomer's trial of the architecture page

Status: done. In each of the two trials, the reader was a model that had not seen the project, so the judgements are model-labelled.

## The first trial: a private rule

The reader had only `README.md` and `docs/architecture.md`, at b644c5f9. It had two tasks:

1. Find where a save is checked, stored, searched, committed and cleared.
2. Add the rule type `max_span` by the page's recipe, until `chanmesh run` and `chanmesh verify` solve and refute a small scenario.

Both succeeded. Every file in the path of a save existed, and its docstring or its methods matched the step. The rule took 35 lines in four files.
At the first try, a scenario of two operators and four cells was solved with the distance 4 and refuted with 3, and `verify` accepted both results.
The code was then discarded.

### Where the reader got lost

| Point | Change to the page |
| --- | --- |
| Paths have no stated root, and "variant", "link" and "nogood" appear without a definition. | It names the root, and links the protocol's terms. |
| The path of a save names files but no function, so the reader had to list each file's methods. | Steps 2 to 6 name their entry points. |
| The path ends at a commit. A refuted save has no path, and `core/agent/held/` has one row. | It has the steps "Refute" and "Hold", and a table of that package. |
| Step 2 says that the agent asks. The agent only refuses, and the command asks. | Corrected. |
| Step 3 names no file that performs the fsync, and omits the mirror. Step 6 omits the parts between the gate and the hook. | Added. |
| The example class lacks `estimate_encoding_cost`, which the paragraph below it requires. The inherited method unpacks exactly two domains. | The example has the method. |
| "Its cost and violations" names no method of `StepEntry`, which has two costs and two generators of nogoods. The reader had to read the whole file. | A table names each method and its result. |
| The recipe has no way to try the rule. The reader needed `docs/formats.md` to write a scenario. | It has the trial's scenario and commands. |
| With the new type in `Rule`, mypy fails in `testing/workloads/network.py`. | The recipe names that assertion. |

A later comparison with the source found that the tables omitted `radio_client`, `core/agent/committed_view.py` and six files of `core/leader`.
They also called `core/consent` and `core/recovery` shared, although the leader imports neither. Both are corrected.

## The second trial: a shared constraint

A new reader had the same two pages, at f38adfca, and asked nobody. It had to find the functions in the path of a save, and to add a type that
two operators can share. Both tasks succeeded, but not with the reader's first choice, `parity`. It dropped that type after reading
`model/channel_sets.py`, and added `forbidden_offset`: two channels do not differ by exactly `distance`.

The type took 37 lines in four source files, and was then discarded. It was both the rule and the constraint of a scenario with two operators.

| Check | Result |
| --- | --- |
| `chanmesh run` and `verify` on real processes | One scenario was solved and one refuted, each at the first try. `verify` accepted both. |
| `test_rule_encodings.py` and `test_lazy_solver.py` | 33 tests passed. |
| The new case of `test_limits.py` | It passed. |
| `chanmesh simulate --seeds 1..500 --faults` | No seed failed. It took four CPU minutes. |

### Where the second reader got lost

| Point | Change to the pages |
| --- | --- |
| Nothing says that conflict sets are intervals over all 2³¹ channels, which rules out `parity`. | The recipe starts with that limit. |
| `commit_votes` is named for the leader's check, but only records. The check is in `decisions.py`. | Step 5 names both. |
| The search, the vote, the store's commit and the radio's instruction have only a directory or a file. | Each has a function. |
| "Audit", "lease", "mirror" and "literal" are not defined, nor "nogood" and "domain", which the source of step 2 needs. The README does not define "cell", "document" or "town". | They are defined. |
| `max_separation` is the example for "each step", but three of the four files of step 4 lack it. | `offset` is the example for two cells. |
| "Extend `checkers/counting_step.py`" names no function, and the type needed no change there. The result of `_list_conflicts` is not stated. | Corrected. |
| "Agents need all but the first" is wrong, because `dead_end_step.py` calls `is_satisfied`. | Corrected. |
| The row of `iterate_violated` is clear only after reading the method. | It gives the simplest nogood. |
| `limit_cases.py` has no tests, and the page does not say which file runs it. The private rules of `test_lazy_solver.py` come from `random_documents.py`, which is not named. | Step 4 has a table and the commands. |
| `mirror_constraint`, the rounding of a distance, `has_fixed_arity` and `_invert_literal` also depend on the type. The reader found them with `grep`, and no check above failed without them. | The recipe names them. |
| `chanmesh` is not on the path after `make`. The simulation prints nothing for minutes. `build_penalty_function` has no file, and CP-SAT no explanation. | Added. |

## Not tried

Neither trial added the CP-SAT case. The second ran neither mypy nor `simulate --radios`. The revised page has had no new reader.
