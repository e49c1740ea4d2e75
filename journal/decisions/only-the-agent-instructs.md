# Only the agent instructs a radio

## The problem

`watch` kept the channels that it had delivered, compared them with the agent's status, and gave the hook the difference. That passed no gate,
window or claim. Testers found 15 bugs of this kind in 0.7.0, and the design review five more in the hook's process handling. Thirteen earlier
ones had been fixed one by one. No seed could find them, because the simulator's stations took runs from the agent directly.

## The design

- A poll says what the hooks are doing: the free slots, the running hooks, and their outcomes. The agent answers with a run that fits.
  `watch` has no queue, so no event outlives its clearance.
- The first start, each retry and each stop of a revocation is a run. `transmit` is the run's channels beside those that the agent says the other cells keep.
- A stop claims no channel, so the agent issues it without the store if it is revoked or frozen, or its disk fails. `watch` remembers those stops,
  and the agent repeats them as stored runs later. Nothing in the state file confirms a channel.
- `hooks/` has these decisions without I/O. The command and the simulator both drive it, and `clearance/watcher_polls.py` at the agent's end.

`watch` still records the last channel that each cell was told. It can only make the agent stop a cell that a replaced store lacks, or leave a
stated channel out of `transmit`.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| The first start | A run with `[x, x]` for each cell on its target, which needs no neighbour's report. | A stored, lost instruction for each cell: every working cell would read `waiting` beside an offline neighbour. An empty `changes`: a hook that relies on being given every cell would stop working. |
| Stops beside a hook that hangs, without `--per-cell` | Kill that hook after 5 s, or twice the longest success, and double that delay until one succeeds. | A second hook beside it: a hook that writes all channels would undo the stop, and 0.7.0 promised one at a time. |
| Starts beside such a hook | They wait for up to `--exec-timeout`. This stays a known issue. | An early kill for each due cell would end slow radios that work. |
| The processes of a hook | A supervisor leads a session. After a timeout or a failure it exits only once that is empty. After a success it waits for up to 10 s, and takes what remains for a service. | A process group, which `timeout` and shells leave. A subreaper, which would also wait for daemons such as a shared SSH connection. Killing the rest when the shell exits: the hook would be confirmed although its retuning was killed. Waiting for the whole session after a success too: a hook that restarts a daemon with `nohup` then timed out on every retry. |
| Cells that a hook stopped while the store could not record it | The agent stops an `unknown` one again. | Confirming them as off, which overwrote a person's later confirmation. |
| A notifier | It takes no run, and leaves the mode alone. In the mode `per_cell` without a hook, its poll makes the agent clear cells for a person, as `get instructions` does. | Announcing `retune_due` there: that target is not claimed. Returning to `manual`: each restart of a confirming `watch` would claim every target. |
| An event while the agent does not answer | It names no channel, unless the agent has stopped on the same machine since its last reply. | Always the last reply's channels: a person may have released them at an agent that only `watch` cannot reach. Never any: a hook that mutes the cells of a stale event would mute none. |
| A leader that keeps its connections and answers nothing | An agent whose clock is past an unpublished step asks every 5 s, and follows that clock after 30 s of silence. | Asking every 30 s: the tester's case then ran for 69 s, because the first request was still answered. |

## Wrong guesses

A tester found seven regressions in the first version within 25 minutes. They are in [bugs/watch](../bugs/watch).

- A hook with several stops was killed early, in case one of its radios hung. A hook that simply needed 7 s then took 12 s for each cell.
  The stops that are due together now have the whole timeout, so without `--per-cell` one radio that hangs delays them by that long.
- Every reply that waited 2 s for the disk was dropped, so a slow disk starved all runs.
- "Every stop comes from a reply" left radios on when the agent was stopped right after `leave`.
- The confirmed channel of a failed cell seemed safe to repeat, because it stays claimed. Once the simulated hooks applied `transmit`, 4 of the
  first 118 seeds started a conflict that way if the check for it was taken out.

## Costs

`python -m benchmarks.clearance --pairs 6 --rounds 8 --watch` times real `watch` processes under the reference WAN. These are the medians in seconds
from the epoch until the hook has run, in three alternating runs on four cores of a shared machine.

| Until | 0.7.0 | With this design |
| --- | --- | --- |
| A neighbour starts on a free channel | 0.078, 0.087, 0.086 | 0.095, 0.094, 0.092 |
| The initiator starts on the channel that it has left | 0.162, 0.182, 0.169 | 0.200, 0.195, 0.197 |
| The neighbour of a swap starts | 0.456, 0.516, 0.486 | 0.526, 0.536, 0.478 |

Each hook takes about 10 ms longer, which is about what the supervisor's interpreter needs to start. Those runs predate the rule that a start
needs a fresh answer of the leader. With it, and `--rounds 6`, the first row was 0.095, 0.099 and 0.103 against 0.092, 0.084 and 0.094, the second
0.192, 0.203 and 0.208 against 0.177, 0.172 and 0.202, and the third 0.533, 0.581 and 0.498 against 0.523, 0.505 and 0.520.

- A hook that leaves a background process is confirmed 10 s later. One that exits with 0, and retunes in the background for longer, is confirmed too early. No hook has a terminal.
- A hook that switches every cell of `changes` off, and ignores `unchanged`, interrupts each radio at a first start.
- After a readmission or a repaired disk, a stop is delivered twice.

## What the extended checks found

These ran on ce000963.

| Check | Failures |
| --- | --- |
| 200 walks of 20 steps, seeds 2001 to 2200 | One, a false alarm: a first start whose `watch` was killed is rightly claimed and unconfirmed. The check is corrected. |
| 1,000 seeds of `--radios` | 48000713: two people are told to go off at the same instant for one cycle. |
| 1,000 with `--faults` | None. |
| 500 with `--faults --withdrawals` | 48002354 was [a bug](../bugs/watch/stated-channel-starts-radio.md). In 48002237 the simulated administrator stops advancing an announcement that it takes for cancelled. In 48002306 a careless person starts on a withdrawn target after the deadline. |
| 500 with `--faults --observation` | None. |
