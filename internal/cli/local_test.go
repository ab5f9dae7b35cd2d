package cli_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/cli"
	"github.com/kobaltline/twin/test/testsupport"
)

// createFleetDirectory returns a generated fleet of one service with the given further files.
func createFleetDirectory(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	runFleetCommand(t.Context(), t, 0, "generate", "--hosts", "10", "--services", "1", "--end", "2026-01-05T12:00:00Z", "--out", directory)
	for name, content := range files {
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o700))
	}
	return directory
}

func TestLocalSuggestionsOmitPreviousSecrets(t *testing.T) {
	directory := createFleetDirectory(t, map[string]string{
		"fleet.yaml":     "{defaults: {startup_time: 20s, repair.startup_grace: 1m}, keys: {database_url: {secret: true, inert: true}}}",
		"change.yaml":    "{services: all, set: {startup_time: 240s, database_url: hunter2}, previous: {all: {database_url: hunter1}}}",
		"scenarios.yaml": "scenarios: [{name: restart, faults: [{kind: mass_restart, services: changed, fraction: 0.33, at: 30m}]}]",
	})
	var output bytes.Buffer
	cli.Run(t.Context(), []string{"suggest", directory + "/change.yaml", "--local", directory, "--scenarios", directory + "/scenarios.yaml"}, &output, &output)
	if text := output.String(); !strings.Contains(text, "startup_time:") || strings.Contains(text, "hunter") {
		t.Errorf("expected suggestions without a secret value: %s", text)
	}
}

func TestExecutableMustHaveItsStatedDigest(t *testing.T) {
	directory := createFleetDirectory(t, map[string]string{
		"fleet.yaml": "controllers: {autoscaler: {executable: ./scaler, digest: " + strings.Repeat("a", 64) + "}}", "scaler": "#!/bin/sh\n",
	})
	if _, stderr := runFleetCommand(t.Context(), t, 2, "validate", directory); !strings.Contains(stderr, "controllers.autoscaler.digest") {
		t.Errorf("got message %q", stderr)
	}
}
