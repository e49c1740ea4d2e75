# Review of the dependencies' contracts and of the defaults

Versions: etcd 3.4.23, SQLite 3.40.1, OpenSSL 3.0.19, cryptography 51.0.1, python-sat 1.9.dev29. "Run" means a local
experiment or test. "Read" means that only chanmesh's code was read, against the library's known behaviour.

## Mismatches, all fixed

| Assumption | What happens | Fix |
| --- | --- | --- |
| A late duplicate of any etcd write fails. | A request that timed out can be applied later. A new leader's cleanup of orphaned chunks left `head` unchanged, so its duplicate deleted the first chunks of that leader's first commit. Run: the registry could no longer be decoded. A restore is such a commit. | The cleanup also rewrites `head`. |
| The leader key's creation revision identifies a term. | A rebuilt cluster repeats revisions, so `confirm` could pass for an old leader. Run by attaching the key to another lease, not by a rebuild. | `confirm` also compares the lease id. |
| The JSON gateway is on. | It is off when etcd 3.4 starts from a configuration file (etcd pull request 12297). The error was "JSON is malformed". | The error names the option. |
| Ctrl-C stops an agent. | python-sat replaces the SIGINT handler during each call on the main thread. Run, with both solvers: the call raised, the event loop never saw the signal, and SIGINT stayed blocked. | The agent makes python-sat's main-thread check return false. That is a private name, so a test guards it. `expect_interrupt` was not used because the CaDiCaL wrapper ignores it. |
| Repeated MiniSat calls with a conflict budget terminate. | The search had a fallback, but the audit had none. Run, ten cells on nine channels: no verdict after 299 calls and 12 s. CaDiCaL needed 6 calls and 0.7 s. | The audit changes to CaDiCaL after four timeouts. |
| `synchronous = FULL` is durable everywhere. | macOS needs `fullfsync`, which only the agent's store set. Read. | Set for the registry too. |

The first regression test of the cleanup passed on the old code, because it repeated the election's transaction instead.

## Checked, no change

| Library | Checked |
| --- | --- |
| etcd | Run: at the quota a commit is refused and the earlier state stays; compact, defrag and disarm recover it (now in the runbook). A 5 MB commit loads through the gateway. Read: at most three operations and 512 KiB per transaction, linearizable reads, no overlap of a put and a deletion, an expired lease's reply without `TTL`. |
| SQLite | Read: no descriptor of a database is closed beside its connection, which would drop POSIX locks; a stale log is removed before a file is replaced; backups use the backup API; 998 parameters per statement. Existing tests cover a full disk and a killed process. |
| OpenSSL | Read: a TLS 1.3 client waits for the preface, because it learns of a refused certificate only after its handshake; no session tickets; the authority has path length 0; no subject has a common name for host name checks to fall back on; serial numbers fit 20 bytes. |
| cryptography | Run: AES-SIV raises `InvalidTag` for 0, 5 and 16 bytes. Read: the 32-byte keys give AES-128-SIV; token and nonce lengths are fixed by the decoders. |
| python-sat | Run: 9,600 incremental budgeted calls on random clauses with MiniSat and CaDiCaL. Every model held, and Glucose confirmed all 5,498 cores. The wheel contains Lingeling, and a test now checks that nothing selects it. `docs/licences.md` omitted that agents also use CaDiCaL; its package list equals the installed dependencies. Lingeling's licence text is not in the wheel and was not read; pysat pull request 141 calls it incompatible with MIT. |

## Defaults that changed

| Was | Now | Rejected |
| --- | --- | --- |
| A non-loopback `--api-listen` sent the token and document unencrypted, without notice. | Refused without `--insecure-api`, which test clusters on several machines pass. | A log warning, which nobody reads under systemd. TLS in the API, which needs a certificate that browsers trust. |
| `apply` of a file from before `accept` withdrew the consent, and said so after saving. | Refused without `--unshare`. Added sharing is printed too. | Merging the saved consent into the file, which would keep sharing what its author meant to withdraw. |
| A date serial in a table was a channel. | A lone number that is a day of 2020 to 2049, or the first of a month since 1930, is refused. `[46392]` is that channel. | Refusing all five-digit numbers, which real channel plans use. |
| A new leader waited 4 s, and 20,000 co-hosted keys take about 6.6 s to verify. | Each reconnected member adds 0.5 ms, so the wait lasts while at least 2,000 arrive a second. Run on the state machine only. | A longer constant, which a slow trickle of members would always use up. |
| A lost or older registry answered with an older epoch until a member contradicted it. | `last-epoch`, written at most once a second after commits, starts a new lineage at once. It never exceeds an intact registry, so it needs no fsync. | Comparing inodes or times, which a harmless move changes. An fsync per epoch. |
| Both `backup` commands replaced any file, the authority's key included. | They replace only an earlier backup. | |

## Left

- A rollback of the whole coordinator directory takes `last-epoch` with it, and a replica that has not led lacks the latest
  value. Sending the epoch to followers would close the second gap.
- The coordinator's `/metrics` needs no token. It holds counts only and is now confined to loopback by default, and the only
  token would let Prometheus revoke members. It has no rate limit, and can show an epoch whose commit is in flight.
- HTTP `PUT` and `chanmesh patch` withdraw consent without a flag, and so does a disk recovery from an older file. An older file
  also restores sharing that `unshare` withdrew; `apply` prints that but does not refuse it.
- etcd's transient "too many requests" has the same code as its quota error, so the leader steps down instead of retrying.
- After an agent stops, the operator's commands send the token to whatever listens on its last loopback port, and `page --open`
  passes it in the browser's arguments. Both matter only on a machine with untrusted users.
- Connections never update their TLS keys, because Python's `ssl` has no call for it.
