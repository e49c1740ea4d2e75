# The launcher and how it measures

## One driver for one machine and for many

A local cluster is one bundle on loopback, and the driver knows only API addresses and tokens. The alternative, a local
launcher that reads stores or imports the agent, would have been quicker to write, but the 1,000-machine runs would then
have used code that no test had run. With one path, the first run on 32 machines needed no change.

Documents reach an agent by `PUT` with `If-Match: "0"`, not through a start-up file. That costs 11 s at 20,000 agents, and
needs no second way to create revision 1. Repeating it after a crash is harmless.

## Timing a solve

`solve_s` ends when the *last agent* reports the epoch, so the client must not be the slow part.

| Option | Why not |
| --- | --- |
| Wait for the leader's status, then stop the clock | Omits the last hop, whose slowest of 20,000 messages takes 0.3 to 1 s under 1% loss |
| Wait for the leader, then read every agent | Adds a read index and the client's own time: reading 20,000 agents took about 2 s |
| One process with 20,000 open long polls | Exceeds the open-file limit of 20,000, and handles the answers one after another |
| **Long polls opened beforehand, from up to 20 worker processes** | Chosen. The median and the last answer were 0.4 s apart, which the injected loss alone explains. |

The polls' read indexes are themselves 20,000 messages to the leader. Two rounds of plain reads through the same
connections follow them, and the solve is requested only after those return.

## Start-up

Issuing 20,000 keys in one process took 21 s of a 47 s start-up. Worker processes now issue 1,000 each. They are plain
subprocesses: `multiprocessing` would require a `__main__` guard of every caller, and `fork` is unsafe beside the progress
display's thread.

## Ports and orphans

A restarted process must get its port back, and tests run in parallel. Probing a free port and closing it leaves a window in
which the kernel can assign it to any outgoing connection. The launcher instead holds a bound, non-listening socket with
`SO_REUSEADDR` for the cluster's lifetime.

The matrix twice lost a port at start-up. The logs were not kept, so the cause is not proved. The reservation itself holds: 600 listeners on
port 0 got none of 600 reserved ports. But the matrix reserved no fixed port, and a single host with a name reserved loopback ports, listened on all
interfaces, and derived an unreserved replica port in the ephemeral range. Each host now reserves all its ports before it starts a process, and waits up to
70 s for one that an earlier run or a closed connection still holds. Only `127.0.0.1` alone uses ephemeral ports.

`finally` blocks do not survive SIGKILL, and `PR_SET_PDEATHSIG` is Linux-only and needs `preexec_fn`. A watchdog process
reads process identifiers from a pipe and kills them at end of file. A test sends SIGKILL to the launcher.

## The roofline

"Sequential hops times delay" gives 0.3 s for a cold solve: five hops of 60 ms. That is a wrong guess by a factor of 10.
Every step waits for its slowest message, and among 300,000 messages with 1% loss some are lost twice or three times in a
row, which costs 0.9 or 2.1 s. `benchmarks/roofline.py` therefore draws each necessary message's delay over the real graph,
and gets about 3.3 s at 20,000 operators. The busiest agent's CPU time is measured, so that term falls when the code gets
faster, and a ratio to the roofline flatters slow code. Both terms are reported apart.
