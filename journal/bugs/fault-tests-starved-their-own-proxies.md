# The fault tests starved their own proxies

**Found by** running 13 scenarios at once on 5 cores, with a build that delays each sync by 80 ms. The fault was in the harness.

**How it showed.** `TestMixedFaults` was not healthy for 3 minutes. Its metadata nodes kept declaring each other dead, and each new controller began the reference scan again. Nine scenarios at once had no wait over a minute.

**Cause.** One process runs the workloads, the checkers and the proxies of all clusters. It had one thread per core, and the kernel shares the cores by thread.
Its threads had run for 664 s and waited for 4,042 s. The relays then delayed all internal traffic, and a node extends its timeouts only for starvation that it or its peer measures.

**Fix.** The process has 4 threads per core. The scenarios, their number at a time, their limits and the nodes' threads are the same.

One run each, of the first 170 s of the same 13 scenarios and seed:

| Threads per core | Median delay of a goroutine, per 20 s under load | Peers declared dead, also by injected faults | Scenarios finished |
|---|---|---|---|
| 1 | 51 to 140 ms | 662 | 1 |
| 4 | 10 to 35 ms | 165 | 3 |

**Cost:** the checkers and the garbage collector of this process take the cores in larger bursts.

**Rejected:** a higher priority needs privileges. A lower one for the nodes would put them behind the tests of all other packages.

**Test:** none of its own.
