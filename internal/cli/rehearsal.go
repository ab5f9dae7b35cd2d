package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/rehearsal/report"
)

// admissionTimeout bounds how long a slow leader can delay the output of a finished rehearsal.
const admissionTimeout = 10 * time.Second

// reportFiles holds the paths of the optional reports of one rehearsal.
type reportFiles struct {
	junitPath, markdownPath string
	// listsEstimates adds every verdict's estimate to the text report.
	listsEstimates bool
}

func (r *reportFiles) addFlags(command *cobra.Command) {
	command.PreRunE = r.clearReports
	command.Flags().StringVar(&r.junitPath, "junit", "", "also write a JUnit XML report to this `file`")
	command.Flags().StringVar(&r.markdownPath, "markdown", "", "also write a Markdown report to this `file`")
	command.Flags().BoolVar(&r.listsEstimates, "estimates", false, "also list the worst check of every scenario, with its mean and interval")
}

// printRehearsal writes the reports and the result, and returns the exit code of its status.
// cluster is nil for a local rehearsal.
func (r *reportFiles) printRehearsal(command *cobra.Command, cluster *client.Client, result api.Rehearsal) error {
	getCompleted := sync.OnceValue(func() api.Rehearsal { return completeEdits(command.Context(), cluster, result) })
	renderMarkdown := func(api.Rehearsal) []byte { return report.RenderMarkdown(getCompleted()) }
	if err := errors.Join(writeReport(r.junitPath, result, report.RenderJUnit), writeReport(r.markdownPath, result, renderMarkdown)); err != nil {
		return spec.Errorf("", 0, "report of rehearsal %s: %v", result.ID, err)
	}
	writeText := func(output io.Writer) {
		writeRehearsal(output, getCompleted())
		if r.listsEstimates {
			fmt.Fprintf(output, "%s", report.RenderEstimates(result))
		}
		writeNextStep(command.Context(), output, cluster, result)
	}
	if err := printResult(command, result, writeText); err != nil {
		return err
	}
	return getExitCode(result)
}

// clearReports removes the reports of an earlier run, which would otherwise stand for a run that ends without a result.
func (r *reportFiles) clearReports(*cobra.Command, []string) error {
	for _, path := range []string{r.junitPath, r.markdownPath} {
		info, err := os.Stat(path)
		if err != nil || !info.Mode().IsRegular() || isStandardOutput(info) {
			continue
		}
		if link, err := os.Lstat(path); err == nil && link.Mode().IsRegular() && os.Remove(path) == nil {
			continue
		}
		if err := os.Truncate(path, 0); err != nil { // A symbolic link stays, and a mounted file cannot be removed.
			return spec.Errorf("", 0, "remove the previous report: %v", err)
		}
	}
	return nil
}

// isStandardOutput reports whether stdout or stderr is redirected to a file, to which /dev/stdout then leads.
func isStandardOutput(file os.FileInfo) bool {
	return slices.ContainsFunc([]*os.File{os.Stdout, os.Stderr}, func(stream *os.File) bool {
		info, err := stream.Stat()
		return err == nil && os.SameFile(file, info)
	})
}

func writeReport(path string, result api.Rehearsal, render func(api.Rehearsal) []byte) error {
	if path == "" {
		return nil
	}
	return os.WriteFile(path, render(result), 0o644)
}

// completeEdits adds the edits that the verdicts omit. If the cluster does not answer, the report counts them instead.
func completeEdits(ctx context.Context, cluster *client.Client, result api.Rehearsal) api.Rehearsal {
	if cluster == nil || report.HasAllEdits(result.Assessment) {
		return result
	}
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if overview, err := cluster.GetRehearsalOverview(ctx, result.ID); err == nil && len(overview.Edits) > 0 {
		result.Edits, result.EditCount = overview.Edits, len(overview.Edits)
	}
	return result
}

func writeRehearsal(output io.Writer, result api.Rehearsal) {
	fmt.Fprintf(output, "%s", report.RenderText(result))
}

