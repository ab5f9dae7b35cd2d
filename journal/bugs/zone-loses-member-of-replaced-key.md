# zone-loses-member-of-replaced-key

- Found by: a tester of the fixes of dotted names. 0.5.0 has it too.
- Symptom: One zone had `cache: "off"`. A change for all zones with `unset: [cache]` and `set: {cache.size: 5}` completed, and that zone had no `cache`, without drift.
- Cause: A zone repeats only the edits whose old value differs there, and its edits apply last. So it repeated the removal, but not the member.
- Fix: A zone that repeats an edit also repeats those of its members.
- Test: `TestZoneWithAnotherOldValueGetsTheMemberOfAReplacedKey` of `test/gate`. Cost: such a change lists more edits.
