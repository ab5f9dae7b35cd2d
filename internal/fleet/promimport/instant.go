package promimport

import (
	"context"
	"errors"
	"slices"

	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
)

// instantQuery is a PromQL expression to evaluate at the end of the window.
type instantQuery struct {
	flag, expression, selector string
	// splitLabel, unless it is empty, is a label by whose values the result is the union of independent parts.
	splitLabel string
}

// fetchVector evaluates an expression that cannot be divided.
func (s *server) fetchVector(ctx context.Context, flag, expression string) (model.Vector, error) {
	return s.fetchInstant(ctx, instantQuery{flag: flag, expression: expression, selector: s.options.Selector}, nil)
}

// fetchInstant evaluates query for some values of its splitLabel (nil: all), and halves those for as long as it
// exceeds a limit of the server.
func (s *server) fetchInstant(ctx context.Context, query instantQuery, labelValues model.LabelValues) (model.Vector, error) {
	expression := replaceSelector(query.expression, appendMatcher(query.selector, query.splitLabel, labelValues))
	var value model.Value
	err := s.sendRequest(ctx, query.flag, len(labelValues) > 1, func(ctx context.Context) (warnings promv1.Warnings, err error) {
		value, warnings, _, err = s.api.Query(ctx, expression, s.window.EndTime(), newTimeoutOption(s.options.QueryTimeout))
		return warnings, err
	})
	if errors.Is(err, errQueryTooLarge) && query.splitLabel != "" && labelValues == nil {
		var listErr error
		if labelValues, listErr = s.fetchLabelValues(ctx, query.selector, query.splitLabel, query.expression); listErr != nil || len(labelValues) == 0 {
			return nil, listErr
		}
		if len(labelValues) == 1 {
			return s.fetchInstant(ctx, query, labelValues)
		}
	}
	if middle := len(labelValues) / 2; errors.Is(err, errQueryTooLarge) && middle > 0 {
		first, err := s.fetchInstant(ctx, query, labelValues[:middle])
		if err != nil {
			return nil, err
		}
		second, err := s.fetchInstant(ctx, query, labelValues[middle:])
		return append(first, second...), err
	} else if err != nil {
		return nil, err
	}
	vector, isVector := value.(model.Vector)
	if !isVector || slices.Contains(vector, nil) {
		return nil, spec.Errorf("", 0, "%s did not return an instant vector", query.flag)
	}
	return vector, nil
}
