package server

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
)

const alertsPath = "../../../examples/monitoring/alerts.yaml"

func TestDocumentedMetricsAreExported(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	c.startWorker(reportPass)
	c.waitForStatus(c.submitRehearsal(newRequest(30)), api.StatusPass)
	var exported string
	c.waitUntil("the rehearsal is counted", func() bool {
		exported = c.sendRequest(rawRequest{path: "/metrics", token: c.clientConfig.Token}).body
		return strings.Contains(exported, `twin_rehearsal_duration_seconds_count{status="pass"} 1`)
	})
	documented := slices.Concat(testsupport.RequireValue(os.ReadFile(alertsPath)), testsupport.RequireValue(os.ReadFile("../../../docs/reference/monitoring.md")))
	for _, name := range regexp.MustCompile(`\btwin_\w*[a-z]\b`).FindAllString(string(documented), -1) {
		if !regexp.MustCompile(`\n` + name + `(_count)?[ {]`).MatchString(exported) {
			t.Errorf("metric %s is documented but not exported", name)
		}
	}
}

func TestExampleAlertsAreValid(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool is not installed")
	}
	if output, err := exec.CommandContext(t.Context(), promtool, "check", "rules", alertsPath).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}
