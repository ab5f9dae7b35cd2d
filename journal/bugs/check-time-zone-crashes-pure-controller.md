# check-time-zone-crashes-pure-controller

- Found by an independent tester (a model), in an unreleased fix.
- Got: A pure Python controller that logs a local timestamp fails its check.
- Cause: The fix of controller-may-depend-on-host-name used an offset of over 24 hours, which Python rejects.
- Fix: The check uses UTC-12 or UTC+14, whichever has another date.
- Test: TestCheckPassesAControllerThatOnlyFormatsTheLocalTime, TestAlternateTimeZoneAlwaysHasAnotherDate.
