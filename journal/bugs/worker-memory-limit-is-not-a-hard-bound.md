# worker-memory-limit-is-not-a-hard-bound (open)

- Found by the developers (models), who had documented it as a limit.
- Got: On 16,000 hosts with 4 cores, the peak resident size is 197 MiB under a limit of 100, 211 under 150, and 285 under 300. An idle worker has 54 MiB, of which 5 are not pages of its executable.
- Cause: The limit steers the garbage collector and sheds work afterwards. It refuses no allocation, and a small one leaves too little for the executable.
- Failed attempt: With `RLIMIT_DATA` at the limit of 300 MiB, the worker crashed in the rehearsal that otherwise peaks at 285. That limit counts address space, of which an idle worker
  has 150 MiB, and Go cannot survive a refused allocation.
- Rejected: Linux ignores `RLIMIT_RSS`. A cgroup needs privileges, and enforces its limit by killing the worker. Refusing small limits would stop workers that run today.
- Second attempt, partly successful: The executable has grown to 67 MiB of resident pages, so limits of 200 and 300 MiB were exceeded too. The worker now measures those pages, and takes the shares for eviction,
  shedding and the collector from the rest, of at least 128 MiB. Derived snapshots have a share of their own. Single runs of a narrow and a fleet-wide change, on 16,000 hosts with 4 cores:

  | Limit in MiB | Peak before | Peak after | Core-seconds before and after, on a machine with varying load |
  |---|---|---|---|
  | 300 | 329 | 286 | 106, 134 |
  | 200 | 247 | 203 | 136, 167 |
  | 150 | 213 | 200 | 157, 180 |

  With a least budget of 80 MiB, the limit of 150 aborted 2,059 tasks and still peaked at 198.
- A tester (a model) found that limits of 280 and 300 MiB are still exceeded at 40,000 hosts, and that rehearsals there take 1.5 to 2.9 times as long as before that attempt.
  Peak MiB and seconds of single runs on a saturated machine, for six narrow changes on two workers, and for the changes above:

  | Variant | 40,000 hosts, 280 MiB | 40,000 hosts, 320 MiB | 16,000 hosts, 300 MiB |
  |---|---|---|---|
  | The second attempt | 287, 90 | 324, 81 | 279, 110 |
  | Shedding only at 80% of the whole limit | 321, 124 | 310, 42 | 264, 111 |
  | Only the share of derived snapshots | 333, 75 | 333, 49 | 319, 86 |

  The attempt stays: it lowers each peak, and neither variant is better throughout. Giving up the budget once the least work exceeds it changed nothing, because that never occurred.
- Failed attempt: `MADV_DONTNEED` on the executable's pages. The kernel maps them in large units, so 58 of 67 MiB were resident again after 5 s.
- What remains: an idle worker has 73 MiB before it has read its flags, and the runs need the rest. No smaller limit can hold.
- Cost: a worker of under 1 GiB collects more often. The default of 2 GiB a core leaves its heap 3% less.
- Test: TestCollectorLeavesRoomForTheExecutable, TestDerivedSnapshotsStayWithinTheirShareOfTheMemory, and TestResidentMemoryStaysWithinASmallLimit, an expected failure.
