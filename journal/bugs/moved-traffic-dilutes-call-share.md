# moved-traffic-dilutes-call-share

- Found by: an independent tester (a model).
- Got: A caller that had taken over all requests of a callee 30 minutes earlier had a share of 0.08, so a `call_factor` that overloads the callee passed.
- Cause: A preset's calls were means over six hours.
- Open. Two fixes were undone:
  - A callee's calls got their rates of the last 15 minutes once one caller's had risen. A burst then [diluted the main caller](batch-job-dilutes-call-share.md).
  - Only the rate that one caller had lost went to another. Daily load then [erased a periodic caller](rising-load-erases-periodic-caller.md).

  Both are more common than a move. The series do not show whether an idle caller will return, and a callee's shares cannot sum to more than 1, so no shares are safe for both callers. A fix needs shares that vary over the recording.
- Test: `TestKubernetesPresetDescribesThePresentCluster`, whose part on moved calls is an expected failure.
