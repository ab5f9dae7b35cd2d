package spec

import "go.yaml.in/yaml/v4"

// Margins says by how much a candidate run may be worse than its control.
type Margins struct {
	// FailedRequests allows Factor times the control's failures plus Fraction of all requests.
	FailedRequests struct {
		Factor   Ratio `json:"factor"`
		Fraction Ratio `json:"fraction"`
	} `json:"failed_requests"`
	// ErrorSpike allows an error rate of Rate above the control's in any five minutes.
	ErrorSpike struct {
		Rate Ratio `json:"rate"`
	} `json:"error_spike"`
	// Recovery allows an error rate of Rate above the control's in the last 30 minutes.
	Recovery struct {
		Rate Ratio `json:"rate"`
	} `json:"recovery"`
	// Churn allows Factor times the control's repairs, plus PerHost for each host, plus Count.
	Churn struct {
		Factor  Ratio `json:"factor"`
		PerHost Ratio `json:"per_host"`
		Count   int   `json:"count"`
	} `json:"churn"`
	// Oscillation allows Factor times the control's scaling reversals plus Count.
	Oscillation struct {
		Factor Ratio `json:"factor"`
		Count  int   `json:"count"`
	} `json:"oscillation"`
	// Cost allows Factor times the control's host-hours plus Hosts for the whole window.
	Cost struct {
		Factor Ratio `json:"factor"`
		Hosts  int   `json:"hosts"`
	} `json:"cost"`
}

// NewDefaultMargins returns the margins of a fleet without a checks section.
func NewDefaultMargins() (margins Margins) {
	margins.FailedRequests.Factor, margins.FailedRequests.Fraction = One*5/4, One/1000
	margins.ErrorSpike.Rate = One / 10
	margins.Recovery.Rate = One / 50
	margins.Churn.Factor, margins.Churn.PerHost, margins.Churn.Count = 2*One, One/2, 1
	margins.Oscillation.Factor, margins.Oscillation.Count = 2*One, 6
	margins.Cost.Factor, margins.Cost.Hosts = One*3/2, 1
	return margins
}

func (d *decoder) readMargins(name string, node *yaml.Node) *Margins {
	m := NewDefaultMargins()
	parseFactor := newRangeParser(ParseRatio, One, 1000*One)
	parseFraction := newRangeParser(ParseRatio, 0, One)
	parseCount := newRangeParser(parseInteger, 0, maxHostCount)
	bindCheck := func(readers fields) func(string, *yaml.Node) {
		return func(check string, node *yaml.Node) { d.readFields(check, node, readers) }
	}
	d.readFields(name, node, fields{
		"failed_requests": bindCheck(fields{
			"factor":   bindScalar(d, &m.FailedRequests.Factor, parseFactor),
			"fraction": bindScalar(d, &m.FailedRequests.Fraction, parseFraction),
		}),
		"error_spike": bindCheck(fields{"rate": bindScalar(d, &m.ErrorSpike.Rate, parseFraction)}),
		"recovery":    bindCheck(fields{"rate": bindScalar(d, &m.Recovery.Rate, parseFraction)}),
		"churn": bindCheck(fields{
			"factor":   bindScalar(d, &m.Churn.Factor, parseFactor),
			"per_host": bindScalar(d, &m.Churn.PerHost, newRangeParser(ParseRatio, 0, 1000*One)),
			"count":    bindScalar(d, &m.Churn.Count, parseCount),
		}),
		"oscillation": bindCheck(fields{
			"factor": bindScalar(d, &m.Oscillation.Factor, parseFactor),
			"count":  bindScalar(d, &m.Oscillation.Count, parseCount),
		}),
		"cost": bindCheck(fields{
			"factor": bindScalar(d, &m.Cost.Factor, parseFactor),
			"hosts":  bindScalar(d, &m.Cost.Hosts, parseCount),
		}),
	})
	return &m
}
