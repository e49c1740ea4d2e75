# The cost of a frame

## Problem

A frame of a hard search cost 260 to 440 µs, and a town 300 to 530 CPU seconds. Half of that was outside the search.

A profile of one town on three saturated processes (230 to 365 µs a frame, 560 to 880 bytes) gave: the spaces 37%, the lanes 9%, decoding with its
garbage collection 9%, the rest of `Agent.step` 8%, streams 7%, the mesh and TLS 6%, encoding 3% and the injected delay 3%. Nothing stood out, so
`python -m benchmarks.frames` isolates the part outside the search: a search that does no work sends 256 bytes to each neighbour at each tick.

## Roofline

| Part | µs |
| --- | ---: |
| Encode, encrypt, decrypt and decode in a warm loop | 2 to 5 |
| The whole path in a saturated process, where hundreds of frames share a write and a wake-up | 45 to 58 |
| The same in a process that is a third busy, on 30 processes | 259 to 323 |

A tick of a cell with 30 neighbours therefore costs at least 0.1 ms, and about 1.5 ms in Python's calls. My first guess was that the stream's
bookkeeping was the gap. It is 5%. Four fifths of an unsaturated frame were wake-ups: a step, a write, a read and a timer for each frame, each on cold caches.

## Each change

200 operators on six processes of a shared machine, 10,000 frames a second, one to three runs each. Only adjacent figures are comparable.

| Change | µs before | After | Kept |
| --- | --- | --- | --- |
| The search holds its attempt's frames until its next tick (`is_batching`) | 186 | 133, 139 | Yes. Steps for each frame fall from 1.0 to 0.1. |
| Ticks lie on a grid of the clock, so co-hosted agents share writes | 133, 139 | 65, 67 | Yes. An agent in a process of its own gains nothing. |
| The injected delay wakes every 4 ms while busy | 79 to 86 | 69 to 74 | Yes. It only affects test clusters, and never delivers early. |
| Young collections after 20,000 objects, not 2,000 (saturated) | 41 to 44 | 34 to 39 | Yes. In a real town, collection fell only from 4.8% to 3.6%. |
| Rebuild a link's own end only when it changed (saturated) | 41 to 48 | 41 to 44 | No: more state, and no gain beyond the noise. |

Together, alternating three times on a quiet 32-core machine, 9ad8a70 against 575a2e5:

| | Before | After |
| --- | --- | --- |
| 400 operators on 30 processes, 40,000 frames a second | 259, 269, 323 | 146, 132, 127 |
| Three saturated processes | 56, 58, 53 | 57, 56, 48 |

A saturated process already batched, so it gains nothing. It remains ten times above the roofline, spread over some 35 calls.

## Not built

- Holding all of an agent's frames during a tick, which the driver could already do. It would delay ordinary changes at a hub by a tick for each hop. The driver
  reads the attempt's number from the frame instead, for 0.6% of the time.
- One envelope for all co-hosted receivers of an item. It helps only test clusters.
- Unacknowledged delivery for items that only replace older ones. Acknowledgements already travel with the next tick's frame, and the stream is 5%.

## Where the 300 µs of a real frame go

Cold `duplex`, seed 1, with 20,000 operators on 30 processes of a quiet machine, at 8f05d89: 509 CPU seconds in the event loops for 1.60 million frames and 1.01 million
steps. A timer signal sampled each loop every 2 ms, weighted by its CPU time, and that cost is included. The commit threads took 29 µs more for each frame.

| Part | Share | µs |
| --- | ---: | ---: |
| The search's step: repair and SAT 14%, the rest of ABT 7%, counting 4% | 29% | 92 |
| Applying a frame: stream, overlay and the search's view | 15% | 48 |
| The parts of `Agent.step` that no frame concerns | 12% | 38 |
| TLS records and socket calls | 9% | 28 |
| The attempt's own step, its start, its votes and the leader's updates | 10% | 32 |
| Building, encoding and routing frames | 8% | 25 |
| The injected delay | 4% | 14 |
| Decoding | 2% | 8 |
| Garbage collection | 2% | 6 |
| The runner, the run queue, timers and HTTP | 9% | 27 |

The 50 µs of `benchmarks.frames` have no search, and ten frames share a step. Here 1.6 do. A frame of `tight` is about 210 Python calls in `Agent.step`, and no function has 3% of
their time. With 60 operators a simulated frame costs as much as with 2,500 (185 to 189 µs against 177 to 187), so the size of the heap is not the cause.
In `perf`, 68% of a local `tight` is the interpreter, 18% the kernel, 4% SQLite and 3% msgspec. **The cost stays a hundred times the roofline of 2 to 3 µs.**

On a shared machine, runs on different cores differed by 8% with identical work. Variants that shared *one* core at the same time differed by 1 to 2%, so the figures below are of
simultaneous runs on the same cores, with 650 operators in each real process.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| A step without an event runs only the open attempts | Simulated, with identical frames: 10% of the core's CPU in `duplex` (two seeds), 13% in `tight` and in `medium`. Real `tight`: 273, 244 and 273 µs a frame against 304, 272 and 290. Real `medium`, where half the steps have an event: 0 to 5%. | Yes |
| Seven young collections are skipped after one that frees under 5% | Real `medium`: 8.8, 8.6 and 8.4 CPU seconds against 9.2, 9.7 and 9.1. The two processes of a town peaked at 139 and 151 MiB in 44 s, against 155. | Yes |
| Both, in `benchmarks.frames` | 39, 37 and 34 µs against 43, 41 and 37 | |
| A received value does not rebuild the link's own end, and three smaller cuts | 0 to 3% of the core's CPU, for more state | No |
| A hub answers a counting request without computing capacities | Under 1% at 2,500 operators | No |
| Huge pages through `malloc`, again | From 6% less CPU to 4% more | No |
| No start window, which saves a step for each agent | `medium`: 4.2, 3.1 and 4.2 CPU seconds against 4.2, 3.5 and 3.7. `tight` is as inconclusive. | No |

An earlier estimate had put the short step at 7% at most, and the earlier choice of 20,000 young objects had made the collector look finished. A scan of objects that all survive is pure loss.

**The short step's check.** Every step's output was hashed on 158 simulator runs, most with faults, against the previous commit. The first version missed that an attempt's timer can mark a peer as unresponsive. After that fix, 152 were
identical. Five more became identical once a full step followed each `Sync`, and the traced one had only lost a repeated `Sync`. In the last, a relaxed attempt started later, because it had no timer, and an unrelated frame had started it.

Not built: longer time slices, or fewer writes, in an overloaded process. They could save part of the 9% for TLS and sockets, only for co-hosted agents, and would delay each hop of an ordinary change.
