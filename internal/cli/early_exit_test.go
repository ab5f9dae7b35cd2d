package cli_test

import (
	"context"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/cli"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestRehearsalWithoutAResultRemovesThePreviousReport(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.xml")
	testsupport.RequireNoError(t, os.WriteFile(path, []byte("<testsuites/>"), 0o600))
	cli.Run(t.Context(), []string{"rehearse", "missing.yaml", "--junit", path}, io.Discard, io.Discard)
	_, err := os.Stat(path)
	testsupport.RequireError(t, err, fs.ErrNotExist)
}

func TestWaitContinuesAfterAnUnknownID(t *testing.T) {
	t.Setenv("TWIN_CONFIG", clustertest.Start(t, localcluster.Options{ServerCount: 1}).ClientConfigPath)
	var output strings.Builder
	testsupport.AssertEqual(t, "exit code", cli.Run(t.Context(), []string{"rehearsal", "wait", "aaaa", "bbbb"}, &output, &output), 2)
	testsupport.AssertEqual(t, "the second ID is in "+output.String(), strings.Contains(output.String(), "bbbb"), true)
}

func TestSignalInTheFirstImportCycleIsNoFailure(t *testing.T) {
	t.Setenv("TWIN_CONFIG", clustertest.Start(t, localcluster.Options{ServerCount: 1}).ClientConfigPath)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	prometheus := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { cancel() }))
	defer prometheus.Close()
	runFleetCommand(ctx, t, 0, "import", "--prometheus", prometheus.URL, "--every", "1s", "--out", t.TempDir())
}

func TestRehearsalWithoutAResultEmptiesALinkedReport(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.xml")
	testsupport.RequireNoError(t, os.WriteFile(path, []byte("<testsuites/>"), 0o600))
	testsupport.RequireNoError(t, os.Symlink(path, path+".link"))
	cli.Run(t.Context(), []string{"rehearse", "missing.yaml", "--junit", path + ".link"}, io.Discard, io.Discard)
	testsupport.AssertEqual(t, "content", string(testsupport.RequireValue(os.ReadFile(path+".link"))), "")
}

func TestIDsThatSpellAnotherPathAreUnknown(t *testing.T) {
	t.Setenv("TWIN_CONFIG", clustertest.Start(t, localcluster.Options{ServerCount: 1}).ClientConfigPath)
	for _, command := range []string{"rehearsal show search", "rehearsal show .", "rehearsal show ..", "rollout show .", "rollout abort ."} {
		var output strings.Builder
		exitCode := cli.Run(t.Context(), append(strings.Fields(command), "--json"), &output, &output)
		if exitCode != 2 || !strings.Contains(output.String(), "not_found") {
			t.Errorf("twin %s exits with %d and prints %s; expected 2 and not_found", command, exitCode, &output)
		}
	}
}
