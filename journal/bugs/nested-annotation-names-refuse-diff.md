# nested-annotation-names-refuse-diff

- Found by an independent tester (a model).
- Symptom: A diff that added Traefik's `router.tls` and `router.tls.certresolver` was refused. It was a regression of the fix of diff-ignores-effective-annotations.
- Cause: The second key was a member of the first.
- Fix: The dots after an annotation's prefix become colons.
- Test: `TestDiffHasTheAnnotationsThatControllersActOn`.
