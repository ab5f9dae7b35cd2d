package verdict

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// RedactEncoded is Assessment.RedactEdits for the JSON of a verdict. It copies all fields but the assessment unchanged.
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
	part.RedactEdits(fleet)
	redacted, err := json.Marshal(part)
	return slices.Concat(before, []byte(assessmentField), redacted, field[decoder.InputOffset():]), err
}

// assessmentField starts a verdict's assessment. No earlier field holds an object with this member, and a string
// would have its quotes escaped.
const assessmentField = `,"assessment":`
