package accuracy

import (
	"reflect"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/generator"
)

func TestCasesAreValidReproducibleAndCoverEveryTemplate(t *testing.T) {
	fleet, err := generateFleet(t.Context(), generator.Options{HostCount: 1500, ServiceCount: 150, CallCount: 900, Seed: 1}, true)
	if err != nil {
		t.Fatal(err)
	}
	cases, err := GenerateCases(fleet, 1, 3*len(harmlessTemplates), 3*len(harmfulTemplates))
	if repeated, _ := GenerateCases(fleet, 1, 3*len(harmlessTemplates), 3*len(harmfulTemplates)); err != nil || !reflect.DeepEqual(cases, repeated) {
		t.Fatalf("one seed gave different cases, or the error %v", err)
	}
	templates, classes := map[string]bool{}, map[string]bool{}
	for _, current := range cases {
		templates[current.Template], classes[current.Class] = true, true
		if err := fleet.ValidateInput(&current.Change, nil); err != nil {
			t.Errorf("%s: %v", current.Template, err)
		}
	}
	if len(templates) != len(harmlessTemplates)+len(harmfulTemplates) || len(classes) != 7 {
		t.Errorf("cases cover only the templates %v and the classes %v", templates, classes)
	}
}

func TestVerdictsMatchLabelsAndTheRecordedEvidence(t *testing.T) {
	outcomes, err := RunFleet(t.Context(), Options{
		Fleet:        generator.Options{HostCount: 200, ServiceCount: 20, CallCount: 60, Seed: 1},
		HarmfulCount: len(harmfulTemplates),
	})
	if err != nil {
		t.Fatal(err)
	}
	report := BuildReport(outcomes)
	expected := Tally{Harmful: len(harmfulTemplates), HarmfulBlocked: len(harmfulTemplates)}
	for _, tally := range []Tally{report.Groups[0]} {
		if expected.Name = tally.Name; tally != expected {
			t.Errorf("tally is %+v, expected %+v; mistakes: %+v", tally, expected, report.Mistakes)
		}
	}
}
