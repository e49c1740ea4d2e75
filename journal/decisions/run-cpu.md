# The CPU time of a whole run

Status: partly built. The changes save about 7 ms of an operator's 35, by their separate measurements. The goal needs 18, and the whole was not measured at full size.

## Problem

`chanmesh run` of `generate medium` at 20,000 operators took 710 CPU seconds in 0.6.0, and the goal was 350. The study had blamed creating and opening stores (25 of 136 s at 6,000 operators), the commit
threads (14), `_handle_events` and `_send_reports` (10), `describe_paths` (6.7) and building the core (5.1).

The figures below are of 2,500 operators on four cores of a shared machine. The same run took 68 to 100 CPU seconds there, depending on the other tenants, so each change was measured in a loop of its own.

| Part | Share |
| --- | --- |
| The agents' steps, about 21 for each operator | 26% |
| The commit threads, with opening the stores | 15% |
| The agents' HTTP requests | 8% |
| The rest of the agents: imports, credentials, TLS and timers | 13% |
| The launcher: keys and stores, polls, and reading the scenario | 31% |
| The coordinator | 7% |

An operator's run is already short: one save, one attempt with 11 frames, two reads and **four fsyncs**. Those are the save, the disclosure count, the vote and the epoch, and a promise needs each.

## Each change

| Change | CPU time for each operator | Kept |
| --- | --- | --- |
| Stores are opened on one thread instead of four | 5.7 and 6.9 ms before, 1.5 ms after. It is also faster. | Yes |
| A core is built from one query instead of 43 | 2.2 ms before, 0.65 ms after | Yes |
| Concurrent first requests wait for the server's instance | Each poll was refused once and repeated: five requests before, three after | Yes |
| An agent without a document keeps its lazy write for the first save | One commit of about 1 ms less, where start-up takes over 4 s | Yes |
| A small commit is one script | Beside a busy loop, 1.19 ms before and 1.04 ms after. The loop stalls for 0.47 ms instead of 0.68. | Yes |
| The recovering peers are indexed | A hub with 2,500 joining neighbours spent 53% of its steps on that scan | Yes |
| The schema is created in one transaction | No measurable gain of 2 ms | No |
| Two commit threads instead of four | 7% of a commit. They would halve the commits in flight on a slow disk. | No |
| Inserting into the table instead of the view | None | No |
| No check of the store's inode | Within the noise | No |

[The store's entry](storage.md#the-gil) had found no gain in a script. It measured the latency of one store, and not the stall of the event loop.

The GIL explains the first row. Opening a store makes about a hundred short system calls, and each hands the GIL to another thread through the kernel.

An idle agent costs nothing: 2,500 of them made no step in four of five intervals of 7 s. Their four processes used 0.1 to 0.2 CPU seconds in each, mostly to answer the measurement, and once 1.7 s.

## The limit

A step with an event makes about 130 Python calls and takes 100 µs on cold caches. No part of it has a tenth. Skipping the parts whose inputs are unchanged would save at most 2 ms of an operator's 25,
and each skipped part is a chance of a missed wake-up. It was not built. The floor of this design, without the launcher, is about 4 ms for the commits, 3 ms for HTTP and 5 ms for the steps that do work.
