# Recovery of 20,000 control connections

**Problem.** After all coordinators lost power on 999 machines, a change took up to 200 s ([scale.md](scale.md)). Hosts gathered at the
replicas that were up first, and other replicas queued behind them. A killed leader cost its whole lease.

`python -m benchmarks.recovery` puts 20,000 agents, each with its own key and connection, on 10 replicas. It injects no delay, and its agents have no
neighbours. It needs about 15 cores, and the shared 32-core machine was often oversubscribed, so **differences under a factor of two mean little**.
The load includes the benchmark. Each cell is one run: seconds until the first epoch / until every agent has a session.

| Change, each on top of the one before | Load | All restart | Two replicas 5 s early | Leader killed | Leader loses power |
| --- | --- | --- | --- | --- | --- |
| a9e4e19 | 20-26 | 6.7 / 6.5 | 19.7 / 19.7 | 8.1 / 7.0 | 7.9 / 7.9 |
| Port for replicas, followers end a dead leader's lease, lease of 3 s | 14-21 | 6.1 / 6.1 | 18.7 / 22.8 | 5.6 / 5.3 | 5.2 / 4.8 |
| the same, under a profiler | 30 | | 11.8 / **39.2** | | |
| Handshake timeout of 3 s, newest handshake first, rebalancing | 34-44 | 6.9 / 6.8 | 19.1 / 18.6 | **15.9 / 17.6** | 6.1 / 8.2 |
| Concurrent attempts, so the leader waits for nobody | 30-42 | 3.6 / 12.3 | 6.0 / 16.4 | 1.6 / 2.8 | **10.0 / 20.5** |
| An answered handshake is not abandoned | 38-42 | | | 1.4 / 2.2, 1.9 / 4.2 | 3.8 / 5.2, 4.0 / 6.3 |
| the same | 38-59 | 2.9 / 8.4 | 9.0 / 29.4 | **4.8 / 6.8** | unknown / **46.6** |
| the same, 20 workers instead of 10 | 56-65 | | 3.4 / 19.1 | 1.6 / 2.6 | 6.9 / 12.2 |
| Timeout grows by 2 instead of 1.3 (reverted) | 29-38 | 2.7 / 7.6 | 2.7 / **37.5** | 1.7 / 3.0 | 4.2 / 6.6 |
| the same | 27-34 | 3.8 / 15.2 | 2.8 / 20.0 | 1.9 / 3.0 | 4.5 / 5.6 |
| **Final**: by 1.3, and reset when a replica exits | 55 | 3.8 / 8.8 | stopped | | |
| the same | 59-74 | 3.2 / 10.1 | 6.7 / 19.9 | stopped | |
| the same | 41-61 | 3.2 / 10.1 | 5.9 / 15.8 | 1.4 / 2.4 | 4.8 / 6.0 |
| the same | 30-34 | 4.5 / 16.7 | 7.4 / 17.5 | 1.4 / 2.7 | 4.6 / 5.1 |

"Stopped" means that a limit of 190 s for the whole run, with its start-up, ended it there. How far that fault had got was not recorded.

## What the runs showed

- **The separate port gained nothing visible here.** The 50 s wait of the replicas did not reproduce on one machine. Ending the lease
  cut the election after a kill from 4.8 to 1.1 s. It is safe because the fence does not depend on time.
- **Imbalance was the main cost.** With two early replicas, each kept 10,000 hosts for good, and a later failover had to move them all. The
  timeout had grown to 60 s during the outage, because refused connections counted as timeouts. The busiest replica now has 2,200 to 2,900.
- **There is no single hot spot.** A busy replica spent a third of its samples in the TLS handshake, 11 to 14% in socket writes and 3% in parsing
  certificates. Session resumption was not built: a restarted replica needs shared ticket keys, and the key exchange remains.
- **Wrong guess: that longer timeouts would waste fewer handshakes.** The tail grew instead. The likely cause, not confirmed, is hosts whose
  connection the kernel had dropped from a full accept queue, and which wait out their whole timeout.
- Refusing connections above a backlog was rejected by estimate: 20,000 hosts that retry every 2.5 s would cost a replica about as much as the handshakes.
- In the bold rows for a lost leader, processes were short of CPU time. Where the causes were logged, heartbeats had timed out at healthy replicas, which adds
  handshakes. One stalled worker silences 2,000 agents at once, which separate machines would not do. Whether a starved replica alone can sustain this was not tested.

With real agents (`benchmarks.failover`, 2,000 operators, reference WAN, half the processes behind NAT), the slowest addition took 0.8 and 1.3 s
with a killed leader, 3.8 s with a paused one, and 3.2 s with a killed etcd leader.
