package twinv1

// UpgradedDiskIDPrefix starts the disk ID of an agent's data directory that is older than its ID.
const UpgradedDiskIDPrefix = "upgraded-"
