# conservative-rehearsals-stay-unfinished (not reproduced)

- Found by: testers (models), as leads: three rehearsals on the conservative engine, and seven others on loaded machines, had not ended with their runs (K100, K109).
- Tried: Three servers and four workers of one core, with conservative rehearsals in 2 to 8 partitions beside ordinary ones. Every few seconds a worker or a server was killed, paused or terminated.
  On cores of their own, all 47 conservative and 23 other rehearsals ended, the last 22 s after the 31 faults. The workers' CPU time rose by 0.7 to 0.9 s a second until then.
  At a low priority on a machine with a load average near 200, 2 of 26 conservative ones were unfinished a minute after the faults.
- Conclusion: slow, and no stall was seen. Each step of a conservative run waits for every worker to get a core. The original runs left no record that could confirm this.
- A later run of the audit left a record of one. It was 48 s old and had one of three verdicts, after 12 pairs. Its CPU time had risen at every poll from the sixth second on, by 1.5 s a second
  on three workers of one core, which ran 6 tasks with 47 queued. So it was slow. The audit waits only until the rollouts have been idle for 12 s.
