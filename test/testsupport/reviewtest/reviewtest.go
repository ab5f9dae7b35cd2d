// Package reviewtest builds the git repository and the recorded fleet for tests of `twin review`.
package reviewtest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// RequirePrograms skips the test unless all are on the PATH. With TWIN_REQUIRE_KUBERNETES set, it fails the test instead.
func RequirePrograms(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil && os.Getenv("TWIN_REQUIRE_KUBERNETES") != "" {
			t.Fatal(err)
		} else if err != nil {
			t.Skip(err)
		}
	}
}

// Repository is a git repository in a temporary directory.
type Repository struct {
	t         testing.TB
	Directory string
	// Environment is that of its commands. It names no Kubernetes cluster and no user's configuration, until a test appends to it.
	Environment []string
}

// NewRepository returns one with an empty first commit.
func NewRepository(t testing.TB) *Repository {
	RequirePrograms(t, "git")
	r := &Repository{t: t, Directory: t.TempDir(), Environment: []string{
		"PATH=" + filepath.Dir(clustertest.BuildExecutable(t)) + ":" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "KUBECONFIG=" + os.DevNull,
		"GOMAXPROCS=" + os.Getenv("GOMAXPROCS"),
		"GIT_AUTHOR_NAME=Test", "GIT_AUTHOR_EMAIL=test@example.com", "GIT_COMMITTER_NAME=Test", "GIT_COMMITTER_EMAIL=test@example.com",
	}}
	r.Run("git init --quiet")
	r.Commit()
	return r
}

// ForTest returns the same repository for a subtest.
func (r *Repository) ForTest(t testing.TB) *Repository {
	return &Repository{t, r.Directory, slices.Clone(r.Environment)}
}

// Try runs a bash script in the repository.
func (r *Repository) Try(script string) clustertest.Output {
	r.t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(r.t.Context(), "bash", "-eu", "-o", "pipefail", "-c", script)
	command.Dir, command.Env, command.Stdout, command.Stderr = r.Directory, r.Environment, &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		r.t.Fatal(err)
	}
	return clustertest.Output{ExitCode: command.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String()}
}

// Expect requires a script's exit code, and each of texts in its output. It returns its stdout.
func (r *Repository) Expect(exitCode int, script string, texts ...string) string {
	r.t.Helper()
	output := r.Try(script)
	if output.ExitCode != exitCode || slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(output.Stdout+output.Stderr, text) }) {
		r.t.Fatalf("%s: exit code %d; expected %d, and the texts %q:\n%.6000s%.3000s", script, output.ExitCode, exitCode, texts, output.Stdout, output.Stderr)
	}
	return output.Stdout
}

// Run requires a script to succeed, and returns its stdout.
func (r *Repository) Run(script string) string {
	r.t.Helper()
	return r.Expect(0, script)
}

// Write creates or replaces a file of the working tree.
func (r *Repository) Write(path, content string) {
	path = filepath.Join(r.Directory, path)
	testsupport.RequireNoError(r.t, os.MkdirAll(filepath.Dir(path), 0o700))
	testsupport.RequireNoError(r.t, os.WriteFile(path, []byte(content), 0o600))
}

// Replace replaces the first occurrence of oldText in a file, which must have one.
func (r *Repository) Replace(path, oldText, newText string) {
	r.t.Helper()
	content := string(testsupport.RequireValue(os.ReadFile(filepath.Join(r.Directory, path))))
	if !strings.Contains(content, oldText) {
		r.t.Fatalf("%s lacks %q", path, oldText)
	}
	r.Write(path, strings.Replace(content, oldText, newText, 1))
}

// Commit commits the working tree.
func (r *Repository) Commit() {
	r.t.Helper()
	r.Run("git add --all && git commit --quiet --allow-empty --message Edit")
}

// PodCount is the size of each service of WriteFleet.
const PodCount = 8

// RecordingEnd is a fixed time, because a recording's timestamps seed the model.
var RecordingEnd = time.Unix(1_700_000_000, 0)

// AnyAge is the field of a policy that accepts a recording of RecordingEnd.
const AnyAge = "max_snapshot_age: 1000000h"

// WriteFleet returns a fleet directory as an import of Deployments with the probes of `helm create` writes it. They are in the
// namespace shop, and have used 30% of their CPU limit in the six hours before end.
func WriteFleet(t testing.TB, end time.Time, services ...string) string {
	const sampleSeconds = 60
	var hosts, samples, imported strings.Builder
	for index := range 3 * PodCount {
		fmt.Fprintf(&hosts, "spare-%d,,zone-%d\n", index, index%3)
	}
	for _, service := range services {
		fmt.Fprintf(&imported, "  %s: {pod.workload_kind: Deployment, pod.namespace: shop, autoscaler.enabled: false, startup_time: 15s, drain_time: 30s,\n"+
			"    restart_overlaps: true, repair.enabled: true, repair.probe_period: 10s, repair.probe_timeout: 1s, repair.failure_threshold: 3, repair.startup_grace: 0s}\n", service)
		for index := range PodCount {
			fmt.Fprintf(&hosts, "%s-%d,%[1]s,zone-%[3]d\n", service, index, index%3)
			for at := end.Unix() - 6*3600 + sampleSeconds; at <= end.Unix(); at += sampleSeconds {
				fmt.Fprintf(&samples, "%d,%s-%d,0.3,0.4\n", at, service, index)
			}
		}
	}
	directory := t.TempDir()
	for name, content := range map[string]string{
		"hosts.csv": "host,service,zone\n" + hosts.String(), "telemetry.csv": "timestamp,host,cpu,memory\n" + samples.String(),
		"imported.yaml": "defaults: {reload: restart, restart_on_exit: true, restart_waits_for_ready: true, membership_push: false, autoscaler.algorithm: hpa,\n" +
			"  autoscaler.period: 15s, autoscaler.tolerance: 0.1, repair.backoff: 10s, repair.max_backoff: 5m, repair.max_unhealthy: 1,\n" +
			"  repair.restarts_before_reimage: 1000000, probes_before_restart: true, platform.max_repairing: 1, platform.provision_time: 8s}\nservices:\n" + imported.String(),
	} {
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

// FormatDeployment returns the manifest of a service of WriteFleet.
func FormatDeployment(name string) string {
	return fmt.Sprintf(`apiVersion: apps/v1
kind: Deployment
metadata: {name: %[1]s, namespace: shop}
spec:
  replicas: %[2]d
  selector: {matchLabels: {app: %[1]s}}
  template:
    metadata: {labels: {app: %[1]s}}
    spec:
      containers:
        - name: %[1]s
          image: %[1]s:1
          resources: {limits: {cpu: 1, memory: 1Gi}}
          livenessProbe: {httpGet: {path: /, port: 80}}
          readinessProbe: {httpGet: {path: /, port: 80}}
          envFrom: [{configMapRef: {name: %[1]s-settings}}]
---
{apiVersion: v1, kind: ConfigMap, metadata: {name: %[1]s-settings, namespace: shop}, data: {LOG_LEVEL: info}}
`, name, PodCount)
}
