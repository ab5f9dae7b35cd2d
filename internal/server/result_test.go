package server

import (
	"strings"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

func TestDeeplyNestedVerdictIsRejected(t *testing.T) {
	nested := []byte(`{"x":` + strings.Repeat("[", 4_000_000))
	if _, err := convertResult(&twinv1.TaskResult{VerdictJson: nested}); err == nil {
		t.Error("convertResult accepted the verdict; expected an error")
	}
}
