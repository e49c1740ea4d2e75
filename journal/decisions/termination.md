# Deciding an epoch

## Problem

ABT ends in quiescence, and no detector of quiescence survives crashes, loss and duplicates. A false termination reports
an assignment that violates a constraint. A change must also cost its neighbourhood and not 20,000 agents.

## Options

| Option | Cost of one cell addition | Why not |
| --- | --- | --- |
| Dijkstra-Scholten, four counters, credit recovery | one acknowledgement a message, or 2n messages a wave | A crash or a duplicate makes each of them hang or lie. |
| Freeze, check and gather a yes from every member | 2n messages, and every member online | Breaks P8. |
| Balanced votes | one vote from each touched agent | Chosen. |

The starting evidence for balanced votes was a randomized model of 3 to 4 agents that committed 149,765 epochs, none
invalid. These alternatives were weighed on paper and not built.

## Where the mechanism departs from the starting design

**Records are state, not a log.** An agent has undecided votes in at most one epoch, so the registry needs only each
member's last listed vote, covered revision and mail. That bounds it by the number of members, with no compaction of our
own, and a returning agent catches up in one message.

**Mail instead of resynchronization after a bypass.** The starting design had a bypassed agent resynchronize each link
before it could bypass in turn, with a freshness rule on the reply. Two operators that are never online together would then
block each other, and a bypassed declarer could not learn that its constraint had become unbound. Here the bypasser's vote
carries its new end of the link, sealed under the link key. Both ends then hold the same committed state at every epoch.
The cost is that the coordinator stores ciphertext, padded to 256 bytes, whose size it sees.

Because both ends always agree, an initiator votes at once against its committed view, and a neighbour answers only when
its own end changes. That takes one hop and one message per link out of the common change.

**Link keys from nonces.** The first plan was static X25519 between operators. It would have let an agent mail an offline
operator that it had never met. It also needed 260,000 key agreements at start-up, keys in the directory and a rotation
rule. Two nonces in the link's declarations need none of that. The price: naming an offline member for the first time
blocks the change.

**No list of offline members in the attempt.** Putting the list in the attempt gives every agent the same problem, but a
joiner must then fetch it (one round trip) or every first frame must carry it (80 KB at 10% of 200,000). Each agent
freezes its own belief instead. A disagreement costs a retry and never safety.

**Confirmation before the first nogood.** An agent that was bypassed without noticing its own disconnection could derive a
nogood from a deleted constraint. Considered: nogoods that carry all their authors' epochs (unbounded), and a barrier
epoch in every frame (a round trip for every joiner while anyone is offline). Chosen: an agent asks the leader once per
attempt, and only when it first needs a nogood. The answer lists the initiators, which settles which links are current.

**Resets.** An agent that loses its disk forgets neighbours that its new document no longer names, and they would keep
its deleted constraints. The epoch in which it rejoins lists it, and every agent drops an older link with it.

**Lineages.** A restored registry cannot know what it lost. It takes a new identity and skips 1,000,000 epoch numbers,
and all links are verified again. Rebuilding the old records from the members' copies was rejected, because it needs
every member online.

**Empty votes.** A vote that equals the committed state has no id and is stored nowhere. A nightly run without changes
then costs no fsync at any agent.

## How long a cold solve's candidate settles before its vote

A vote costs an fsync, and an agent that is disturbed afterwards pays again. On an overloaded machine the first 20,000-agent
run voted 8 times an agent. The delay was 0.15 s plus 2% of the attempt's age. It became 0.15 s plus 15% of the age, up to
0.6 s plus 2%. Medium at 20,000 on 32 otherwise idle cores, alternating runs of 004b45c and 83865f8:

| Delay | Cold solve s | Votes |
| --- | --- | --- |
| 2% of the age | 8.5, 11.5, 6.3 | 42,491, 50,795, 38,378 |
| 15%, capped | 7.8, 6.6, 7.1 | 33,713, 35,576, 34,894 |

The votes fell by about a fifth. The time is within the old range, so no speed gain is claimed; the best old run was faster.
The longer delay was kept for its smaller spread, until [step-cost.md](step-cost.md) replaced it.
