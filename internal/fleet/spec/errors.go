// Package spec defines the documents that users write: fleet configuration,
// changes, scenarios and policies. Each type has one parser, which reads both
// its YAML file and its JSON encoding, so the CLI and the HTTP API accept and
// reject the same input.
package spec

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/agnivade/levenshtein"
)

// InputError reports invalid user input. File and Line are zero when unknown.
type InputError struct {
	File  string
	Line  int
	Cause string
}

func (e *InputError) Error() string {
	switch {
	case e.File == "":
		return e.Cause
	case e.Line == 0:
		return fmt.Sprintf("%s: %s", e.File, e.Cause)
	default:
		return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Cause)
	}
}

// Errorf returns an *InputError with a formatted cause.
func Errorf(file string, line int, format string, arguments ...any) error {
	return &InputError{File: file, Line: line, Cause: fmt.Sprintf(format, arguments...)}
}

// SuggestName returns `; did you mean "x"?` for the candidate closest to name,
// or an empty string if none is close.
func SuggestName(name string, candidates []string) string {
	if len(name) > maxNameBytes {
		return ""
	}
	best, bestDistance := "", max(2, utf8.RuneCountInString(name)/3)+1
	name = strings.ToLower(name)
	for _, candidate := range candidates {
		distance := levenshtein.ComputeDistance(name, strings.ToLower(candidate))
		if strings.HasSuffix(candidate, "."+name) {
			distance = 1
		}
		if distance < bestDistance {
			best, bestDistance = candidate, distance
		}
	}
	if best == "" {
		return ""
	}
	return fmt.Sprintf("; did you mean %q?", best)
}
