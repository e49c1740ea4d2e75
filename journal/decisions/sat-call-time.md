# Bounding the time of one SAT call

A call holds the interpreter lock on the event loop, and the core reads no clock, so its budget has to be a count. 1,000 conflicts of MiniSat took 37 s
for two cells with 2,518 and 1,367 channels.

About 100 generated documents went through the simulator, with the CPU time of each call measured: pigeonholes over 2 to 12 long lists, and random
separations over 30 to 2,000 short lists. The machine was shared, with a load of about 20.

| Option | Result |
| --- | --- |
| A budget that falls with the number of clauses | Wrong guess. A formula of 6,452 clauses took 16 s, and one of 317,445 took 0.1 s. The length of the lists decides. |
| MiniSat with a propagation budget, and CaDiCaL after its first timeout | Most calls took 0.03 s, but one took 1.5 s and 3.2 million propagations against a budget of 30,000. MiniSat checks its budgets only before a decision, and each learned unit caused the next conflict. |
| A timer thread that interrupts the solver | Not built. A seed would no longer reproduce a run. |
| CaDiCaL from the start above 512 channels | MiniSat still took 0.69 s at 500 channels. |
| **CaDiCaL from the start above 256 channels, with 250 conflicts a call** | The longest call with long lists took 0.58 s. With short lists, the longest of search and audit took 0.64 s. |

**Cost.** The solvers return different models. In one document, CaDiCaL's models stepped through 225 channels that a neighbour refused one by one, where
MiniSat's needed 6. A negative initial phase did not change that.

The counts bound work, not time: these are measurements, and no proof for every document.
