# revert-loses-prefix-on-old-agent (open)

- Found by: a tester of config files (a model).
- Symptom: With new servers and agents of 0.5.0, `"org.a.b"` is pushed and reverted, and then `"org.a"` is removed. That revert ends without the value of `"org.a"` and with a nested `b`, without drift.
- Cause, by reading: Such an agent reports no dotted names, so the server takes `org.a.b` for a member of `org.a`, and captures only the member.
- Attempts: None, for lack of time.
- Expected failure: `TestRevertGivesAnOlderAgentThePrefixOfADottedName` of `test/pushsim`.
