package legacy

// MigrateToVersion3 repairs and completes the records of version 2.
func (tx *Transaction) MigrateToVersion3() {
	tx.repairMigratedRollouts()
	tx.markUnknownOriginals()
	tx.rebuildReplacedLayers()
	tx.rebuildBaselines()
	tx.rebuildDependents()
	tx.removeControllerCorrections()
	// version2 did not record which completions the verdicts of their last stage do not cover.
	tx.requestCompletionRehearsals(&Definition{})
}
