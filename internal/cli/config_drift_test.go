package cli

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
)

func TestUnnamedImportedDriftIsNotCountedAsHosts(t *testing.T) {
	var output strings.Builder
	writeHostDifferences(&output, api.HostDifferences{Drift: []api.HostDifference{{Service: "api", IsImported: true}}, DriftCount: 152, ImportedDriftCount: 150}, 1)
	if expected := "DRIFT on 2 hosts and 150 imported services;"; !strings.Contains(output.String(), expected) {
		t.Errorf("the output %q lacks %q", output.String(), expected)
	}
}
