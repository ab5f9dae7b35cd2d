# revert-of-old-unset-writes-absent-key

Found by a developer (a model). An `unset` completed under a6dcb8e. After the upgrade, its revert wrote fleet.yaml's value to hosts that never had the key.

- Cause: a6dcb8e took the edit's old value for the own value of every host that already lacked the key.
- Fix: the migration to ledger version 3 marks those own values as unknown. The agent's record of what it overwrote then confirms each, or the host returns to no value. An agent that lost its disk after the unset has no such record, and neither it nor the ledger can tell that from a key that never existed. So the absent key counts as drift after the revert, if fleet.yaml states it and it is not built in. A first attempt looked only at the ledger, and gave up.
- Test: `TestRevertOfAnUnsetOfVersion2WritesNoValueThatTheHostLacked`, `TestRevertOfAnUnsetOfVersion2ShowsDriftIfTheAgentLostItsDisk`
- Cost: the operator adopts that drift, or pushes the value. Host records have a new field.
