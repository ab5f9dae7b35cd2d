package signals

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

const (
	// maxExpansionBytes bounds the text that replaces one selector, and maxRuleDepth the nesting of rules.
	maxExpansionBytes = 32 << 10
	maxRuleDepth      = 4
	// ruleStep is the step of the subquery that replaces a range of recorded samples.
	ruleStep = model.Duration(15 * time.Second)
)

// recordingRule is an entry of /api/v1/rules.
type recordingRule struct {
	Type, Name, Query string
	Labels            map[string]string
}

// ruleSet holds the recording rules by the name of their metric. A rule gives current samples for as long as its ranges
// hold any input, and mixes the inputs from before the apply into them. Only its expression can be restricted.
type ruleSet map[string][]recordingRule

// fetchRules returns nil if the store does not list its rules.
func (s *store) fetchRules(ctx context.Context) ruleSet {
	address := s.URL("/api/v1/rules", nil)
	address.RawQuery = "type=record"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return nil
	}
	var document struct {
		Data struct {
			Groups []struct{ Rules []recordingRule }
		}
	}
	_, body, err := s.Client.Do(ctx, request) //nolint:bodyclose // Do has closed it.
	if err != nil || json.Unmarshal(body, &document) != nil {
		return nil
	}
	rules := ruleSet{}
	for _, group := range document.Data.Groups {
		for _, rule := range group.Rules {
			if rule.Type == "recording" {
				rules[rule.Name] = append(rules[rule.Name], rule)
			}
		}
	}
	return rules
}

// expandQuery replaces the recorded metrics in a PromQL query by their expressions, down to depth levels of rules.
func (rules ruleSet) expandQuery(query string, depth int) string {
	expression, err := parsePromQL(query)
	if err != nil || depth == 0 {
		return query
	}
	type replacement struct {
		start, end int
		text       string
	}
	var replacements []replacement
	parser.Inspect(expression, func(node parser.Node, path []parser.Node) error {
		selector, isSelector := node.(*parser.VectorSelector)
		if !isSelector || isHistoricSelector(selector) {
			return nil
		}
		text := rules.expandSelector(selector, depth)
		if text == "" || len(text) > maxExpansionBytes {
			return nil
		}
		var matrix *parser.MatrixSelector
		if len(path) > 0 {
			matrix, _ = path[len(path)-1].(*parser.MatrixSelector)
		}
		offset := ""
		if selector.OriginalOffset > 0 {
			offset = fmt.Sprint(" offset ", model.Duration(selector.OriginalOffset))
		}
		if matrix != nil {
			node, text = matrix, fmt.Sprintf("%s[%v:%v]%s", text, model.Duration(matrix.Range), ruleStep, offset)
		} else if offset != "" {
			text = fmt.Sprintf("last_over_time(%s[%v:%v]%s)", text, ruleStep, ruleStep, offset)
		}
		replacements = append(replacements, replacement{int(node.PositionRange().Start), int(node.PositionRange().End), text})
		return nil
	})
	// Inspect visits an aggregation's operand before its parameter.
	slices.SortFunc(replacements, func(a, b replacement) int { return a.start - b.start })
	var expanded strings.Builder
	copiedLength := 0
	for _, replaced := range replacements {
		expanded.WriteString(query[copiedLength:replaced.start] + replaced.text)
		copiedLength = replaced.end
	}
	return expanded.String() + query[copiedLength:]
}

// expandSelector returns an operand for the series of selector without its offset, or "" if no rule records them.
func (rules ruleSet) expandSelector(selector *parser.VectorSelector, depth int) string {
	var alternatives []string
	for _, rule := range rules[selector.Name] {
		isExcluded := slices.ContainsFunc(selector.LabelMatchers, func(matcher *labels.Matcher) bool {
			value, isConstant := rule.Labels[matcher.Name]
			return isConstant && !matcher.Matches(value)
		})
		if isExcluded {
			continue
		}
		expression, err := parsePromQL(rule.Query)
		if err != nil || expression.Type() != parser.ValueTypeVector {
			return ""
		}
		text := "(" + rules.expandQuery(expression.String(), depth-1) + ")"
		for _, name := range slices.Sorted(maps.Keys(rule.Labels)) {
			text = fmt.Sprintf(`label_replace(%s, %q, %q, %[2]q, ".*")`, text, name, strings.ReplaceAll(rule.Labels[name], "$", "$$"))
		}
		alternatives = append(alternatives, text)
	}
	if len(alternatives) == 0 {
		return ""
	}
	slices.Sort(alternatives)
	text := "(" + strings.Join(slices.Compact(alternatives), " or ") + ")"
	for _, matcher := range selector.LabelMatchers {
		if matcher.Name != model.MetricNameLabel {
			text = applyMatcher(text, matcher)
		}
	}
	return text
}

// applyMatcher returns the series of expression that matcher accepts. Only a selector takes matchers, so a temporary label marks the matches.
func applyMatcher(expression string, matcher *labels.Matcher) string {
	pattern, operator := matcher.Value, "and"
	if matcher.Type == labels.MatchEqual || matcher.Type == labels.MatchNotEqual {
		pattern = regexp.QuoteMeta(pattern)
	}
	if matcher.Type == labels.MatchNotEqual || matcher.Type == labels.MatchNotRegexp {
		operator = "unless"
	}
	const format = `label_replace(label_replace(%s, "twin_match", "1", %q, %q) %s on (twin_match) label_replace(vector(1), "twin_match", "1", "twin_match", ""), "twin_match", "", "twin_match", ".*")`
	return fmt.Sprintf(format, expression, matcher.Name, pattern, operator)
}
