# How radios and people get cleared channels

Status: built. Clearance itself has its own entry; this one is about `watch --exec`, the commands, the API and the page.

## Problem

In a trial of 0.6.0, by a model acting as a new user, two transmitters shared a channel while both operators read `solved`:

| Case | What happened |
| --- | --- |
| A new cell with an unbound constraint | The hook started it on the neighbour's channel, after a preview that said "Fits as things are". |
| A failed hook | Nobody could see it. A restarted `watch` repeated the failed change, so a later retuning of another cell never arrived in three restarts. |
| A slow radio | 12 s of overlap. |
| `is_enforced` | It was false for all 50 cells of a hub while any request waited, so a hook could neither obey nor ignore it. |

## Decisions

**An ungated target is a claim, and no instruction.** The study counted every target of an operator without a hook as an instruction. Then the ordinary
order (load the spreadsheet, start the hook) hands the hook exactly the uncleared targets. Found by walking through the guide before writing code.

**A failed run is repeated group by group.** A hook has one exit code, so a broken radio would keep every cell that shares a run with it unconfirmed.

| Option | Verdict |
| --- | --- |
| The hook reports failed cells in a file or on its output | Rejected: no existing hook does, and the default must work. |
| Always one run for each cell | Only with `--per-cell`. A hook of 0.6.0 expects a whole `assignment` and no overlap. |
| After a failure, repeat each cell alone | Wrong: a cell that takes the broken cell's channel would start into a conflict with it. |
| After a failure, repeat each set that the own rules allow to move alone | Chosen. It costs one more run for each set, and only after a failure. |

My first version repeated only runs with several sets. A radio that had failed since the first start stayed in every later `changes` as `[null, channel]`,
and failed a run with one set for ever. Reading the loop again found that, and a test now covers it.

**`watch` outlives a failed command.** With an exit, a supervisor's start limit would end all later retunings.

**`transmit` has only the cells of its run.** Runs overlap with `--per-cell`. With a full map, a hook that applies all of it could write an old channel over a newer run's.

**Events without a run name only reserved channels.** An event about enforcement or frequencies first repeated the state file's channels. If a person had
retuned and confirmed meanwhile, that would return the radio to a released channel. It now takes them from the agent's claims.

**One lease, renewed by polling.** The agent takes a run for lost unless the caller lists it, so two callers would cancel each other's runs. Releasing the
lease on a disconnect was rejected, because `watch` cancels its own polls. The lease therefore lasts 5 s, and its name comes from the state file, so a restart waits for nothing.
A confirming watcher also gets what a notifier or a person was only told, or a notifier would swallow a retuning while the hook restarts.

**A state file does not confirm `unknown` cells.** It may come from the same backup as the store. Only cells that the hook has switched off for a revocation are confirmed by `watch`.

**A preview has the status `unchecked`.** A field beside `fits` existed, and the trial's user missed it. The price is that an operator with one declined constraint reads exit code 5
for every preview, as it does for every save.

**A window without a zone is in the agent's local time,** and every display says which. Requiring a zone would refuse what people type in a spreadsheet, and UTC would silently be daytime in China.

**`get cells --json` and `--wait --json` are unchanged,** because programs feed the first back into documents, and compare the second with a result line.

## Costs

`python -m benchmarks.radio_commands`: a hub with 50 cells, 5,000 constraints and 3,000 neighbours. All processes shared two cores of a machine at a load average of 30 to 40.
Medians of five, in two runs:

| Path | ms |
| --- | --- |
| The first read of the cells, which asks every neighbour (one sample a run) | 626, 659 |
| A later read, through the client | 12, 8 |
| `get`; `get cells`; `export`; `status` | 1,111, 891; 1,187, 1,001; 1,046, 839; 1,062, 764 |
| `confirm --all --epoch`; `get instructions` | 1,119, 774; 1,174, 773 |
| From an epoch until a private cell is confirmed by `watch --exec true --per-cell` | 45, 30 |

A command's time is mostly the start of Python: `get --help` took 0.82 to 0.91 s of CPU on those cores, and 0.74 to 0.83 s in 0.6.0.
