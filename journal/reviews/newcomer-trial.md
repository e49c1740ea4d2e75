# A newcomer's trial of the architecture page

Status: done. The reader was a model that had not seen the project, so the judgements are model-labelled.

## Method

The reader had only `README.md` and `docs/architecture.md`, at b644c5f9. It had two tasks:

1. Find where a save is checked, stored, searched, committed and cleared.
2. Add the rule type `max_span` by the page's recipe, until `chanmesh run` and `chanmesh verify` solve and refute a small scenario.

Both succeeded. Every file in the path of a save existed, and its docstring or its methods matched the step. The rule took 35 lines in four files.
At the first try, a scenario of two operators and four cells was solved with the distance 4 and refuted with 3, and `verify` accepted both results.
The code was then discarded.

## Where the reader got lost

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

## Not tried

The trial did not add a shared constraint, extend the tests and the simulator, or add the CP-SAT case. The revised page has had no new reader.
