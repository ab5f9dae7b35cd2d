package cli

import "github.com/spf13/cobra"

// registerCommands builds the command tree.
func registerCommands(root *cobra.Command) {
	snapshots := newCommandGroup("snapshot", "Store and inspect fleet snapshots")
	benchmarks := newCommandGroup("bench", "Run benchmarks")
	benchmarks.AddCommand(newBenchPHOLDCommand(), newBenchStormCommand(), newBenchScenarioCommand(), newBenchNodeCommand())
	root.AddCommand(newFleetCommand())
	root.AddCommand(newBackupCommand())
	root.AddCommand(newConsoleCommand())
	snapshots.AddCommand(newSnapshotStoreCommands()...)
	snapshots.AddCommand(newSnapshotCheckCommand())
	root.AddCommand(newDemoCommand(), newUpCommand(), newInitCommand(), newCertificateCommand())
	root.AddCommand(newStatusCommand(), newPolicyCommand(), newTokenCommand(), newSchemaCommand())
	root.AddCommand(newRehearseCommand(), newRehearsalCommand(), newExplainCommand(), newReplayCommand())
	root.AddCommand(snapshots, benchmarks)
	root.AddCommand(newControllerCommand())
	root.AddCommand(newWorkerCommand())
	root.AddCommand(newServerCommand())
	root.AddCommand(newRolloutCommand(), newHaltCommand(), newRelayCommand(), newAgentCommand())
	benchmarks.AddCommand(newBenchHaltCommand(), newBenchFirstStageCommand())
	benchmarks.AddCommand(newBenchLoadCommand())
	benchmarks.AddCommand(newBenchAccuracyCommand())
}
