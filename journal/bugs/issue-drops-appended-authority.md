# issue-drops-appended-authority

Found by an independent tester (a model). Servers dropped their peers during an authority replacement, and a halt reached no host.

- Cause: `Issue` always overwrote ca.pem.
- Fix: a ca.pem that lists the issuer is kept, and any other is saved as ca.pem.replaced.
- Test: `TestIssueKeepsOtherListedAuthorities`. `TestAuthorityIsReplacedWithoutARestart` failed with the fix: it used the bug to perform step 3 of the replacement. It now performs that step itself, and also asserts that step 2 refuses nobody.
- Cost: none.
