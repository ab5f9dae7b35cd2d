# upgrade-beside-edit-needs-approval

- Found by: a developer (a model), by reading.
- Symptom: An upgrade of a controller beside an edit of one service needed an approval, because the faults on `changed` services select only that one.
- Cause: The rule predates parts. The upgrade alone is a part, and has the faults that it would get by itself.
- Fix: The rule is deleted.
- Test: `TestAnEditDoesNotNarrowTheFaultsThatTestAnUpgrade`: a harmful upgrade still fails there, and a harmless one needs no approval.
- Cost: None.
