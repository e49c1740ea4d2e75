# Client paths: what a patch costs at a hub

## Problem

`python -m benchmarks.client_paths` times each path at a hub with 500 constraints and 300 neighbours, and at one with
5,000 and 3,000. Document reads, document writes and parsing grew with the document, as they must. Assignment reads were
flat, at 2 ms. A patch of one constraint took 8 ms and 58 ms, although its job is the same at both sizes.

## Wrong guess

The suspects were the parser and the store, which rewrites the whole document for each revision. `apply_patch` took
0.15 ms. In a py-spy profile of the hub (60 ms of CPU per change), encoding the document for the store was 2%.
Rebuilding `core.agent.links.Sharing`, the declarations for all 3,000 neighbours, was 65%, and comparing the new declarations
with the old ones was 17%.

## Options

Three alternating runs of 20 repeats, medians in ms at the large hub, on loopback. The 32-core machine was shared, with a
load average of 50 to 75, so the absolute times are pessimistic.

| path | rebuild `Sharing` | derive it from the previous revision |
| --- | --- | --- |
| patch | 35, 42, 38 | 13, 19, 16 |
| patch until its epoch | 55, 62, 78 | 25, 34, 29 |
| document write | 103, 103, 122 | 75, 88, 74 |

Deriving it is better on every path. It keeps the declarations of unaffected neighbours, so the later comparison is by
identity. Two other options were not built. Storing patches instead of documents addresses only the 2%. Building
`Sharing` after the reply would shorten the acknowledgement but not the time to the epoch.

A patch is still linear in the document, with small constants: dictionary copies, identity scans, the store's row, and
the size check of `apply_patch`, which was added after these runs.
