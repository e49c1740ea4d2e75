# Connecting hosts without an inbound port

**Problem.** Either host could dial, so one open port for each pair was enough for neighbours. Two hosts behind NAT counted each other
as offline for ever, and a nogood could not reach a non-neighbour behind NAT.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| TCP hole punching | It fails on symmetric NAT, so it needs a relay anyway. |
| Peer traffic inside the control connection | A hub's traffic would queue in front of its votes, and pairs at different replicas need a further hop. |
| One spliced TCP connection for each pair | With half of 20,000 behind NAT, about 70,000 sockets at the relays, each to authenticate. |
| A home relay for each host, in the directory | Each host must know whether it is reachable, or hold a relay connection always. Reachability is a property of a pair: IPv4 against IPv6. |
| **Connection requests through the coordinator, then multiplexed circuits that both ends join** | Chosen. |

- A host goes to a relay only once its own dial fails *and* the peer's request has arrived. The first sketch went at once, so a
  dead hub would have sent 3,000 neighbours' handshakes to the coordinator.
- Both ends rank relays by one hash, so a pair moves to the next relay without a leader. That matters when the dead relay was the leader.
- A circuit is an asyncio transport, so the peers' TLS, framing and heartbeats are the code that direct connections use.
- A dedicated relay enrols as a member. It then gets revocations, renewals and authority rotations without holding the authority's key.

## Faults found

- Two hosts with different `--coordinator` lists had no relay in common. The cooperative's own list now always counts. A host can then
  know one relay under two addresses, so the relay allows several connections for each certificate.
- A congested circuit resumed only on its next write, which its congestion prevented. It is now checked every second.
- `benchmarks.nat` was combined with `chaos run` (seeds 1 and 2, 70 s, two thirds of the processes behind NAT, serial attempts). No process logged an
  exception. Seed 1 had 8 P2 reports, all about the field `in_force` in two answers for one epoch.

## Measurements

`python -m benchmarks.nat`: 2,000 operators on 100 processes, half of which drop SYNs, reference WAN, 500 additions. The shared 32-core
machine had a load of 27 to 67. About 2,550 links were relayed. Seeds 1, 2 and 3, in seconds:

| | Direct | Embedded relay | Two dedicated relays |
| --- | --- | --- | --- |
| Cold solve | 2.4, 3.1, 2.7 | 3.3, 2.8, 2.6 | 2.3, 2.6, 2.2 |
| Addition p99 | 0.45, 0.46, 0.46 | 0.49, 0.45, 0.44 | 0.45, 0.44, 0.44 |
| Slowest addition | 0.53, 0.57, 0.54 | 1.04, 0.47, 0.46 | 1.05, 0.83, 1.09 |
| Slowest of 50 new neighbours (seeds 2 and 3) | 0.90, 0.89 | 1.07, 1.05 | 0.84, 1.05 |
| Refutation | 3.6, 3.1, 3.8 | 4.6, 4.2, 4.1 | 4.3, 4.5, 3.6 |
| Repeated audit | 0.8, 0.8, 0.8 | 1.3, 0.8, 1.0 | 1.3, 0.8, 1.0 |
| Slowest change while a relay is killed | | | 0.45, 0.48, 0.45 |
| Cold solve while the only relay in use is killed (seeds 2 and 3) | | | 5.6, 3.5 |

**Additions are a weak test.** With concurrent attempts, most fit their neighbours' committed channels and wait for no peer. A paused relay
did not move their p99 at all (400 operators). So the benchmark also kills a relay during a cold solve. With the earlier serial attempts, the p99 was 1.32 s
direct and 1.13 s behind NAT, and the p50 0.52 and 0.56 s (one run).

Not measured: a real NAT device, a relay's throughput, and NAT together with an outage of all coordinators at 20,000 processes.

## Revocations

To refuse a revoked certificate in the handshake, a host must know of the revocation beforehand. A directory lookup before the preface
would add a round trip to each first contact, and fail without a coordinator. So every member stores the whole list, and a digest makes
a reconnection free. The authority signs each entry, which lets a coordinator with an old disk take them back from any member.

## Versions

Protocol versions and feature levels are one scale, so there is one number to raise. ALPN would save the preface, but a failed
negotiation there ends before the certificates, and the coordinator could not name the outdated member.

`python -m benchmarks.upgrade`, 2,000 operators, 3 replicas and 17 agent processes, load 44, one run: no violation in 1,500 writes and 48,671
reads. The other operators' p99 was 0.45 s before, 1.78 s during the restarts and 0.46 s with one member left behind.
