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
