# certificate-warnings-are-not-json

Found by an independent tester (a model). A closed connection was logged as plain text.

- Cause: package pki uses the default logger, which no role set.
- Fix: a role's logger becomes the default one.
- Test: `TestStatusAndLogsReportExpiringAgentCertificates`
- Cost: none.
