package promimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/VictoriaMetrics/metricsql"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
)

// matcher is one label matcher, in a spelling that every store accepts.
type matcher struct{ label, text string }

// parseMatchers parses a selector without braces.
func parseMatchers(selector string) (matchers []matcher, err error) {
	parsed, err := metricsql.Parse("{" + selector + "}")
	if err != nil {
		return nil, err
	}
	series, isSelector := parsed.(*metricsql.MetricExpr)
	if !isSelector || len(series.LabelFilterss) > 1 {
		return nil, errors.New("it must be one list of label matchers")
	}
	operators := map[[2]bool]string{{false, false}: "=", {true, false}: "!=", {false, true}: "=~", {true, true}: "!~"}
	for _, filter := range slices.Concat(series.LabelFilterss...) {
		operator := operators[[2]bool{filter.IsNegative, filter.IsRegexp}]
		matchers = append(matchers, matcher{filter.Label, formatLabelName(filter.Label) + operator + strconv.Quote(filter.Value)})
	}
	return matchers, nil
}

// removeMatchers returns a valid selector without the matchers that isRemoved accepts.
func removeMatchers(selector string, isRemoved func(matcher) bool) string {
	matchers, _ := parseMatchers(selector) // Options.validate has parsed it.
	var texts []string
	for _, current := range slices.DeleteFunc(matchers, isRemoved) {
		texts = append(texts, current.text)
	}
	return strings.Join(texts, ",")
}

// removePodMatchers returns the matchers of selector that also apply to the series of objects other than pods.
func removePodMatchers(selector string) string {
	return removeMatchers(selector, func(m matcher) bool { return slices.Contains([]string{"pod", "container", "uid", "node"}, m.label) })
}

// listMetricNames returns the metrics that expressions read, or nil unless each of their selectors has an exact name.
func listMetricNames(expressions ...string) (names []string) {
	for _, expression := range expressions {
		if expression == "" {
			continue
		}
		parsed, err := metricsql.Parse(replaceSelector(expression, ""))
		if err != nil { // The server may know more syntax.
			return nil
		}
		metricsql.VisitAll(parsed, func(node metricsql.Expr) {
			if series, isSelector := node.(*metricsql.MetricExpr); isSelector {
				name := ""
				if filters := series.LabelFilterss; len(filters) == 1 && len(filters[0]) > 0 {
					if first := filters[0][0]; first.Label == model.MetricNameLabel && !first.IsNegative && !first.IsRegexp {
						name = first.Value
					}
				}
				names = append(names, name)
			}
		})
	}
	if slices.Contains(names, "") {
		return nil
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// newTimeoutOption rounds timeout up so that Go spells it without a fraction, which the API's durations lack.
func newTimeoutOption(timeout time.Duration) promv1.Option {
	unit := time.Second
	if timeout < time.Second {
		unit = time.Millisecond
	}
	return promv1.WithTimeout((timeout + unit - 1).Truncate(unit))
}

// emptySelectorPattern matches the placeholder with the comma after it, which PromQL does not allow alone.
var emptySelectorPattern = regexp.MustCompile(regexp.QuoteMeta(selectorPlaceholder) + `\s*,?`)

// expandSelector replaces the selector placeholder of expression for a batch of hosts, or for all if hosts is nil.
func (s *server) expandSelector(expression string, hosts model.LabelValues) string {
	return replaceSelector(expression, appendMatcher(s.options.Selector, s.options.HostLabel, hosts))
}

func replaceSelector(expression, selector string) string {
	if selector != "" {
		return strings.ReplaceAll(expression, selectorPlaceholder, selector)
	}
	return emptySelectorPattern.ReplaceAllString(expression, "")
}

// formatLabelName quotes a name such as host.name, which needs Prometheus 3.
func formatLabelName(name string) string {
	if model.LegacyValidation.IsValidLabelName(name) {
		return name
	}
	return strconv.Quote(name)
}

// appendMatcher limits a selector to some values of a label, unless there are none.
// Prometheus looks up an alternation of literals in its index instead of scanning label values.
func appendMatcher(selector, label string, values model.LabelValues) string {
	if len(values) == 0 {
		return selector
	}
	alternatives := make([]string, len(values))
	for i, value := range values {
		alternatives[i] = regexp.QuoteMeta(string(value))
	}
	matcher := fmt.Sprintf("%s=~%q", formatLabelName(label), strings.Join(alternatives, "|"))
	return strings.TrimPrefix(selector+","+matcher, ",")
}
