# An independent test of five redesigns of 0.7.0

Status: current up to dbdf4ea4, although most runs used earlier commits from da4f6335 on. The verdicts are model-labelled.

A language model that wrote none of the code read each redesign against the promises, and then ran random saves with one fault at a time. It found no wrong
answer and no lost data. It found one cost under P9, one unlisted delay, and two small gaps in the handling of files. The scripts were temporary and are not in the repository.

The checker of the real processes evaluated every rule itself, and took the expected verdict from CP-SAT. The simulated runs used that verdict and the simulator's checkers.

## Findings

| Finding | Reproduction | State |
| --- | --- | --- |
| A hub's early moves remain after its revision is refuted or reverted. Their recorded cause is the search, and not the edit (P9). | `test_revision_that_never_commits_retunes_no_cell` | Open, and a known issue. It is the cost of vacating solved towns early. |
| A neighbour's change stays `blocked` while a withdrawal of consent is held with a refuted edit of the same cell. Everybody is online. | b makes a refuted edit of a cell, and unshares that cell from a. Then a needs its channel. It is still blocked after 600 s, and commits once b corrects the edit. | The [protocol](../../docs/protocol.md#locks-withdrawn-consent-and-the-band-plan) specifies it, and it is older than the redesigns. It is now a known issue. |
| `POST /tables` answers 500, and changes nothing, if a header decodes to a lone surrogate. | The header `+2AA-` with the encoding `utf-7` | Not fixed. No spreadsheet writes such a file. |
| The export's `waiting_for` can hold a neighbour's cell name with `;=`. A spreadsheet that splits the file at semicolons might read the rest as a formula. | From reading only. No spreadsheet program was tried. | Not fixed. The file is separated by commas, and each field is quoted. |

## What held

| Redesign | Runs | Faults | Checked |
| --- | --- | --- | --- |
| A share commits without its link; a hub's attempts survive its saves | 241 rounds of concurrent shares, constraints, locks and withdrawals, on 3 to 5 real agents with a 60 ms round trip | 129 kills or pauses of an agent, or kills of the leader, with one replica or with two on etcd | Every result and verdict. In 120 rounds, each radio start was also checked against the constraints that had been binding since before that round. |
| The same | 700 simulated races of three agents | A crash, a lost disk, a restored store or registry, a failover or a partition | The simulator's checkers, and a verdict for every save |
| Staged records and the commit pipeline | 8 first nights of 8 or 9 real agents | A failover, a killed agent, or a backup during the night that is restored later; then two lost disks | All 16 drafts had the saved shares, the constraints' names and cells, and the channels in force. |
| The checkpoint before the search | 227 simulated first nights with further saves, of which 188 had completions | One of a crash, a pause, a partition, a lost disk, a failover or a restored registry | The simulator's checkers, and a verdict for every save |
| The shared search and early moves | 150 simulated runs with scripted towns, and 168 bursts with the real search. 145 had early moves. | The same kinds | The same. The only changes without a verdict waited for a frozen member whose replacement was refuted, or for the held withdrawal above. |
| Lanes on bit planes | 203 instances with all seven rule types, channels at 0 and near 2^31, and lists of 255 to 400 channels. 108 used lanes. | Two thirds had replayed lane values. Half of those also had values with wrong sizes, codes, waves or cells. | No exception, and CP-SAT's verdict each time |
| Soft boundaries | Five contradictions across two dense towns of 36 cells, in the search's simulated network | None | Each was refuted, in 1 to 40 simulated seconds. Only one used soft edges. A sixth, with 52 links, was stopped undecided at 20 s to save CPU time. |
| Uploads and the export | 38 malformed or unusual uploads, 250 corrupted workbooks, and names with markup, formulas or `__proto__`, also in a browser | None | No refused upload changed the document, and every name stayed text. |
| `install-service` | Options with quotation marks, line breaks, `%` and `$` | None | Each stayed one quoted word, or was refused. No systemd ran the units. |

In the first nights, the checker reported neighbours as `solved` beside a member whose replacement was pending after its lost disk. That was the checker's
error: such a member reports no channels, so it had taken the member's document to be empty. Those reads are therefore unchecked, and the reads after the replacement are checked.

## Why the postponed link holds

A vote that skips a new neighbour still writes that link's key at both ends, so a concurrent vote of the neighbour on that link is stale. The leader also refuses the skip if the
neighbour's record names or defers the voter, is uncertain, or is lost. So at most one of two unlinked documents names the other, and no constraint can bind.

Staged rows are safe for a similar reason. They are returned only while their member is in force, and the only path into force rewrites them unless this leader has staged the same stamp.

## Not tested

- Partitions on real processes, and `accepted` entries. Only the simulated runs had partitions, and no run had acceptances.
- The checkpoint-first night and early moves on real processes. The first needs 100 members.
- A kill at a chosen instant between staging and the commit. The faults came at random times in the first 2.5 s of a night.
- Radios during a shared search.
