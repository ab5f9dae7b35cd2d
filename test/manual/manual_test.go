// Package manual checks the Markdown pages against the product.
package manual

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

const repositoryRoot = "../.."

var (
	// A page's blocks marked "sh tested" run as one script. "sh cluster" also gets a cluster with a snapshot.
	testedBlock = regexp.MustCompile("(?s)```sh (tested|cluster)\n(.*?)```")
	// The blocks marked "sh guide" of all pages run as one script, in the order of the manual's index.
	guideBlock = regexp.MustCompile("(?s)```sh guide\n(.*?)```")
	guideLink  = regexp.MustCompile(`\]\((guides/[\w-]+\.md)\)`)
)

func readPage(path string) string { return string(testsupport.RequireValue(os.ReadFile(path))) }

func listPages() (paths []string) {
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "examples/*/*.md"} {
		paths = append(paths, testsupport.RequireValue(filepath.Glob(filepath.Join(repositoryRoot, pattern)))...)
	}
	return paths
}

func requirePrograms(t *testing.T) {
	for _, program := range []string{"jq", "curl", "python3"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}

func TestGuidesSucceedOnOneCluster(t *testing.T) {
	requirePrograms(t)
	var script strings.Builder
	for _, link := range guideLink.FindAllStringSubmatch(readPage(filepath.Join(repositoryRoot, "docs/README.md")), -1) {
		for _, block := range guideBlock.FindAllStringSubmatch(readPage(filepath.Join(repositoryRoot, "docs", link[1])), -1) {
			script.WriteString(block[1])
		}
	}
	if script.Len() == 0 {
		t.Fatal(`docs/README.md links to no guide with a block marked "sh guide"`)
	}
	// A generated fleet depends on the time of day, so the recording gets a fixed end, which the policy must accept.
	fixedRecording := strings.NewReplacer("fleet generate", "fleet generate --end 2026-01-10T09:30:00Z", "max_snapshot_age: 7d", "max_snapshot_age: 5200w")
	runScript(t, fixedRecording.Replace(script.String()), false)
}

func TestDocumentedCommandsSucceed(t *testing.T) {
	requirePrograms(t)
	for _, path := range listPages() {
		script, needsCluster := "", false
		for _, block := range testedBlock.FindAllStringSubmatch(readPage(path), -1) {
			script, needsCluster = script+block[2], needsCluster || block[1] == "cluster"
		}
		if script != "" {
			t.Run(testsupport.RequireValue(filepath.Rel(repositoryRoot, path)), func(t *testing.T) { runScript(t, script, needsCluster) })
		}
	}
}

func runScript(t *testing.T, script string, needsCluster bool) {
	directory := t.TempDir()
	if err := os.CopyFS(filepath.Join(directory, "examples"), os.DirFS(filepath.Join(repositoryRoot, "examples"))); err != nil {
		t.Fatal(err)
	}
	environment := append(os.Environ(), "PATH="+filepath.Dir(clustertest.BuildExecutable(t))+":"+os.Getenv("PATH"))
	if needsCluster {
		cluster := clustertest.Start(t, localcluster.Options{DataDirectory: filepath.Join(directory, "cluster")})
		environment = append(environment, "TWIN_CONFIG="+cluster.ClientConfigPath)
		script = "twin fleet generate --hosts 400 --out fleet\ntwin snapshot create fleet\n" + script
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-eux", "-o", "pipefail", "-c", "trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n"+script)
	command.Dir, command.Env, command.WaitDelay = directory, environment, time.Minute
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}