func writeNextStep(ctx context.Context, output io.Writer, cluster *client.Client, result api.Rehearsal) {
	switch {
	case cluster == nil && result.Status == api.StatusFail:
		fmt.Fprintln(output, "\nNext: twin explain CHANGE_FILE --local FLEET_DIR")
	case cluster == nil:
		fmt.Fprintln(output, "\nLocal verdicts are not saved and do not open the gate.")
	case result.Status == api.StatusFail:
		fmt.Fprintf(output, "\nNext: twin explain %[1]s\nFor passing alternatives: twin suggest %[1]s\n", result.ID)
	case result.Status == api.StatusPass && len(result.MissingRequired) == 0:
		fmt.Fprintf(output, "\n%s\n", describeAdmission(ctx, cluster, result.ID, result.HasManifests))
	}
}

// describeAdmission returns what the gate needs to start a passed rehearsal. The verdicts alone do not determine
// that: halts, locked keys, drift, approvals and the recording's age count too.
func describeAdmission(ctx context.Context, cluster *client.Client, id string, hasManifests bool) string {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	admission, err := cluster.GetAdmission(ctx, id)
	if err != nil {
		return fmt.Sprintf("The gate's checks did not complete: %v\nNext: twin rollout start %s --dry-run", err, id)
	}
	switch ended := admission.EndedRollout; {
	case ended == nil:
		return describeNextCommand(admission, id, hasManifests)
	case ended.Status == api.RolloutComplete && !hasManifests:
		return fmt.Sprintf("Rollout %s has pushed this change.", ended.ID)
	default:
		ending := strings.TrimSuffix(fmt.Sprintf("Its rollout %s is %s: %s", ended.ID, ended.Phase, report.EscapeControls(ended.Reason)), ": ")
		return ending + "\n" + describeNextCommand(admission, id, hasManifests)
	}
}

func describeNextCommand(admission api.Admission, id string, hasManifests bool) string {
	switch {
	case admission.Ownership != nil && len(admission.Ownership.AwaitedTeams) > 0:
		lines := append([]string{"Waits for: " + strings.Join(admission.Ownership.AwaitedTeams, ", ")}, admission.ApprovalScope...)
		return fmt.Sprintf("A rollout needs an approval by someone other than its author:\n  %s\nNext, by them: twin approve %s --reason TEXT", report.JoinLines(lines), id)
	case admission.Ownership != nil && admission.Ownership.StartRefusal != "" && admission.Refusal == "":
		return admission.Ownership.StartRefusal
	case admission.Refusal == "":
		return describeStart(id, hasManifests)
	}
	refusal := "A rollout cannot start yet: " + report.EscapeControls(admission.Refusal)
	if admission.NeedsApproval {
		return fmt.Sprintf("%s\nAn approval allows:\n  %s\nNext: twin approve %s --reason TEXT", refusal, report.JoinLines(admission.ApprovalScope), id)
	}
	return refusal
}

func describeStart(id string, hasManifests bool) string {
	if hasManifests {
		return "Next: apply the reviewed manifests."
	}
	return "Next: twin rollout start " + id
}

// getExitCode returns 0 only for a rehearsal that has passed.
func getExitCode(result api.Rehearsal) exitCode {
	switch {
	case result.Status == api.StatusPass:
		return 0
	case result.Status == api.StatusFail:
		return exitFailed
	case result.Error != nil:
		return exitCode(result.Error.Code.ExitCode())
	}
	return exitNoAnswer
}

func waitForRehearsal(command *cobra.Command, cluster *client.Client, id string) (api.Rehearsal, error) {
	progress := newVerdictProgress(command)
	defer progress.close()
	result, err := cluster.WaitForRehearsal(command.Context(), id, func(current api.Rehearsal) {
		progress.addVerdicts(current.ScenarioCount, current.ListFinalVerdicts()...)
	})
	if err != nil && command.Context().Err() != nil {
		err = fmt.Errorf("%w; see `twin rehearsal show %s`", describeCancellation(command.Context()), id)
	}
	return result, err
}

// describeCancellation returns why ctx has ended: a timeout or a signal.
func describeCancellation(ctx context.Context) *api.Error {
	if cause, isTimeout := errors.AsType[*api.Error](context.Cause(ctx)); isTimeout {
		return cause
	}
	return api.Errorf(api.CodeCanceled, "interrupted")
}

func newRehearsalCommand() *cobra.Command {
	return newCommandGroup("rehearsal", "Read back or cancel rehearsals",
		newRehearsalShowCommand(), newRehearsalWaitCommand(), newRehearsalListCommand(), newRehearsalCancelCommand())
}

