# truncated-harm-list-skips-owner

- Found by a tester of access control (a model), at 60fe4f96.
- Got: the owner of a harmed service was not asked, because a verdict listed only ten entries for a key.
- Cause: the limit also applied to services that the change does not edit.
- Fix: every harmed service is named, with a short reason after the tenth entry.
- Test: TestAFullListNamesEveryHarmedService.
- Cost: about 170 bytes in a verdict for each further harmed service; model version 8.
