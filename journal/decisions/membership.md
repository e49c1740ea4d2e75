# Membership and authentication

## Problem

A peer may speak only for operators whose keys it holds. In production one process has one key, which mutual TLS proves.
In tests one process has hundreds, and 32 such hosts share 150,000 links. A handshake costs about 4 ms of CPU.

## How a host proves many keys

Measured per operator, over 1,000 Ed25519 keys: provisioning with its files 0.87 ms, loading 0.13 ms, signing 0.04 ms,
verifying a certificate and a signature 0.33 ms. The totals below are computed from these.

| Option | Cost at 20,000 operators | Verdict |
| --- | --- | --- |
| One TLS connection per link | 150,000 handshakes, 600 s of CPU on each side | It is what production does, spread over 20,000 machines. Too slow for one. |
| Each host proves each key to each peer host | up to 32 × 20,000 verifications, 200 s; at 1,000 hosts up to one per link end, 100 s | No trust in the coordinator, but revocation needs a list at every peer. |
| A static delegation from each operator to its host | the same, unless cached | A former host could replay it after the operator has moved. |
| **Each host proves each key once, to its replica, and the directory maps operator to host id** | 20,000 verifications, 6.6 s over all replicas | Chosen. |

The proof signs the connection's challenge and the host id, so it is useless on another connection. Peers compare the
public key of a connection's certificate with the directory. This trusts the coordinator, which holds the authority's
key anyway. It also makes revocation one directory update, with no CRL.

Costs:

- The first contact with a non-neighbour waits for a directory lookup.
- The coordinator sees whom each host looks up, and so learns the neighbour graph.
- A single embedded coordinator verifies 20,000 co-hosted operators for 6.6 s after its restart, which is longer than a
  new leader waits for its members. Some then count as offline for a few seconds. One-agent processes need no proof
  beyond the handshake.

A host's TLS identity is one of its operators' certificates, because Python's `ssl` cannot accept a self-signed client
certificate and inspect it afterwards. The first design ignored what happens when that one operator is revoked: a thief
of its key could still have spoken for all the co-hosted operators. The leader now clears every directory entry with that
host id, and the host changes to another operator's certificate.

## Allow list or deny list

With an allow list in the registry, its loss would lock out 20,000 members. So any certificate of the authority is
accepted unless the registry contradicts it. That also gives test clusters a bulk path with no running coordinator.

The price is that a lost registry forgets revocations. Each certificate therefore carries its enrolment time as a
*generation*, and a revocation is "the lowest accepted generation of this name". That number only grows, so copies merge
by maximum. Every replica keeps one on its own disk and offers it to each leader. Revocations are lost only together
with all of those files. The same number handles a new key after a lost disk, and an old registry that meets a newer key.

## Tokens

- The token holds a hash of the authority's certificate, which keeps it near 150 characters. `join` fetches the
  certificate over an unverified connection, checks the hash, and sends the secret over a second, verified one.
- The registry holds only the secret's hash.
- A strictly one-time token is lost when the reply is. `join` saves its key first, and the leader accepts a used token
  for one more hour, for that key only.
- A restore drops invitations, since it would revive used and withdrawn ones.

## Other decisions

- Enrolment shares port 7410, with optional client certificates. Operators open one port, and a client without a
  certificate gets one request of at most 64 KiB.
- Only coordinators' certificates have the DNS name that agents verify, so a member cannot pose as a coordinator.
- etcd has its own authority. It grants full access to every client that its authority certified, so with the
  cooperative's, any operator could have rewritten the registry.
- Every replica holds the authority's key, so that enrolment and renewal need no person. An offline root with an
  intermediate would allow recovery from a stolen replica without enrolling everyone again. It was not built.
