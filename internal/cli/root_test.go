package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

func runCommandLine(ctx context.Context, arguments ...string) (exitCode int, output string) {
	var buffer bytes.Buffer
	exitCode = Run(ctx, arguments, &buffer, &buffer)
	return exitCode, buffer.String()
}

func TestMistypedSubcommandGetsASuggestion(t *testing.T) {
	if exitCode, output := runCommandLine(t.Context(), "rollout", "revrt"); exitCode != 2 || !strings.Contains(output, `did you mean "revert"?`) {
		t.Errorf("exit code = %d, output = %q", exitCode, output)
	}
}

func TestVersionReportsTheOnlyAcceptedModelVersion(t *testing.T) {
	var document struct {
		Version      string
		ModelVersion int `json:"model_version"`
	}
	_, output := runCommandLine(t.Context(), "version", "--json")
	if err := json.Unmarshal([]byte(output), &document); err != nil || document.Version == "" {
		t.Fatalf("output = %q, error = %v", output, err)
	}
	if err := snapshot.CheckModelVersion("id", document.ModelVersion, "this executable"); err != nil {
		t.Error(err)
	}
	if err := snapshot.CheckModelVersion("id", document.ModelVersion-1, "this executable"); !api.HasCode(err, api.CodeInvalidInput) {
		t.Errorf("error for an older model version = %v; expected invalid input", err)
	}
}
