package signals

import (
	"context"
	"regexp"
	"strings"
	"time"

	"github.com/VictoriaMetrics/metricsql"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
)

// defaultRuleWindow is assumed for a recorded metric whose name has no duration.
const defaultRuleWindow = 5 * time.Minute

var (
	ruleWindowPattern = regexp.MustCompile(`(\d+[smhdw])(?:$|[_:])`)
	counterPattern    = regexp.MustCompile(`_(?:total|count|sum|bucket)$`)
)

// parseRuleWindow returns the longest duration in the name of a recorded metric, such as job:errors:rate5m. It returns 0
// for a name without a colon, which Prometheus reserves for recording rules, and for a counter such as vllm:requests_total.
func parseRuleWindow(name string) (longest time.Duration) {
	_, operations, isRecorded := strings.Cut(name, ":")
	if !isRecorded {
		return 0
	}
	for _, match := range ruleWindowPattern.FindAllStringSubmatch(operations, -1) {
		window, _ := model.ParseDuration(match[1]) // An overflow gives 0.
		longest = max(longest, time.Duration(window))
	}
	if longest == 0 && !counterPattern.MatchString(name) {
		return defaultRuleWindow
	}
	return longest
}

// findRuleWindow returns the longest parseRuleWindow among the current selectors of query.
func findRuleWindow(query string) (longest time.Duration) {
	if expression, err := parsePromQL(query); err == nil {
		parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
			if selector, isSelector := node.(*parser.VectorSelector); isSelector && !isHistoricSelector(selector) {
				for _, matcher := range selector.LabelMatchers {
					if matcher.Name == model.MetricNameLabel {
						longest = max(longest, parseRuleWindow(matcher.Value))
					}
				}
			}
			return nil
		})
	} else if extended, err := metricsql.Parse(query); err == nil {
		metricsql.VisitAll(extended, func(node metricsql.Expr) {
			if selector, isSelector := node.(*metricsql.MetricExpr); isSelector {
				for _, filters := range selector.LabelFilterss {
					if len(filters) > 0 && filters[0].Label == model.MetricNameLabel {
						longest = max(longest, parseRuleWindow(filters[0].Value))
					}
				}
			}
		})
	}
	return longest
}

// findUnconfirmedHosts returns Result.IsUnconfirmed and Result.RuleWindow. A rule that q has not expanded gives samples for one window
// after its inputs have ended, so only a sample that much later than the middle of the bake shows an input from its second half.
func (q *Query) findUnconfirmedHosts(ctx context.Context, source *store, current map[string]hostRate) (map[string]bool, time.Duration, error) {
	window := max(findRuleWindow(q.ErrorRate), findRuleWindow(q.RequestsPerSecond))
	if window == 0 {
		return nil, 0, nil
	}
	var confirmed map[string]hostRate
	var err error
	if limits := q.getSampleLimits(q.Now); limits.maxRange > q.Bake/2+window {
		limits.maxAge = min(limits.maxAge, limits.maxRange-q.Bake/2-window)
		confirmed, err = q.fetchRates(ctx, source, q.Now, limits)
	}
	isUnconfirmed := map[string]bool{}
	for host, rate := range current {
		if rate.isKnown && !confirmed[host].isKnown {
			isUnconfirmed[host] = true
		}
	}
	return isUnconfirmed, window, err
}
