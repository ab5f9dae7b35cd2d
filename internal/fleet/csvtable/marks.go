package csvtable

import (
	"regexp"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

var (
	// ambiguousPoint matches numbers whose point may be a decimal or a thousands separator.
	ambiguousPoint = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}$`)
	decimalPoint   = regexp.MustCompile(`^[^.]*\.[^.,]*$`)
	decimalComma   = regexp.MustCompile(`^[^,]*,[^.,]*$`)
)

// DecimalMarks records how one file writes its numbers. ParseNumber reads the point of 4.961 as a decimal one,
// which is wrong for a spreadsheet with decimal commas.
type DecimalMarks struct {
	hasPoint, hasComma bool
	// These describe the first number that matches ambiguousPoint.
	column, text string
	line         int
}

// AddNumber takes a field that ParseNumber has accepted.
func (m *DecimalMarks) AddNumber(line int, column string, field []byte) {
	text := strings.TrimSpace(string(field))
	if !ambiguousPoint.MatchString(text) {
		m.hasPoint = m.hasPoint || decimalPoint.MatchString(text)
		m.hasComma = m.hasComma || strings.Contains(text, ",") && decimalComma.MatchString(text)
	} else if m.text == "" {
		m.line, m.column, m.text = line, column, text
	}
}

// Check refuses a number such as 4.961 in a file with decimal commas. A semicolon delimiter implies those,
// unless another number has a decimal point.
func (m *DecimalMarks) Check(path string, header *Header) error {
	usesCommas := m.hasComma || header.delimiter == ';' && !m.hasPoint
	if m.text == "" || !usesCommas {
		return nil
	}
	return spec.Errorf(path, m.line, "%s %q is ambiguous in a file with decimal commas or semicolons; write %s or %s0",
		m.column, m.text, strings.Replace(m.text, ".", "", 1), m.text)
}
