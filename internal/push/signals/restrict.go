package signals

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/VictoriaMetrics/metricsql"
	"github.com/prometheus/prometheus/promql/parser"
)

const (
	// historicOffset is the smallest offset that selects a past baseline. A smaller one allows for a delay of the ingestion.
	historicOffset = 10 * time.Minute
	// defaultStep stands for the step of a store's configuration, which a query may omit or refer to.
	defaultStep = time.Minute
)

// sampleLimits bounds the samples that a query may use, as durations before its evaluation time.
type sampleLimits struct {
	// maxRange bounds the age of every sample, and maxAge that of a series' latest one.
	maxRange, maxAge time.Duration
	// maxInterval is the time without a sample after which a series has ended.
	maxInterval time.Duration
}

// subtractOffset returns the limits relative to the time of a selector with offset. A range must be positive, so each is at least 1 ms.
func (l sampleLimits) subtractOffset(offset time.Duration) sampleLimits {
	subtract := func(limit time.Duration) time.Duration {
		return max(time.Millisecond, (limit - offset).Truncate(time.Millisecond))
	}
	return sampleLimits{subtract(l.maxRange), subtract(l.maxAge), l.maxInterval}
}

// splitSubquery divides maxRange between the window of a subquery and the ranges of its expression, which each step evaluates.
// It returns the subquery's new window and step, and the limits of the expression. A step of 0 is the default one.
func (l sampleLimits) splitSubquery(window, step, offset time.Duration) (newWindow, newStep time.Duration, inner sampleLimits) {
	maxRange := l.subtractOffset(offset).maxRange
	newWindow, newStep = min(window, max(time.Millisecond, maxRange/2).Truncate(time.Millisecond)), step
	if newWindow < window {
		// A rate needs several steps.
		newStep = min(cmp.Or(step, defaultStep), max(time.Millisecond, newWindow/4).Truncate(time.Millisecond))
	}
	return newWindow, newStep, sampleLimits{maxRange: maxRange - newWindow, maxAge: l.maxAge, maxInterval: l.maxInterval}
}

func parsePromQL(query string) (parser.Expr, error) {
	return parser.NewParser(parser.Options{EnableExperimentalFunctions: true}).ParseExpr(query)
}

// findLongestRange returns the longest range of a selector or a subquery, or 0 if query has none or is not PromQL.
func findLongestRange(query string) (longest time.Duration) {
	expression, err := parsePromQL(query)
	if err != nil {
		return 0
	}
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.MatrixSelector:
			longest = max(longest, node.Range)
		case *parser.SubqueryExpr:
			longest = max(longest, node.Range)
		}
		return nil
	})
	return longest
}

// restrictQuery returns a query whose result depends only on samples within limits. A store evaluates
// a selector to a sample up to five minutes old, and a range to whatever it holds, under the query's own time.
func restrictQuery(query string, limits sampleLimits) (string, error) {
	expression, err := parsePromQL(query)
	if err == nil {
		return promQLRestriction{sampleLimits: limits}.restrict(expression).String(), nil
	}
	extended, extendedErr := metricsql.Parse(query)
	if extendedErr != nil {
		return "", fmt.Errorf("it is neither PromQL nor MetricsQL: %w", err)
	}
	return string(metricsQLRestriction{sampleLimits: limits}.restrict(extended).AppendString(nil)), nil
}

// isAbsenceFunction reports whether the function has a result only without series, which a filter by series would remove.
func isAbsenceFunction(name string) bool { return strings.EqualFold(name, "absent_over_time") }

type promQLRestriction struct {
	sampleLimits
	isInSubquery bool
	// keepsUnsampled makes a series that exists, but lacks the samples within the limits, keep its unrestricted result.
	keepsUnsampled bool
}

// restrict modifies expression, and returns its replacement.
func (r promQLRestriction) restrict(expression parser.Expr) parser.Expr {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		return r.addUnsampled(r.requireRecentSample(node, node), node, node)
	case *parser.Call:
		return r.restrictCall(node)
	case *parser.SubqueryExpr:
		if node.OriginalOffset < historicOffset && node.Timestamp == nil {
			inner := promQLRestriction{isInSubquery: true, keepsUnsampled: r.keepsUnsampled}
			node.Range, node.Step, inner.sampleLimits = r.splitSubquery(node.Range, node.Step, node.OriginalOffset)
			node.Expr = inner.restrict(node.Expr)
		}
	case *parser.AggregateExpr:
		node.Expr = r.restrict(node.Expr)
	case *parser.BinaryExpr:
		node.RHS = r.restrict(node.RHS)
		// The right side of `or`, such as a rate of 0, stands for series that do not exist, and not for those that the limits have removed.
		if node.Op == parser.LOR && !r.keepsUnsampled {
			existing := promQLRestriction{r.sampleLimits, r.isInSubquery, true}.restrict(copyPromQL(node.LHS))
			node.RHS = combineSets(node.RHS, parser.LUNLESS, existing, node.VectorMatching)
		}
		node.LHS = r.restrict(node.LHS)
	case *parser.ParenExpr:
		node.Expr = r.restrict(node.Expr)
	case *parser.UnaryExpr:
		node.Expr = r.restrict(node.Expr)
	}
	return expression
}

