package cli

import "github.com/spf13/cobra"

// newRootCommand builds the command tree.
func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "twin", Long: rootHelp, Version: getVersion(), SilenceErrors: true, SilenceUsage: true}
	root.PersistentFlags().Bool("json", false, "print one JSON document on stdout")
	addSection := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	snapshots := newCommandGroup("snapshot", "Store and inspect fleet snapshots", append(newSnapshotStoreCommands(), newSnapshotCheckCommand())...)
	addSection("Get started", newDemoCommand(), newUpCommand(), newLoginCommand(), newLogoutCommand(), newConsoleCommand())
	addSection("Describe a fleet", newFleetCommand(), snapshots, newControllerCommand(), newSchemaCommand())
	addSection("Rehearse and push", newReviewCommand(), newChangeCommand(), newRehearseCommand(), newRehearsalCommand(), newExplainCommand(), newReplayCommand(),
		newSuggestCommand(), newScanCommand(), newApproveCommand(), newApprovalCommand(), newRolloutCommand(),
		newHaltCommand(), newConfigCommand(), newHistoryCommand(), newOutcomesCommand())
	addSection("Operate a cluster", newInitCommand(), newStatusCommand(), newPolicyCommand(), newTokenCommand(),
		newCertificateCommand(), newBackupCommand())
	addSection("Run one process", newServerCommand(), newWorkerCommand(), newRelayCommand(), newAgentCommand())
	root.AddCommand(newVersionCommand(), newCommandGroup("bench", "Run benchmarks",
		newBenchPHOLDCommand(), newBenchStormCommand(), newBenchScenarioCommand(), newBenchNodeCommand(),
		newBenchHaltCommand(), newBenchFirstStageCommand(), newBenchLoadCommand(), newBenchAccuracyCommand()))
	registerCompletions(root)
	acceptLongDurations(root)
	return root
}
