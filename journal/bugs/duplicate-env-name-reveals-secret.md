# duplicate-env-name-reveals-secret

- Found by: an independent tester (a model).
- Got: If a container lists a variable twice, the report and API answers of its diff show `DB_PASSWORD`.
- Cause: Such a list is one value, and `hasSecretMember` read only the names of members, not the `name` of a `{name, value}` item.
- Fix: A list is secret if an item of the form `{name, value}`, `{key, value}` or `NAME=value` has a secret name.
- Test: `TestListsWithNamedSecretsAreRedacted`.
