# Counting with translated blocks

[Counting on held values](counting-held-values.md) left `overfull-plans` and cliques of mixed widths undecided after 60 s. Their values
had by then shown the whole lists, so the rule cost the verdict and saved nothing.

## Options

Whether two members exclude each other in a block is a fact about three constraints, and each member knows only two of them.

| Option | Outcome |
| --- | --- |
| Blocks for each member, over held values | Not built. They are rows of the initiator's table with a third operator. |
| The initiator takes each channel in turn, to send blocks of its list | Not built. A value that is held only to be sent is an excerpt of the list. |
| A subset test on hashes of single (block, value) pairs | Not built. It would also cover guard bands and partial tables. But every member must first hold its whole list, a claim has tens of kilobytes, and it is a protocol of private set intersection. |
| Wait until the initiator has held its whole list. Each member translates its blocks, and keyed aliases compare the translations. | Chosen. Only the initiator's held values travel, and it learns one bit for each guess. |

An alias names a cell together with its slots, so both kinds of count have one claim, and one last step: the demands exceed the blocks.
The slots stay in their author's log.

Equality is weaker than inclusion. A member therefore tries two guesses for each neighbour: its own slots, and their translation. Trying
the second only if the first fails lost both mixed widths and band plans, since an `allowed` table excludes every number that it does not list.
The initiator has the key of its own link, so the slots of a sibling never come from a private rule. A test fails without that.

Simulated seconds in `tests/search/network.py`, one run each. All were undecided before.

| Clique | 12 cells | 30 cells |
| --- | ---: | ---: |
| `build_band_plans` | 14.5 | 27.7 |
| `build_mixed_widths` | 17.2 | 16.9 |
| `build_mixed_bonding` | 22.2 | 12.0 |
| `build_unaligned_bonding` | over 25 | not run |

Nearly all of that is the wait for a stall and for the lanes to earn the list. `overfull-plans` was read for this work, so it is not held out.

## The first version took half the CPU

It counted at every cell that had held its whole list, again for each link, and until no clique was left. In a crowded region every list is
soon held, and adjacent-channel tables make many cliques look overfull. I landed it after running only cliques.

| Version | Share of the agents' CPU, from 15 to 20 s of sampling |
| --- | --- |
| The first, on the FCC problem of 2,173 cells | 48% |
| Only at contested cells, for two rounds, on school1_nsh | 34%, mostly the topology replies of ordinary counts |
| Also cached capacities | 22% |
| Also one count at a time for each operator, and none if all its constraints are alike | not sampled |

## Stored proofs

The claims of 0.3.0 stayed on the wire only for a repeated audit, which sent their lists again. The migration now drops a proof whose log it
cannot read. The leader finds it void, and the revision is refuted again in two epochs. The checker no longer takes claims as premises of a
certificate.
