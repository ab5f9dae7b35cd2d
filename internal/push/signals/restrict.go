package signals

import (
	"fmt"
	"strings"
	"time"

	"github.com/VictoriaMetrics/metricsql"
	"github.com/prometheus/prometheus/promql/parser"
)

// historicOffset is the smallest offset that selects a past baseline. A smaller one allows for a delay of the ingestion.
const historicOffset = 10 * time.Minute

// sampleLimits bounds the samples that a query may use, as durations before its evaluation time.
type sampleLimits struct {
	// maxRange bounds the age of every sample, and maxAge that of a series' latest one.
	maxRange, maxAge time.Duration
}

// subtractOffset returns the limits relative to the time of a selector with offset. A range must be positive, so each is at least 1 ms.
func (l sampleLimits) subtractOffset(offset time.Duration) sampleLimits {
	subtract := func(limit time.Duration) time.Duration {
		return max(time.Millisecond, (limit - offset).Truncate(time.Millisecond))
	}
	return sampleLimits{subtract(l.maxRange), subtract(l.maxAge)}
}

// restrictQuery returns a query whose result depends only on samples within limits. A store evaluates
// a selector to a sample up to five minutes old, and a range to whatever it holds, under the query's own time.
func restrictQuery(query string, limits sampleLimits) (string, error) {
	expression, err := parser.NewParser(parser.Options{EnableExperimentalFunctions: true}).ParseExpr(query)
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
}

// restrict modifies expression, and returns its replacement.
func (r promQLRestriction) restrict(expression parser.Expr) parser.Expr {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		return r.requireRecentSample(node, node)
	case *parser.Call:
		return r.restrictCall(node)
	case *parser.SubqueryExpr:
		if node.OriginalOffset < historicOffset && node.Timestamp == nil {
			node.Range = min(node.Range, r.subtractOffset(node.OriginalOffset).maxRange)
			node.Expr = promQLRestriction{r.sampleLimits, true}.restrict(node.Expr)
		}
	case *parser.AggregateExpr:
		node.Expr = r.restrict(node.Expr)
	case *parser.BinaryExpr:
		node.LHS, node.RHS = r.restrict(node.LHS), r.restrict(node.RHS)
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
				node.Range = min(node.Range, r.subtractOffset(selector.OriginalOffset).maxRange)
				result = r.requireRecentSample(call, selector)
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

func isHistoricSelector(selector *parser.VectorSelector) bool {
	return selector.OriginalOffset >= historicOffset || selector.Timestamp != nil
}

// requireRecentSample returns `(expression and last_over_time(selector[maxAge]))`.
func (r promQLRestriction) requireRecentSample(expression parser.Expr, selector *parser.VectorSelector) parser.Expr {
	if isHistoricSelector(selector) {
		return expression
	}
	recent := &parser.MatrixSelector{VectorSelector: selector, Range: r.subtractOffset(selector.OriginalOffset).maxAge}
	if r.isInSubquery {
		pinned := *selector
		pinned.StartOrEnd, recent.VectorSelector = parser.END, &pinned
	}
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
		restricted, filter := r.restrictRollup(node)
		return appendFilter(restricted, filter)
	case *metricsql.FuncExpr:
		filter, rollupIndex := "", metricsql.GetRollupArgIdx(node)
		for index, argument := range node.Args {
			if index != rollupIndex {
				node.Args[index] = r.restrict(argument)
			} else if !isAbsenceFunction(node.Name) {
				node.Args[index], filter = r.restrictRollup(argument)
			}
		}
		return appendFilter(node, filter)
	case *metricsql.AggrFuncExpr:
		for index, argument := range node.Args {
			node.Args[index] = r.restrict(argument)
		}
	case *metricsql.BinaryOpExpr:
		node.Left, node.Right = r.restrict(node.Left), r.restrict(node.Right)
	}
	return expression
}

// restrictRollup takes a selector or a subquery, with or without a range. filter is empty unless it selects the recent series of a selector.
func (r metricsQLRestriction) restrictRollup(expression metricsql.Expr) (restricted metricsql.Expr, filter string) {
	rollup, isRollup := expression.(*metricsql.RollupExpr)
	if !isRollup {
		rollup = &metricsql.RollupExpr{Expr: expression}
	}
	const stepMillis = 60_000 // It matters only for a duration in steps.
	offset := time.Duration(rollup.Offset.Duration(stepMillis)) * time.Millisecond
	if offset >= historicOffset || rollup.At != nil {
		return expression, ""
	}
	limits := r.subtractOffset(offset)
	if rollup.Window.Duration(stepMillis) > limits.maxRange.Milliseconds() {
		rollup.Window = newMetricsQLDuration(limits.maxRange)
	}
	if _, isSelector := rollup.Expr.(*metricsql.MetricExpr); !isSelector {
		rollup.Expr = metricsQLRestriction{r.sampleLimits, true}.restrict(rollup.Expr)
		return rollup, ""
	}
	recent := metricsql.RollupExpr{Expr: rollup.Expr, Window: newMetricsQLDuration(limits.maxAge), Offset: rollup.Offset}
	if r.isInSubquery {
		recent.At = &metricsql.FuncExpr{Name: "end"}
	}
	return rollup, fmt.Sprintf("last_over_time(%s)", recent.AppendString(nil))
}

func newMetricsQLDuration(duration time.Duration) *metricsql.DurationExpr {
	parsed, _ := metricsql.Parse(fmt.Sprint(duration.Milliseconds(), "ms")) // A whole number of milliseconds always parses.
	result, _ := parsed.(*metricsql.DurationExpr)
	return result
}

func appendFilter(expression metricsql.Expr, filter string) metricsql.Expr {
	if filter == "" {
		return expression
	}
	return rawExpression(fmt.Sprintf("(%s and %s)", expression.AppendString(nil), filter))
}
