# Review of the dependencies' contracts and of the defaults

Versions: etcd 3.4.23, SQLite 3.40.1, OpenSSL 3.0.19, cryptography 51.0.1, python-sat 1.9.dev29. "Run" means a local
experiment or test. In the first review, "Read" means that only chanmesh's code was read, against the library's known
behaviour. The [second review](#second-review) read the libraries' own pages and source.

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
| python-sat | Run: 9,600 incremental budgeted calls on random clauses with MiniSat and CaDiCaL. Every model held, and Glucose confirmed all 5,498 cores. The wheel contains Lingeling, and a test now checks that nothing selects it. `docs/architecture.md` omitted that agents also use CaDiCaL; its package list equals the installed dependencies. Lingeling's licence text is not in the wheel and was not read; pysat pull request 141 calls it incompatible with MIT. |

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
- A command that is already waiting when its agent stops keeps sending the token to that loopback port. So do the cooperative's
  commands after their replica stops. `page --open` passes the token in the browser's arguments. All three matter only on a
  machine with untrusted users.
- Connections never update their TLS keys, and a certificate's expiry is checked only in the handshake.

## Second review

Sources: the Debian 12 packages `sqlite3-doc` 3.40.1, `libssl-doc` 3.0.22, `python3.11-doc` and `golang-etcd-server-dev`
3.4.23, and the installed source of pyOpenSSL 26.5.1 and python-sat. During this review the transport moved from Python's `ssl`
to pyOpenSSL, which runs on the OpenSSL 4.1.1 inside the cryptography wheel. The manual pages are those of 3.0, so their
statements on verification and tickets were also run. uvloop's TLS layer is not used for peers, and was not read.

### Mismatches, all fixed

| Assumption | Source | What happens | Fix |
| --- | --- | --- | --- |
| `json_each` returns a commit's changes in order. | SQLite `lang_select.html`, "The ORDER BY clause" | Without `ORDER BY` the order is undefined, and a prefix deletion after a put would lose that row. Not seen to happen. | `ORDER BY`. The commit has since become a `VALUES` list, which keeps it. |
| Only `-wal` and `-shm` belong to a replaced store. | `howtocorrupt.html`, 1.4 | A restored store has a rollback journal while it changes to WAL. After a crash at that moment, a second restore would pair that journal with another database. | The journal is deleted too. |
| An fsync of the old log makes a crashed process's commits durable. | Run, with `strace -e inject=fdatasync:error=EIO` | A commit whose fsync failed is invisible to its process, but is recovered after a kill. Linux is known not to write pages again after a failed fsync (not reproduced here), so later commits would follow a gap in the log. | The store and the registry checkpoint at start, which writes the pages again. |
| gRPC code 8 is a refusal. | etcd `rpctypes/error.go`, `v3_server.go` | "too many requests" has the quota error's code, but only means that a member lags in applying its log. The leader stepped down. | Retried on another member. Tested on a mock server. |

### Checked, no change

| Library | Source | Finding |
| --- | --- | --- |
| SQLite | `pragma.html` | `synchronous = FULL` syncs the log at each commit. `fullfsync` also covers checkpoints. `locking_mode = EXCLUSIVE` holds the lock from the first write, and the registry writes `user_version` at each start. Unknown pragmas are ignored silently, so a test reads the store's back. |
| | Run, with strace | The first commit after each open also syncs the directory, so a new log's entry is durable. |
| | `wal.html` | `SQLITE_BUSY` occurs in WAL mode while the last connection closes or a log is recovered. The store and `backup` wait Python's default 5 s. The registry waits for nobody, because its lock is the lease. A network file system is unsupported, as `docs/agent.md` says. |
| | `lang_transaction.html`, 3; Python's `sqlite3.html` | `SQLITE_FULL` and `SQLITE_IOERR` may undo only one statement. The store's transaction is one statement, and the registry's context manager rolls back, also after a failed commit. |
| | `c3ref/backup_finish.html` | One step with a negative page count copies everything under one shared lock, so the agent's writes cannot restart a backup. |
| | `limits.html`, `lang_select.html`, `lang_upsert.html` | A statement can have 1 GB, and `VALUES` any number of rows. Run: commits of 200,000 rows and of one 32 MiB row take 1.3 and 0.6 s. The upsert has the `WHERE` that its parser needs. |
| | `threadsafe.html` | The build is serialized, and the core reads the store only between commits. |
| | [A summary of the WAL-reset bug](https://github.com/spiculedata/hairspring/wiki/Example-SQLite-WAL-reset) | Versions up to 3.51.2 can lose commits when one connection checkpoints while another writes. Only the agent's connection writes or checkpoints while it runs; `backup` only reads. |
| OpenSSL | `SSL_CTX_set_verify`; pyOpenSSL's `set_verify` | Without a callback, `VERIFY_PEER` aborts on any error, also where the client's certificate is optional. Run in both directions: expired, not yet valid, another authority, signed by a member, and the wrong extended key usage. |
| | `SSL_CTX_set_options` | `OP_NO_TICKET` only makes TLS 1.3 tickets stateful, and the cache is off too. Run: a client gets no ticket and cannot resume. |
| | pyOpenSSL's `Context` | It checks no host name. `TlsSession` compares the coordinator's name exactly, before the client's certificate leaves. Writes are partial, so `sendall` is needed. |
| | `SSL_get_error` | The thread's error queue must be empty, and cryptography shares it: a test fails other calls between reads. No I/O follows a fatal error. |
| | `SSL_shutdown`, `SSL_read` | No `close_notify` is sent or awaited. Frames have a length and the end of a stream means nothing, so truncation equals a lost connection. Run: a partial record yields nothing, and a repeated one is refused. TLS 1.2 is refused in both directions. |
| etcd | `rpctypes/error.go` | The other errors of key and lease calls are `Unavailable`, which is retried, or permanent. |
| python-sat | `solvers.py`, `card.py` | A budget is set before every limited call. `get_core` can return None, and both callers allow it. The variable counter takes the maximum with `nv`, which is 0 for an empty encoding. Run: CaDiCaL's `accum_stats` counts conflicts across calls, as the step budget assumes. |

### Defaults and deployment files

The quick start was run literally from a fresh install. It worked, except that a command typed at once after a background job
finds no server; the page now says so. Five sample files were saved again in 239 ways (separators, encodings, title rows, number
formats and so on). None was misread, and each refusal named its cause.

| Was | Now | Rejected |
| --- | --- | --- |
| After an agent ended, the operator's commands sent the token to whatever had taken its port. Run, with another server on that port. | They check the process id in `endpoints.json` first. | Probing the directory's lock, which can make a starting agent fail. |
| Both systemd units had one user, so an agent could read the authority's key on the same machine. | The coordinator has its own user. Core dumps are off. | |
| `ChanmeshNightlyMissed` had no series before the first decided nightly run, so it could not fire. | `ChanmeshNightlyNeverDecided`. `promtool test rules` fired all nine alerts. | Exporting 0, which fires on the first day. |
| `cluster solve` reported the first new epoch, which could be a change's. | It reports the solve's epoch. `cooperative solve --wait` already did. | |

`systemd-analyze verify` accepts both units. They were not started.
