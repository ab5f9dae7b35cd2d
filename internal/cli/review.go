package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/render"
	"github.com/kobaltline/twin/internal/rehearsal/report"
)

const reviewHelp = `Render two git revisions of the current directory with helm and kustomize, rehearse all
that differs as one change, and print a comment for the pull request, in Markdown.

Exits with 0 if nothing differs or the gate would open, with 1 after a failure or
without a needed approval, and with 2 if a chart does not render.`

// reviewer rehearses the change of a review, on a cluster or in this process.
type reviewer interface {
	hasService(ctx context.Context, name string) (bool, error)
	// judgeRequest sets the fields of review that depend on the rehearsal.
	judgeRequest(command *cobra.Command, request api.RehearsalRequest, review *api.Review) error
	close()
}

func newReviewCommand() *cobra.Command {
	var fleetDirectory string
	var reports reportFiles
	var timeout time.Duration
	var author, pullRequest string
	command := &cobra.Command{
		Use: "review BASE HEAD", Short: "Rehearse what a pull request changes, and print a comment", Long: reviewHelp,
		Example: "  twin review origin/main HEAD --markdown comment.md\n  twin review HEAD^ HEAD --local fleet",
		Args:    cobra.ExactArgs(2), PreRunE: reports.clearReports,
	}
	command.Flags().StringVar(&fleetDirectory, "local", "", "run in this process on a fleet `directory`; nothing is saved")
	command.Flags().StringVar(&reports.markdownPath, "markdown", "", "also write the comment to this `file`")
	command.Flags().StringVar(&author, "author", "", "the change's author")
	command.Flags().StringVar(&pullRequest, "pull-request", "", "`URL` of the pull request")
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "give up after this time")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if timeout <= 0 {
			return spec.Errorf("", 0, "--timeout (%v) must be positive", timeout)
		}
		ctx, cancel := context.WithTimeoutCause(command.Context(), timeout, api.Errorf(api.CodeTimeout, "no answer within --timeout %s", timeout))
		defer cancel()
		command.SetContext(ctx)
		var judge reviewer = &clusterReviewer{}
		if fleetDirectory != "" {
			judge = &localReviewer{fleetDirectory: fleetDirectory}
		}
		defer judge.close()
		review, err := reviewRevisions(command, judge, arguments[0], arguments[1], map[string]string{"author": author, "pull_request": pullRequest})
		if err != nil {
			return err
		}
		return printReview(command, review, reports.markdownPath)
	}
	return command
}

// reviewRevisions adds the non-empty flagFields to the change.
func reviewRevisions(command *cobra.Command, judge reviewer, base, head string, flagFields map[string]string) (api.Review, error) {
	review := api.Review{Open: true, Gate: "No setting differs.", Changed: []string{}, NotReviewed: []string{}}
	temporaryDirectory, err := os.MkdirTemp("", "twin-review-")
	if err != nil {
		return review, err
	}
	defer os.RemoveAll(temporaryDirectory)
	comparison, err := render.CompareRevisions(command.Context(), ".", base, head, temporaryDirectory)
	if err != nil {
		return review, err
	}
	selection, err := manifest.SelectObjects(comparison.Base, comparison.Head)
	if err != nil {
		return review, err
	}
	review.Changed = append(review.Changed, selection.ChangedObjects...)
	for name, text := range flagFields {
		if text != "" {
			comparison.ChangeFields[name], _ = json.Marshal(text) // A string always encodes.
		}
	}
	fileChanges, unknownFiles, err := diffReviewedFiles(command.Context(), judge, comparison.Files, &review)
	if err != nil {
		return review, err
	}
	omissions := slices.Concat(comparison.Omissions, unknownFiles, selection.Omissions)
	for _, omission := range omissions {
		review.NotReviewed = append(review.NotReviewed, omission.Name+", "+omission.Reason)
	}
	for _, path := range comparison.SkippedSources {
		review.NotReviewed = append(review.NotReviewed, path+", which is unchanged and does not render")
	}
	var request api.RehearsalRequest
	omissionChange, err := manifest.BuildOmissionChange(omissions, comparison.Digest)
	if err == nil {
		request.Change, err = manifest.MergeChanges(comparison.ChangeFields, append(fileChanges, omissionChange)...)
	}
	if review.HasManifests = len(selection.ChangedObjects) > 0; review.HasManifests {
		request.Manifests = &api.Manifests{Base: selection.Base, Head: selection.Head, ChangeFields: comparison.ChangeFields}
	}
	if err != nil || request.Change == nil && request.Manifests == nil {
		return review, err
	}
	return review, judge.judgeRequest(command, request, &review)
}

// diffReviewedFiles returns the change of each application's file, which has a stated service or the name of one, and adds it to review.
// Every other file is an omission.
func diffReviewedFiles(ctx context.Context, judge reviewer, files []render.File, review *api.Review) (changes []*spec.Change, omissions []manifest.Omission, err error) {
	for _, file := range files {
		service := file.GetServiceName()
		isKnown := file.Service != ""
		if !isKnown {
			if isKnown, err = judge.hasService(ctx, service); err != nil {
				return nil, nil, fmt.Errorf("find out whether %s configures a service: %w", file.Path, err)
			}
		}
		if !isKnown {
			omissions = append(omissions, manifest.Omission{Name: file.Path, Reason: "which no source renders, and which has no service; " + render.RemedyStateSource})
			continue
		}
		if _, err := spec.LoadValues(file.OldPath); err != nil {
			omissions = append(omissions, manifest.Omission{Name: file.Path, Reason: "whose old values are unknown, because it does not parse at the base"})
			continue
		}
		change, err := diffFiles(file.OldPath, file.NewPath, service)
		if err != nil {
			return nil, nil, spec.Errorf("", 0, "%s", strings.NewReplacer(file.OldPath, file.Path+" (base)", file.NewPath, file.Path).Replace(err.Error()))
		}
		if change != nil && !change.IsFromFile && file.Service == "" {
			omissions = append(omissions, manifest.Omission{Name: file.Path, Reason: "which holds values of a chart that no source renders with it; " + render.RemedyStateSource})
		}
		if change != nil {
			changes, review.Changed = append(changes, change), append(review.Changed, file.Path)
		}
	}
	return changes, omissions, nil
}

func printReview(command *cobra.Command, review api.Review, markdownPath string) (err error) {
	comment := report.RenderReview(review)
	if markdownPath != "" {
		if err := os.WriteFile(markdownPath, comment, 0o644); err != nil {
			return spec.Errorf("", 0, "write the comment: %v", err)
		}
	}
	if isJSON(command) {
		err = writeJSON(command.OutOrStdout(), review)
	} else {
		_, err = command.OutOrStdout().Write(comment)
	}
	if err != nil || review.Open {
		return err
	}
	return max(getExitCode(*review.Rehearsal), exitFailed)
}
