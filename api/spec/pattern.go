package spec

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
)

// foreignSyntaxPattern matches the negations, alternatives and anchors of shells, .gitignore and regular expressions, which path.Match reads as literals.
var foreignSyntaxPattern = regexp.MustCompile(`^[!^]|\[!|\[\[:|\{.*\}|\||[!?*+@]\(|\$$`)

// CheckPattern refuses a pattern that path.Match cannot read, or would read otherwise than its author means it.
func CheckPattern(pattern string) error {
	if _, err := path.Match(pattern, ""); err != nil || foreignSyntaxPattern.MatchString(pattern) {
		return fmt.Errorf("%.200q is not a pattern of *, ? and [a-z]; negation and alternatives are not supported, so list each name or pattern that is meant", pattern)
	}
	return nil
}

// CheckPatterns applies CheckPattern to a new policy. The parser does not, because a stored policy must still open.
func (p *Policy) CheckPatterns() (err error) {
	var patterns []string
	if p.Signals != nil {
		patterns = slices.Clone(p.Signals.ExemptServices)
	}
	for _, name := range slices.Sorted(maps.Keys(p.Teams)) {
		patterns = append(patterns, p.Teams[name].Services...)
	}
	for _, pattern := range patterns {
		err = cmp.Or(err, CheckPattern(pattern))
	}
	return err
}
