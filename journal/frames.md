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