func (r promQLRestriction) restrictCall(call *parser.Call) parser.Expr {
	var result parser.Expr = call
	for index, argument := range call.Args {
		switch node := argument.(type) {
		case *parser.MatrixSelector:
			selector, _ := node.VectorSelector.(*parser.VectorSelector) // The parser accepts nothing else.
			if !isHistoricSelector(selector) && !isAbsenceFunction(call.Func.Name) {
				unrestricted := copyPromQL(call)
				node.Range = min(node.Range, r.subtractOffset(selector.OriginalOffset).maxRange)
				result = r.addUnsampled(r.requireRecentSample(call, selector), unrestricted, selector)
			}
		case *parser.VectorSelector:
			if call.Func.Name == "timestamp" { // It returns a sample's own time only for a bare selector.
				return r.requireRecentSample(call, node)
			}
			if call.Func.Name != "info" || index == 0 { // The second argument of info holds only label matchers.
				call.Args[index] = r.restrict(node)
			}
		default:
			call.Args[index] = r.restrict(node)
		}
	}
	return result
}

// addUnsampled returns `restricted or (unrestricted and selector)` if r.keepsUnsampled is true. A series has ended
// if the store has marked it as stale, or after maxInterval.
func (r promQLRestriction) addUnsampled(restricted, unrestricted parser.Expr, selector *parser.VectorSelector) parser.Expr {
	if !r.keepsUnsampled {
		return restricted
	}
	return combineSets(restricted, parser.LOR, filterBySample(combineSets(unrestricted, parser.LAND, selector, nil), selector, r.maxInterval), nil)
}

func combineSets(left parser.Expr, operator parser.ItemType, right parser.Expr, matching *parser.VectorMatching) parser.Expr {
	return &parser.ParenExpr{Expr: &parser.BinaryExpr{Op: operator, LHS: &parser.ParenExpr{Expr: left}, RHS: &parser.ParenExpr{Expr: right}, VectorMatching: matching}}
}

func copyPromQL(expression parser.Expr) parser.Expr {
	if copied, err := parsePromQL(expression.String()); err == nil {
		return copied
	}
	return expression
}

func isHistoricSelector(selector *parser.VectorSelector) bool {
	return selector.OriginalOffset >= historicOffset || selector.Timestamp != nil
}

// requireRecentSample returns `(expression and last_over_time(selector[maxAge]))`. In a subquery that holds
// at the query's own time, and each step needs a sample within maxRange too.
func (r promQLRestriction) requireRecentSample(expression parser.Expr, selector *parser.VectorSelector) parser.Expr {
	if isHistoricSelector(selector) {
		return expression
	}
	limits := r.subtractOffset(selector.OriginalOffset)
	if r.isInSubquery {
		pinned := *selector
		pinned.StartOrEnd = parser.END
		expression, selector = filterBySample(expression, selector, limits.maxRange), &pinned
	}
	return filterBySample(expression, selector, limits.maxAge)
}

func filterBySample(expression parser.Expr, selector *parser.VectorSelector, maxAge time.Duration) parser.Expr {
	recent := &parser.MatrixSelector{VectorSelector: selector, Range: maxAge}
	filter := &parser.Call{Func: parser.Functions["last_over_time"], Args: parser.Expressions{recent}}
	return &parser.ParenExpr{Expr: &parser.BinaryExpr{Op: parser.LAND, LHS: expression, RHS: filter}}
}

// metricsQLRestriction is promQLRestriction for the queries that only VictoriaMetrics accepts.
type metricsQLRestriction promQLRestriction

// rawExpression is finished text in a MetricsQL syntax tree.
type rawExpression string

func (e rawExpression) AppendString(text []byte) []byte { return append(text, e...) }

// restrict modifies expression, and returns its replacement.
func (r metricsQLRestriction) restrict(expression metricsql.Expr) metricsql.Expr {
	switch node := expression.(type) {
	case *metricsql.MetricExpr, *metricsql.RollupExpr:
		unrestricted := string(node.AppendString(nil))
		restricted, filter := r.restrictRollup(node, 0)
		return r.appendFilter(restricted, filter, unrestricted)
	case *metricsql.FuncExpr:
		filter, rollupIndex, unrestricted := "", metricsql.GetRollupArgIdx(node), string(node.AppendString(nil))
		for index, argument := range node.Args {
			if index != rollupIndex {
				node.Args[index] = r.restrict(argument)
			} else if !isAbsenceFunction(node.Name) {
				node.Args[index], filter = r.restrictRollup(argument, maxSampleAge)
			}
		}
		return r.appendFilter(node, filter, unrestricted)
	case *metricsql.AggrFuncExpr:
		for index, argument := range node.Args {
			node.Args[index] = r.restrict(argument)
		}
	case *metricsql.BinaryOpExpr:
		node.Right = r.restrict(node.Right)
		return r.restrictLeftSide(node)
	}
	return expression
}

