# Auditing a refutation without gathering secrets

## Problem

P10 asks that a refutation can be rechecked, and that each involved operator learns its own part. A step's premises are
an operator's domains and rules, so only that operator can check it.

## Options

| Option | Why not |
| --- | --- |
| Gather all logs at the coordinator and check them there | It needs the secrets. |
| Each agent checks its whole log | Most nogoods are not in the refutation, so the explanation would name bystanders. Nobody would learn that the chain is complete. |
| Trace from the empty nogood, and answer bottom-up | Chosen. |

The trace needs no termination detector: an agent answers for a nogood only when all its premises are answered for, and
the graph is acyclic because an id hashes its premises' ids. Findings are held in memory alone. A restarted agent
recomputes them when the request is repeated, which was simpler than storing a half-finished audit.

## The checker

A neighbour's domain is secret, so its cell ranges over 2^31 integers. The first plan enumerated representative values for
each step, about 200 for each foreign cell and a million evaluations for a step between two 50-cell operators. An order
encoding with thresholds created on demand is exact, and lets one incremental solver serve all of an agent's steps.

The audit starts by itself after every unsatisfiable epoch, because the explanation comes from the same cores.

## Left

An explanation lists all of a neighbour's constraints on a cell that the neighbour's literal names, where the neighbour
may have used only one. An exact list would need one more message for each link.
