// Package spec defines the documents that users write: fleet configuration,
// changes, scenarios and policies. Each type has one parser, which reads both
// its YAML file and its JSON encoding, so the CLI and the HTTP API accept and
// reject the same input.
package spec

import (
	"fmt"
	"slices"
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

// FindIntendedName returns the candidate of which name is probably a typing error: they differ in letter
// case or separators, in one missing or extra letter, or in two swapped letters. A replaced letter or another
// number does not count, because that is how the names of sibling services differ.
func FindIntendedName(name string, candidates []string) (intended string, found bool) {
	folded := foldSpelling(name)
	for _, candidate := range candidates {
		a, b := trimCommonEnds(folded, foldSpelling(candidate))
		isSwap := len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
		if (len(a)+len(b) <= 1 || isSwap) && !strings.ContainsAny(a+b, "0123456789") && !addsSuffix(name, candidate) && !addsSuffix(candidate, name) {
			return candidate, true
		}
	}
	return "", false
}

// ListSimilarNames returns each name that FindIntendedName takes for a typing error of an earlier one, after that one.
// Such names are equal without at most one character each, so its cost is linear in their number.
func ListSimilarNames(names []string) (pairs [][2]string) {
	namesByVariant := map[string][]string{}
	for _, name := range names {
		var candidates []string
		folded := foldSpelling(name)
		for index := range len(folded) + 1 {
			if index < len(folded) && '0' <= folded[index] && folded[index] <= '9' {
				continue
			}
			variant := folded[:index] + folded[min(index+1, len(folded)):]
			candidates, namesByVariant[variant] = append(candidates, namesByVariant[variant]...), append(namesByVariant[variant], name)
		}
		if intended, found := FindIntendedName(name, slices.DeleteFunc(candidates, func(other string) bool { return other == name })); found {
			pairs = append(pairs, [2]string{intended, name})
		}
	}
	return pairs
}

// addsSuffix reports whether name is base with a further word, as worker-b is for worker.
func addsSuffix(name, base string) bool {
	suffix, found := strings.CutPrefix(name, base)
	return found && len(suffix) > 1 && strings.ContainsAny(suffix[:1], "-_.")
}

// trimCommonEnds removes the common prefix and suffix of two strings.
func trimCommonEnds(a, b string) (string, string) {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return a, b
}
