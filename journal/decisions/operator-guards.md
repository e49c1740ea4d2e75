# Consent, feeds, tokens and memory at the operator's API

Measured on a shared 32-core virtual machine at a load average of 15 to 40.

## Consent for each constraint

**Problem.** Consent was per cell, and declaring a constraint gave it. After one accepted separation, a neighbour could add an
`offset` that bound unasked, and read the cell's list from the nogoods.

| Question | Options | Choice |
| --- | --- | --- |
| What records consent? | a digest of the terms; the terms | The terms. Old terms must bind after an edit, and then only the acceptor has them. A digest would have made the bound set depend on history, and the checkers need it as a function of two documents. |
| In whose order? | the declarer's; own cell first | Own cell first. `accepted` is then parsed, validated and shared exactly like `constraints`. |
| What does a declaration list? | the cells with standing consent; those without | Those without. The default, none, is the meaning of a stored 0.2.0 link, so no link is migrated. |
| Both declare the same terms | each waits for the other; both bind | Both bind. Neither side can learn anything from terms that it wrote itself. |
| Upgrade | standing consent on every constrained cell; accept what is bound | Accept what is bound, because standing consent would keep the leak. Standing consent is the fallback where the store has no link. |

If an edit moves a constraint to another cell of the declarer, the old cell may no longer be shared, and the old terms cannot be
checked. They lapse. Keeping the cell shared would contradict the declarer's own document.

**Guards.** A PUT that drops `shared_with` could have been repaired by accepting the bound constraints. But an operator that meant to
withdraw would then go on sharing unknowingly, so the agent refuses with 409. Omitted `accepted` and `declined` sections are kept
instead, because every file from before an `accept` omits them. Withdrawals are in the store and not in the document, so that a
saved document is exactly the patched one. They are lost with the disk.

After a lost disk the agent has no links, so it cannot tell what an old file unbinds. It warns and saves, because a refusal would
block the documented recovery. The neighbours still hold the accepted terms, and a rejoin could adopt them. That needs a revision
that the operator did not save, and is not built.

## Feeds

`?after=N` returned the latest epoch, so a channel that moved twice was seen once, and a pending revision withheld everything.
Always returning the first later change would have fed old channels to programs that start with `after=0`, and would cost a request
for each change. So the latest is returned unless it would hide a change, `after=0` never replays, and a replayed result carries
`latest_epoch`, which keeps it from being taken for the latest.

## Tokens and a stopped server's port

| Option | Why not |
| --- | --- |
| Check the process id in the data directory (0.2.0) | Once only, and not with `--url`. |
| A Unix socket in the data directory | Protects neither `--url`, such as a dead SSH tunnel's port, nor the Python client. |
| A challenge, then the bearer token | aiohttp can reconnect between the two. |
| TLS with a key derived from the token | Needs a second port or protocol sniffing, and breaks plain reverse proxies. |

Chosen: an HMAC over a random value of the server's run, and an HMAC in the reply. It costs one more request for each session and
server run. The false server still receives the body of a write, and a relay to a running server is not prevented.

## A client whose server lost power

A probe at the HTTP level would fail whenever a hub is busy for seconds. TCP keepalive with `TCP_USER_TIMEOUT` asks only the kernel.
The test checks the socket options. No machine was powered off for it.

## Memory

Under a 512 MiB address-space limit, an idle agent already maps 438 MiB, most of it the allocator's arenas for threads. I expected
the size of the body to be the cause of the crash loop. The worst case was a patch of under 100 KB: two `separation` rules over 1,990 cells,
which the search expands into 4 million pairs.

| Patch | Growth of the address space without a limit, MiB | Under the limit, before |
| --- | --- | --- |
| 2 million channels, 10 MiB | 234 | 500 |
| 870,000 tuples, 10 MiB | 366 | 500 |
| 170,000 rules, 10 MiB | 264 | 500 |
| 150,000 constraints, 10 MiB | 504 | 500 |
| 4 million pairs | 2,712 | acknowledged, then 503 for every request |
| 10 million empty objects, invalid | 738 | 500 |

A lower fixed limit would refuse documents that a larger machine handles, and catching `MemoryError` does nothing under a cgroup,
which kills the process. So the agent estimates the need, from the delimiters of the body and then from the changed entries, and
compares it with what its limits leave. Only growth counts, so a removal passes.

The first estimate covered decoding, and relied on `MemoryError` while the edit was applied. Under a data limit, one run in six then
died of SIGSEGV in msgspec's JSON encoder, which measures the document's size. The estimate now bounds both steps. A 15 KiB patch with
500 ranges needs 101 MiB, which no count of delimiters shows, so ranges are checked as they expand.

| Patch | Decoding, MiB | With applying | Old estimate | New estimate |
| --- | --- | --- | --- | --- |
| 2 million channels | 85 | 117 | 95 | 152 |
| 800,000 tuples | 138 | 202 | 148 | 224 |
| 90,000 rules | 57 | 68 | 84 | 98 |
| 90,000 constraints | 63 | 74 | 85 | 99 |

## The local what-if

The search engine with every neighbour held fixed would agree with a save by construction, but it cannot serve `validate`, and it
would run on the event loop. A separate module solves each component of the rules greedily, and otherwise by SAT with the
rules' own encodings. Releasing the cheapest cell of each core can move many cheap cells to spare one that costs slightly more than
each, so it subtracts weights (the local-ratio rule) and then restores what still fits. On 600 random documents no other solution moved
only some of the cells that it moved. `docs/api.md` has the times.
