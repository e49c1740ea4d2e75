# Rotating the certificate authority

## Problem

The authority could be replaced only by enrolling every member again. Members upgrade and go offline as they like, so no step
may need all of them at once.

## Options

| Option | Outcome |
| --- | --- |
| Cross-sign the new authority with the old one | Not built. Every handshake would carry and verify a chain, and retiring the old key still needs new trust at every member. |
| Copy a new key to each replica by hand | Not built. A forgotten replica among twenty refuses the members that have renewed. |
| Publish both certificates, renew, then retire the old one | Chosen. An agent reaches a replica before any peer, because it needs the directory, so it always learns of the new authority in time. |

## Details that the failure cases forced

- Members renew 5 s after the announcement. Otherwise a quick member presents a certificate that its neighbour does not trust yet.
- Replicas keep an old certificate until the end, so that an offline member can return. Their connection to the leader uses a new
  one, or a replica that missed only the end would be locked out although it holds the key.
- The leader counts a renewal when the member registers with it, and not when it is issued. A full disk then blocks `finish`.
- A token pins each trusted certificate separately, and `join` takes the current ones from the verified reply.
- Each later authority states the hash of the first. Backups and operators' directories are matched against that, so they outlive a rotation.
- The replica's files win over an older registry, as its revocations do.

## Measurement

`python -m benchmarks.rotation --processes 4`: 2,000 operators, three replicas, reference WAN, ten additions a second, one run on 32
shared cores at a load of about 21. The rotation took 7.5 s, of which 5 s is the announcement, and no member went offline.

| Stream | p50 | p99 | max |
| --- | --- | --- | --- |
| before | 0.149 s | 0.45 s | 0.76 s |
| during | 0.152 s | 1.73 s | 2.01 s |
| after restarting every process | 0.151 s | 0.45 s | 0.45 s |

The likely cause of the tail, not profiled, is that a process saves the certificates of its 500 co-hosted agents one by one, with two
fsyncs each. A production process saves one.
