# A hub under load, and memory beside a silent peer

Status: built. At 50,000 messages a second a hub's view is 0.5 s stale at the median. Its p99 was 1.04 to 1.20 s before the last change, against a goal of 1 s.

## The view of a hub

`python -m benchmarks.hub --load 50000 30`: one core, 3,000 neighbours with their own connections and real streams, and 10% nogoods, all of which stay live.
Staleness runs from when a message was due until the hub acknowledged the step that consumed it. [The first pacing](transport.md#hub-overload) is described elsewhere.

**The cause was the window, and not the cost of a frame.** Each sender could have 16 frames under way before it heard of the pacing. That is 48,000 frames, or 5 to 9 s of
work, and the hub's spare capacity was too small to work them off. The backlog lay in the sockets, where `inbox_delay_s` does not see it. On a quiet machine the hub also
received 9,500 frames a second instead of 4,000, so the pacing was not holding. I did not trace that further.

| Change | Busy machine, p50; p99 (one run each) | Quiet machine, p50; p99 (three runs each, alternating) |
| --- | --- | --- |
| Before | 9.1; 14.3 s | 2.5 to 3.4; 5.2 to 6.2 s |
| Granted windows, reads without `describe_paths`, and I/O slices in proportion to the steps | 1.4; 2.5 s, and again 2.3; 4.5 s | 0.50 to 0.54; 1.04 to 1.20 s |
| Evictions in portions, and 4,500 frames a second instead of 4,000 | 1.9; 4.0 s | Not measured |

- **Granted windows.** Each frame tells its receiver how many frames it may have under way: `max_frame_rate` divided by the peers of the attempt, from 2 to 16. So the backlog
  is about a second of work whatever the hub's speed. The acknowledgements replace the heartbeat replies that the hub had to write anyway.
- **`describe_paths`** took 11% of the hub: every read and save built the path of each neighbour, to use only the coordinator's state. Now only the status does.
- **I/O slices.** Writes and reads had 3 ms for each 20 ms of steps, so acknowledgements queued. They now get half of the time for which they have waited.
- **Evictions** came every 2.4 s, each with a frame to all 3,000 peers. Those now leave in portions of 64.

`Assignment.list_cells` took 5%. I guessed at collisions, since masks of one channel have only 61 hashes, but a better key saved only a fifth of that and was not kept.

The first three changes were not measured apart. A window that is small only while the hub does not pace was rejected: on a slow machine the paced rate alone exceeds the capacity.

**What remains.** The pace itself makes a message up to 0.67 s old. A shorter one needs more frames, and the hub is 90% busy. On the busy machine, nogoods took 36% (68 µs each), the core's
work for frames 26%, reading 16% and writing 10%. A hub on a machine of half the speed is 2 to 4 s stale, with a bounded backlog.

## Simultaneous refutations

Each of N leaves claims the hub's only channel. CPU seconds in the simulator, one run each on a busy machine.

| Change | Hub, N = 400 at once | Hub, 20 ms apart | Leader, 20 ms apart |
| --- | --- | --- | --- |
| Before | 4.8 | 4.2 | 3.2, and 6.8 in a busier run |
| Idle engines are kept for the queued attempts, and an audit derives link keys on demand | 1.7 | | |
| Also, a proof's report is derived once | | 1.8, 1.9, and 3.4 in the busier run | |
| The leader derives only the verdicts that a change reaches | | | 1.3, 1.4 |

The known cause, that each `Sync` lists all proofs, was the smallest. The hub built 388 engines, each with all its links, because it discarded idle ones while attempts waited.
Each audit also derived the key of every link, and each step rebuilt every report.

The leader derived the refuted revisions from all proofs after each change, in any cooperative with many refutations. A verdict depends only on the proofs that are connected to its owner
through owners and pending relaxations, and a hub is usually neutral. So a publication covers those, and one in (proofs / 16) covers all. With the full passes switched off, over 2,300 publications
of seeds with held saves, faults and losses all equalled the full result.

**It is still quadratic, with small constants.** Each `Sync` and each `Update` lists all of the hub's proofs, for about 10 µs each, and the interval between reports now grows with their number.
Each audit copies a dictionary of the links, and the search for joint attempts visits all pending changes. For N = 100, 200 and 400, the hub took 0.29, 0.83 and 1.85 s, and the leader 0.13, 0.43 and 1.39 s.
Sending differences would save only the encoding, about a fifth of those 10 µs, unless the leader's roles and notices became incremental too. They would also add state that a lost message or a failover can desynchronize, and were not built.

## The growth from 25 to 118 GiB

In one run of 0.6.0 with 100,000 operators, all 31 processes grew, and one logged unreachable peers. The run was not repeated, so this cause is inferred.

The leader sent the whole list of detached members to every member, once a second, and each agent kept it as strings and a set. A search that restarted also made an object for each name.
The 3,200 agents of a silent process are detached, and they also report their healthy neighbours as silent. A ring of 900 in the simulator shows both:

| Silent members | Detached | Peak KiB for each agent, before | After |
| --- | --- | --- | --- |
| 10 | 24 | 29 | 28 |
| 100 | 253 | 63 | 42 |
| 300 | 781 | 143 | 40 |

That is 150 bytes for each name at each agent. At 100,000 members, 6,600 names explain the 93 GiB. Now a member is told of the first 100, of itself, of its neighbours,
and of those that it waits for. The tests of cold solves and batches also pass with none broadcast. A compact or shared list was rejected, because the leader's traffic would stay quadratic.

A cut-off process can still have healthy members detached. That costs their retuning in that attempt, and no memory.

The other buffers that a slow peer can fill:

| Buffer | Bound |
| --- | --- |
| Items in a stream | There was none, unless the search needed that peer. After a timeout with 50,000 waiting, the peer is given up. |
| Frames before a search has an engine | All were kept. Now only those with items, and one for each peer. ABT sends few items to an agent that does not answer, but there is no hard limit. |
| A connection; an inbox | 16 MiB; 64 MiB, as before. The inboxes of co-hosted agents have no common limit. |
| Datagrams | 256 KiB for a connection, and 64 for an agent |