func newRehearsalShowCommand() *cobra.Command {
	var reports reportFiles
	command := &cobra.Command{
		Use: "show ID", Short: "Show a rehearsal; exits with 0 only if it has passed", Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
			result, err := cluster.GetRehearsal(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			if !result.Status.IsFinal() {
				result.Error = &api.Error{Code: api.CodeIncomplete, Message: "the rehearsal is still " + string(result.Status), RetryAfterSeconds: 1}
			}
			return reports.printRehearsal(command, cluster, result)
		}),
	}
	reports.addFlags(command)
	return command
}

// awaitedRehearsals is the document of `twin rehearsal wait` with several IDs.
type awaitedRehearsals struct {
	Rehearsals []api.Rehearsal `json:"rehearsals"`
	Error      *api.Error      `json:"error,omitempty"`
}

func newRehearsalWaitCommand() *cobra.Command {
	return &cobra.Command{
		Use: "wait ID...", Short: "Wait for rehearsals; exits with the highest of their exit codes", Args: cobra.MinimumNArgs(1),
		RunE: withClient(func(command *cobra.Command, cluster *client.Client, ids []string) error {
			awaited := awaitedRehearsals{Rehearsals: []api.Rehearsal{}}
			var highestCode exitCode
			for _, id := range ids {
				result, err := waitForRehearsal(command, cluster, id)
				if api.HasCode(err, api.CodeNotFound) && len(ids) > 1 {
					printProgress(command, "twin: %v", err)
					result.Error = api.ConvertError(err)
				} else if err != nil {
					return err
				} else {
					awaited.Rehearsals = append(awaited.Rehearsals, result)
				}
				if code := getExitCode(result); code > highestCode {
					highestCode, awaited.Error = code, result.Error
				}
			}
			if len(ids) == 1 {
				return new(reportFiles).printRehearsal(command, cluster, awaited.Rehearsals[0])
			}
			if err := printResult(command, awaited, func(output io.Writer) {
				for _, result := range awaited.Rehearsals {
					fmt.Fprintf(output, "%s\n", report.RenderText(completeEdits(command.Context(), cluster, result)))
				}
			}); err != nil {
				return err
			}
			return highestCode
		}),
	}
}

func newRehearsalListCommand() *cobra.Command {
	var submitter string
	var limit int
	command := &cobra.Command{
		Use: "list", Short: "List rehearsals, newest first", Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.RehearsalList, error) {
			return cluster.ListRehearsals(ctx, submitter, limit)
		}, writeRehearsalList),
	}
	command.Flags().StringVar(&submitter, "submitter", "", "only this submitter's rehearsals")
	command.Flags().IntVar(&limit, "limit", 0, "maximum count (default: the server's)")
	return command
}

func newRehearsalCancelCommand() *cobra.Command {
	var submitter string
	cancelOne := callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.Rehearsal, error) {
		return cluster.CancelRehearsal(ctx, arguments[0])
	}, writeRehearsal)
	cancelAll := callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.RehearsalList, error) {
		return cluster.CancelRehearsals(ctx, submitter)
	}, writeRehearsalList)
	command := &cobra.Command{
		Use: "cancel {ID | --submitter NAME}", Short: "Cancel one rehearsal, or all of a submitter's", Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			switch {
			case (submitter == "") == (len(arguments) == 0):
				return spec.Errorf("", 0, "give either a rehearsal ID or --submitter")
			case submitter == "":
				return cancelOne(command, arguments)
			}
			return cancelAll(command, arguments)
		},
	}
	command.Flags().StringVar(&submitter, "submitter", "", "cancel every unfinished rehearsal of this submitter")
	return command
}

func writeRehearsalList(output io.Writer, list api.RehearsalList) {
	fmt.Fprintln(output, "ID\tSTATUS\tCHANGE\tSUBMITTER\tPRIORITY\tSCENARIOS\tSUBMITTED\tELAPSED")
	for _, row := range list.Rehearsals {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%d\t%s\t%.1f s\n", row.ID, row.DescribeStatus(), row.ChangeName, row.Submitter,
			row.Priority, row.ScenarioCount, row.SubmittedAt.Format(time.RFC3339), row.ElapsedSeconds)
	}
}
