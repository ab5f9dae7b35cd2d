package manifest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestAutoscalerJoinsItsWorkloadIfOnlyOneStatesANamespace(t *testing.T) {
	removeNamespace := strings.NewReplacer(", namespace: shop", "").Replace
	for _, text := range []string{removeNamespace(testDeployment) + testAutoscaler, testDeployment + removeNamespace(testAutoscaler)} {
		path := filepath.Join(t.TempDir(), "cart.yaml")
		testsupport.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		workloads := testsupport.RequireValue(LoadWorkloads(path))
		testsupport.AssertEqual(t, "workload count", len(workloads), 1)
		for _, workload := range workloads {
			testsupport.AssertEqual(t, "autoscaler.max_hosts", workload.Settings["autoscaler.max_hosts"], "10")
			testsupport.AssertEqual(t, "repair.enabled", workload.Settings["repair.enabled"], "true")
		}
	}
}
