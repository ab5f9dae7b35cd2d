# application-key-with-built-in-name-is-refused

- Found by an independent tester (a model).
- Symptom: No change could hold an application's own top-level `health_check: /healthz` or `request_timeout: 30`.
- Cause: Built-in and application keys shared one namespace, and the parser, the ledger and agents type a key by its name alone.
- Fix: The name says which is meant: `.health_check` is an application key everywhere, and only the agent's file access removes the dot. It must be declared,
  so a typo such as `startup_time: 240` does not pass as opaque. A submission may not give one service both forms, or use the dot to push a built-in value without its model.
- Rejected: Taking a value of another type as opaque passes typos. A diff that escapes a new name would do so for a typo too, so it escapes only names that the old version has.
- Test: `TestApplicationKeyMayHaveTheNameOfABuiltInOne`, `TestServiceHasEitherABuiltInKeyOrItsEscapedForm`, `TestEscapedKeyIsTheMemberWithTheBuiltInName`.
