package signals

import (
	"math"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
)

// hostSamples holds one host's results of the two queries at one time, such as a series for each port.
type hostSamples struct{ errorRates, requestRates model.Vector }

// hostRate is the error rate of all requests of one host.
type hostRate struct {
	// errorRate is in millionths. It is 0 unless isKnown.
	errorRate int64
	isKnown   bool
	// isIdle is true if the samples show that the host has no requests.
	isIdle bool
	// requestRate is in requests per second. It is 0 without a query for it.
	requestRate float64
	// coveredShare is the share of the host's requests that have an error rate.
	coveredShare float64
	// weights holds the request rate of each series by its labels, or 1 if the policy has no query for it.
	weights map[uint64]float64
}

// maxReplacementRatio is the largest factor by which new series may have fewer requests than the ended ones that they replace.
// It admits the daily variation of traffic, and excludes an idle port whose labels have changed.
const maxReplacementRatio = 20

// hasLostSeries reports whether the series of half of the requests of baseline have ended, and neither the remaining nor new ones have those requests.
func (r hostRate) hasLostSeries(baseline hostRate) bool {
	var baselineWeight, endedWeight, remainingWeight, newWeight float64
	for signature, weight := range baseline.weights {
		if _, exists := r.weights[signature]; !exists {
			endedWeight += weight
		}
		baselineWeight += weight
	}
	for signature, weight := range r.weights {
		if _, existed := baseline.weights[signature]; existed {
			remainingWeight += weight
		} else {
			newWeight += weight
		}
	}
	return 2*endedWeight >= baselineWeight && 2*remainingWeight <= baselineWeight && maxReplacementRatio*newWeight < endedWeight
}

// indexWeights returns hostRate.weights.
func (s *hostSamples) indexWeights(queries *spec.Signals) map[uint64]float64 {
	weights, ignored := map[uint64]float64{}, map[model.LabelName]struct{}{model.MetricNameLabel: {}}
	for _, sample := range s.requestRates {
		weights[model.SignatureWithoutLabels(sample.Metric, ignored)] = getValue(sample)
	}
	if queries.RequestsPerSecond == "" {
		for _, sample := range s.errorRates {
			weights[model.SignatureWithoutLabels(sample.Metric, ignored)] = 1
		}
	}
	return weights
}

// getValue returns 0 for a sample that is negative or not a number.
func getValue(sample *model.Sample) float64 {
	if value := float64(sample.Value); value > 0 {
		return min(value, math.MaxFloat32)
	}
	return 0
}

// maxErrorRate keeps sums of millionths within an int64.
const maxErrorRate = 1e6

// getErrorRate does not lower a value to 1, which would hide every rise of a query in percent or in errors per second.
// Errors that are divided by no requests count as 1.
func getErrorRate(sample *model.Sample) float64 {
	if math.IsInf(float64(sample.Value), 1) {
		return 1
	}
	return min(maxErrorRate, getValue(sample))
}

// sumRequests returns the request rate of the series that have all labels of labels, apart from its name.
func (s *hostSamples) sumRequests(labels model.Metric) (sum float64, hasSeries bool) {
	for _, sample := range s.requestRates {
		isMatch := true
		for name, value := range labels {
			isMatch = isMatch && (name == model.MetricNameLabel || sample.Metric[name] == value)
		}
		if isMatch {
			sum, hasSeries = sum+getValue(sample), true
		}
	}
	return sum, hasSeries
}

// computeRate weighs each error rate by its requests. If those of one are unknown, it adds the rates, which understates no increase.
func (s *hostSamples) computeRate(queries *spec.Signals) hostRate {
	totalRequests, _ := s.sumRequests(nil)
	if queries.RequestsPerSecond != "" && totalRequests == 0 {
		return hostRate{isIdle: len(s.requestRates) > 0}
	}
	var rateSum, failedRequests, coveredRequests float64
	rateCount, hasWeights := 0, true
	for _, sample := range s.errorRates {
		if math.IsNaN(float64(sample.Value)) {
			continue
		}
		rate := getErrorRate(sample)
		requests, hasSeries := s.sumRequests(sample.Metric)
		rateSum, failedRequests, coveredRequests = rateSum+rate, failedRequests+rate*requests, coveredRequests+requests
		rateCount, hasWeights = rateCount+1, hasWeights && hasSeries
	}
	switch {
	case rateCount == 0 && queries.ErrorRate != "":
		// A rate of no requests is not a number.
		return hostRate{isIdle: len(s.errorRates) > 0 && totalRequests == 0}
	case hasWeights && coveredRequests > 0:
		return hostRate{errorRate: convertRate(failedRequests / coveredRequests), isKnown: true, coveredShare: coveredRequests / totalRequests}
	}
	return hostRate{errorRate: convertRate(rateSum), isKnown: true, coveredShare: 1}
}

func convertRate(rate float64) int64 { return int64(math.Round(rate * float64(spec.One))) }