// restrictLeftSide keeps the right side of `or` and of `default` from standing for the series that the limits have removed.
func (r metricsQLRestriction) restrictLeftSide(node *metricsql.BinaryOpExpr) metricsql.Expr {
	operator, unrestricted := strings.ToLower(node.Op), string(node.Left.AppendString(nil))
	node.Left = r.restrict(node.Left)
	left, err := metricsql.Parse(unrestricted)
	if err != nil || r.keepsUnsampled || operator != "or" && operator != "default" {
		return node
	}
	existing := metricsQLRestriction{r.sampleLimits, r.isInSubquery, true}.restrict(left)
	if operator == "or" {
		node.Right = &metricsql.BinaryOpExpr{Op: "unless", GroupModifier: node.GroupModifier, Left: node.Right, Right: existing}
		return node
	}
	// If the left side has no series at all, the result is the right side, which may lack the labels of hosts.
	unsampled := fmt.Sprintf("((%s) unless (%s))", existing.AppendString(nil), node.Left.AppendString(nil))
	node.Right = rawExpression(fmt.Sprintf("((%s) unless on () (count(%s) unless on () count(%s)))", node.Right.AppendString(nil), unsampled, node.Left.AppendString(nil)))
	return rawExpression(fmt.Sprintf("((%s) unless %s)", node.AppendString(nil), unsampled))
}

// restrictRollup takes a selector or a subquery, with or without a range. filter is empty unless it selects the recent series of a selector.
// defaultWindow is the range that the store assumes if the expression has none.
func (r metricsQLRestriction) restrictRollup(expression metricsql.Expr, defaultWindow time.Duration) (restricted metricsql.Expr, filter string) {
	rollup, isRollup := expression.(*metricsql.RollupExpr)
	if !isRollup {
		rollup = &metricsql.RollupExpr{Expr: expression}
	}
	offset, window := convertMetricsQLDuration(rollup.Offset), cmp.Or(convertMetricsQLDuration(rollup.Window), defaultWindow)
	if offset >= historicOffset || rollup.At != nil {
		return expression, ""
	}
	if _, isSelector := rollup.Expr.(*metricsql.MetricExpr); !isSelector || rollup.ForSubquery() {
		window, step, inner := r.splitSubquery(window, convertMetricsQLDuration(rollup.Step), offset)
		rollup.Window, rollup.Step = newMetricsQLDuration(window), newMetricsQLDuration(step)
		rollup.Expr = metricsQLRestriction{inner, true, r.keepsUnsampled}.restrict(rollup.Expr)
		return rollup, ""
	}
	limits := r.subtractOffset(offset)
	if window > limits.maxRange || window == 0 && r.isInSubquery {
		rollup.Window = newMetricsQLDuration(limits.maxRange)
	}
	recent := metricsql.RollupExpr{Expr: rollup.Expr, Window: newMetricsQLDuration(limits.maxAge), Offset: rollup.Offset}
	if r.isInSubquery {
		recent.At = &metricsql.FuncExpr{Name: "end"}
	}
	filter = fmt.Sprintf("last_over_time(%s)", recent.AppendString(nil))
	if recent.Window = newMetricsQLDuration(r.maxInterval); r.keepsUnsampled {
		filter += fmt.Sprintf(" or last_over_time(%s)", recent.AppendString(nil))
	}
	return rollup, filter
}

// convertMetricsQLDuration returns 0 for nil, and newMetricsQLDuration nil for 0.
func convertMetricsQLDuration(duration *metricsql.DurationExpr) time.Duration {
	return time.Duration(duration.Duration(defaultStep.Milliseconds())) * time.Millisecond
}

func newMetricsQLDuration(duration time.Duration) *metricsql.DurationExpr {
	if duration == 0 {
		return nil
	}
	parsed, _ := metricsql.Parse(fmt.Sprint(duration.Milliseconds(), "ms")) // A whole number of milliseconds always parses.
	result, _ := parsed.(*metricsql.DurationExpr)
	return result
}

func (r metricsQLRestriction) appendFilter(expression metricsql.Expr, filter, unrestricted string) metricsql.Expr {
	if filter == "" {
		return expression
	}
	if r.keepsUnsampled {
		return rawExpression(fmt.Sprintf("((%s or %s) and (%s))", expression.AppendString(nil), unrestricted, filter))
	}
	return rawExpression(fmt.Sprintf("(%s and %s)", expression.AppendString(nil), filter))
}
