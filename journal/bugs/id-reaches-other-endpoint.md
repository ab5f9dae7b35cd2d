# id-reaches-other-endpoint

- Found by: an independent tester (a model), as a lead.
- Got: `twin rehearsal show search`, and the IDs `.` and `..`, reached another endpoint.
- Cause: `url.PathEscape` keeps dots, and `search` is a route beside `{id}`.
- Fix: The client escapes the two dot segments, and answers `not_found` for `search`.
- Test: `TestIDsThatSpellAnotherPathAreUnknown`.
