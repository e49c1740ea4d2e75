# The cost of a tick outside its arrays

Status: built. Three changes save about a tenth, a tenth or more, and a twentieth at a hub. A tick remains about ten times above its roofline. Nothing here was measured at full size.

## Problem

While 40 to 70 towns search at once, 32 cores are saturated, and half of the time is outside the search. Every microsecond of a tick then lengthens the night.

A *tick* below is one agent's tick in one region, with everything that its process spends divided among those. It has 1.5 cells, 1,024 lanes, and 13.5 datagrams each way.
The input is `town-disk --alone`, seed 301, from nothing, without spaces, under the reference WAN, on real processes and two cores of a shared machine.

| Part, by py-spy, two towns on two processes | Share of 1,200 µs |
| --- | ---: |
| The lanes' step, with reading the neighbours' items | 39% |
| Waves, echoes, building items and routing them to the lanes | 12% |
| Decoding datagrams, and the calls down to the region | 9% |
| The rest of steps: frames, timers, counting and clearance | 11% |
| Encoding, routing, and the injected delay | 9% |
| TLS and sockets. Half of the datagrams stayed in their process. | 5% |
| Commits, mostly of disclosure counts, with their waits for the GIL | 7% |
| The event loop and the run queue | 8% |

No function has 5%. In `perf`, on eight processes, 64% is the interpreter, 16% NumPy, 8% libc, 6% the kernel, 2% OpenSSL and 0.3% garbage collection.

## Roofline

A write with its read costs 26 µs in a warm loop over real TLS sockets, of which the kernel has a quarter, and each further datagram in it 1.6 µs. Encoding and decoding add about
3 µs ([datagrams](datagrams.md)). So a tick's datagrams need about 110 µs where seven share a write, and 390 µs for an agent alone in its process. Outside the lanes' step, a tick took 730 µs.

**The tick waits for memory.** The same commit and input took 1,319 µs a tick early in the hour, and 2,086 to 3,041 µs while the machine's other 30 cores were busier.
All cores share 32 MB of cache, and each agent is cold at its next tick. The slower runs were also less far into the search, where more ticks are steps.

## Each change

Runs at different times cannot be compared. So the old and the new version ran at once on the same two cores, each with four towns on two processes, from second 38 to 53.
The faster one is further along by then, which overstates a gain.

| Change | µs a tick before | After | Remark |
| --- | --- | --- | --- |
| A datagram carries the acknowledgement that its receiver is owed, and the ticks of a large attempt check its timers | 1,504; 2,850; 2,332 | 1,319; 2,661; 2,086 | Steps for each tick: 0.83, 1.03 and 0.92 before, and 0.45, 0.72 and 0.65 after |
| A busy process moves its heap into huge pages | 2,730; 2,878; 2,747 | 1,897; 2,383; 2,500 | The same resident memory, 205 MB, half of it in huge pages |
| No scan of counted values while the candidate rests, no second check of a known link, and a kept grouping of receivers | | | A hub: 1.41 and 1.45 s before, and 1.33 and 1.39 s after. See below. |

**Acknowledgements.** A wave sends a frame each way on each link of its tree. Under load it lasts longer than the second for which an acknowledgement may wait, so 38% of the frames only
acknowledged. Each cost a step at its sender, and turned a tick into a step at its receiver. A datagram is encoded once for all receivers, and must not name the others. So a receiver that is owed an
acknowledgement gets a copy of its own. If that is lost, the sender retransmits after 2 s, and gets a frame. If the ticks stop, the timers run up to 2 s late.

A longer delay for acknowledgements was the other option. It needs a longer retransmission timeout at the peer, which cannot know when, and a silently lost probe would outlast its wave.

**Huge pages.** Three [earlier](host-cost.md) [trials](frames.md) [found](step-cost.md) no gain. Those were of short, easy solves, and compared separate runs, whose noise exceeds the gain.
Every 10 s, a process that is 40% busy and has 400,000 allocated blocks calls `MADV_COLLAPSE` on a thread. That is a hub or a host of many agents. A small agent gains nothing, and calls nothing.

| Version | Result |
| --- | --- |
| All anonymous mappings, once | 6% and 13% less CPU time |
| Mappings with 4 MiB resident | 10% less, but 42 MB more memory. Python's arenas share a mapping with a sparse buffer. |
| **Only the ranges that are seven eighths resident** | The table above. Its first two pairs used `mincore`, which a filter of system calls may forbid. The third reads `pagemap`, as the product does. |

A heap of 1.1 GB took 3.7 s on that thread, and paused the main thread for 8 ms at most. A repetition took 40 ms.

## A hub

A simulated night recorded every call into the largest hub of twelve full towns, and a replay timed the core alone. Its output was identical before and after. The hub has 6% of
each town's cells, and its tick in one town takes 3.7 ms: 46% in the lanes, 11% to decode and accept datagrams, and 10% to route and build items. By extrapolation, 70 towns take it about 0.3 s.
In that phase, half of its steps committed a disclosure count, and all its regions wait for each commit.

My guess was that the scans of all regions in each tick made a hub quadratic. They had under 1% at twelve towns, and a saturated hub runs many regions in one step.

## The easy night against 0.7.0

`generate medium` with a mixed stream, on two agent processes. Alternating runs of 2,000 operators took 54, 57 and 49 CPU seconds on 0.7.0, and 48, 63 and 56 here, which shows nothing.
The pairs below ran at once, with 1,000 operators and 600 changes.

| | CPU time against 0.7.0 | First night | Median change |
| --- | --- | --- | --- |
| Before | +6%, +5%, +7%, +5% | +4%, +5%, +2%, +4% | +1 to +3% |
| Puts skip the store's trigger, and a remainder without parts is not scheduled | +4%, +5%, +7%, +5%, +3% | −2%, +4%, +8%, +1%, −7% | −1 to +3% |

Of 3.9 CPU seconds that the agents had gained in 58, the commit threads had 1.4, the remainder's scheduler 0.75, clearance 0.4, saves 0.4 and imports 0.3. In a loop, a commit of puts fell from 435 to 385 µs,
and in the profile the scheduler fell to 0.45 s. The rest is spread over the round's fixes, none with 1%.

**Open: a starved night is slower than on 0.7.0.** Five pairs of 2,000 operators had at most one core each. One opened no checkpoint, and took 20 s on 0.7.0 and 21 s here. The other four took 99, 46, 44 and
44 s on 0.7.0, and 268, 67, 68 and 71 s here. The first of those preceded all changes of this entry. In the last, both versions deferred links. 0.7.0 nevertheless needed one epoch for all, and
retuned one cell. This version committed at the same time, but with 389 deferred links, and 325 completions took 33 s more and retuned 628 cells. The checkpoint seems to win its race with an
almost finished search more often now. That was not bisected.

## Not built

| Option | Reason |
| --- | --- |
| Fewer calls around TLS, such as no last read that finds nothing | An estimated 3 to 6 of the 26 µs of a write, and it needs the boundaries of OpenSSL's records. |
| Regions that tick together, or longer slices, so that more datagrams share a write | Only co-hosted agents gain. |
| Clearance skips a step without an event | Under 2%, and a missed change could clear a radio wrongly. |
| A page cache of 12 pages for each store | 4% of a commit, for more memory in every agent. |
| A hub commits the disclosure counts of one region while the others tick | The core does not step during a commit, and the simulator checks that contract. |

What stands in the way is the flat profile on cold memory: many short NumPy calls for each tick, and about twenty Python calls for each datagram. Fewer ticks gain more.
