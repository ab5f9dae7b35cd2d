package verdict

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// RedactEdits removes the values that fleet treats as secret, and reports whether there were any.
// A verdict lacks only those that were secret in its own snapshot and release.
func (a *Assessment) RedactEdits(fleet *spec.FleetConfig) bool {
	edits := a.Edits
	a.Edits = redactEdits(fleet, edits)
	return !slices.Equal(edits, a.Edits)
}

func redactEdits(fleet *spec.FleetConfig, edits []KeyEdit) []KeyEdit {
	edits = slices.Clone(edits)
	for index := range edits {
		edit := &edits[index]
		for _, value := range []*spec.Value{&edit.Old, &edit.New} {
			// An edit without a service describes a controller, and no value.
			if *value != "" && edit.Service != "" {
				*value = fleet.RedactValue(edit.Key, *value)
			}
		}
	}
	return edits
}

// RedactEncoded is RedactEdits for the JSON of a verdict. It copies all fields but the assessment unchanged.
func RedactEncoded(fleet *spec.FleetConfig, encoded []byte) ([]byte, error) {
	before, field, found := bytes.Cut(encoded, []byte(assessmentField))
	if !found {
		return encoded, nil
	}
	var part AssessmentPart
	decoder := json.NewDecoder(bytes.NewReader(field))
	if err := decoder.Decode(&part); err != nil {
		return nil, fmt.Errorf("decode the assessment of a verdict: %w", err)
	}
	part.Edits = redactEdits(fleet, part.Edits)
	redacted, err := json.Marshal(part)
	return slices.Concat(before, []byte(assessmentField), redacted, field[decoder.InputOffset():]), err
}

// assessmentField starts a verdict's assessment. No earlier field holds an object with this member, and a string
// would have its quotes escaped.
const assessmentField = `,"assessment":`
