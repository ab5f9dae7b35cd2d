# diff-takes-format-directive-for-erb

- Found by a developer (a model), from a tester's lead. It was a regression of the fix of pushed-erb-template-is-quoted.
- Symptom: `twin change diff` refused a log format such as `<%PRI%>%msg%` as an ERB template.
- Cause: Any `<%` counted as a tag.
- Fix: A tag is `<%=`, or a closed one that starts with white space, `#` or a conditional. An application's own templates in ERB's syntax still need double quotes: nothing tells them apart.
- Test: `TestCheckEditRefusesATemplateThatQuotingWouldChange`.
