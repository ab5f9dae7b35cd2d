# controller-may-depend-on-date

- Found by the developers (models), who had documented it as a limit.
- Trigger: A controller reads the UTC date.
- Got: It passes its check, and its verdicts can differ on another day.
- Cause: Both processes of a repeated decision read one clock. Time namespaces do not shift `CLOCK_REALTIME`, and seccomp never sees a read through the vDSO.
- Failed attempt: A prototype hid the vDSO with `ptrace`, and answered `clock_gettime` with another date. The program read that date, but the kernel still compares absolute
  timeouts with the real one. A `sem_timedwait` of 1 s returned at once with a date in 2000, and had not returned after 4 s with one in 2100. A read took 69 to 148 µs instead of 0.03.
  So pure controllers whose runtimes use timed waits would spin or hang. Translating every timeout means emulating the kernel's timers.
- Fix: The check sends one batch to seven further processes with earlier dates, which cover every weekday. A timeout then expires early and never hangs, and only a valid decision
  that differs counts, so a process that breaks fails nothing. No rehearsal runs this way. The seccomp listener that answers `uname` answers the clock too. At the first `brk` or `arch_prctl`
  it renames the symbols in that process's copy of the vDSO, which needs neither `ptrace` nor machine code. `date`, Perl, Python, Java and static Go programs read the shifted date on amd64.
- Later: One more process runs ten years ahead, which finds a rule that starts on a future date. Its absolute timeouts never expire, so it may use up the timeout of a batch.
  It first got only ten times the usual time and a second. CI found that a loaded machine then passed the controller: each read of its clock waits for twin, unlike in the timed process.
  The case "slow reply" fails with that limit. Cost: the check of a controller with absolute timeouts takes 10 s longer.
  Test: TestCheckFindsADependencyOnAFutureDate, whose expected failure has a single future year.
- Not covered: A future period that ends before then; a branch that needs a state; and Go on arm64, whose runtime looks up the vDSO before its first system call (from its source; not run). A worker keeps repeating a sample of earlier
  decisions, and audits and `--no-reuse` [ask the controller again](no-reuse-reuses-controller-decisions.md), which exposes those on a later day.
- Tests: TestCheckFindsADependencyOnTheUTCDate, TestCheckPassesAControllerWithAnAbsoluteTimeout.
