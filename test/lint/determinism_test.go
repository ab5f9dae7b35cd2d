package lint

import (
	"strings"
	"testing"
)

var deterministicPackages = []string{
	"../../internal/sim",
	"../../internal/model",
	"../../internal/model/traffic",
	"../../internal/rehearsal/scenario",
	"../../internal/rehearsal/verdict",
	"../../internal/model/controllers/autoscaler",
	"../../internal/model/controllers/repair",
	"../../internal/model/controllers/pusher",
	"../../internal/push/revision",
	"../../internal/push/plan",
	"../../internal/push/gate",
	"../../internal/push/records",
	"../../internal/push/permit",
}

func TestDeterministicPackagesFollowTheRules(t *testing.T) {
	findings, err := FindNondeterminism(deterministicPackages...)
	if err != nil {
		t.Fatal(err)
	}
	for _, finding := range findings {
		t.Error(finding)
	}
}

func TestEachRuleIsDetected(t *testing.T) {
	findings, err := FindNondeterminism("./testdata/violations")
	expected := []string{"go statement", "math/rand/v2", "map iteration", "time.Now", "unsorted maps.Keys", "floating-point", "select statement"}
	if err != nil || len(findings) != len(expected) {
		t.Fatalf("findings = %q, error = %v; expected %d findings", findings, err, len(expected))
	}
	for index, finding := range findings {
		if !strings.Contains(finding, expected[index]) {
			t.Errorf("finding %q does not mention %q", finding, expected[index])
		}
	}
}
