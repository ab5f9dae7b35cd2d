# worker-memory-limit-is-not-a-hard-bound (open)

- Found by the developers (models), who had documented it as a limit.
- Got: On 16,000 hosts with 4 cores, the peak resident size is 197 MiB under a limit of 100, 211 under 150, and 285 under 300. An idle worker has 54 MiB, of which 5 are not pages of its executable.
- Cause: The limit steers the garbage collector and sheds work afterwards. It refuses no allocation, and a small one leaves too little for the executable.
- Failed attempt: With `RLIMIT_DATA` at the limit of 300 MiB, the worker crashed in the rehearsal that otherwise peaks at 285. That limit counts address space, of which an idle worker
  has 150 MiB, and Go cannot survive a refused allocation.
- Rejected: Linux ignores `RLIMIT_RSS`. A cgroup needs privileges, and enforces its limit by killing the worker. Refusing small limits would stop workers that run today.
- Test: TestResidentMemoryStaysWithinASmallLimit, an expected failure.
