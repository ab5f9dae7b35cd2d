package promimport

import (
	"context"
	"strings"

	"github.com/prometheus/common/model"
)

// scrapeOffset is a PromQL modifier that moves an instant selector back from the end of the window, or is empty.
type scrapeOffset string

// applyTo modifies each selector of expression that ends with the placeholder.
func (o scrapeOffset) applyTo(expression string) string {
	return strings.ReplaceAll(expression, selectorPlaceholder+"}", selectorPlaceholder+"}"+string(o))
}

// fetchScrapeOffset finds the latest of some recent times at which the most instances of kube-state-metrics have
// samples. A failed scrape ends all series of an instance, as if their objects had been deleted.
func (s *server) fetchScrapeOffset(ctx context.Context) (best scrapeOffset, found bool, err error) {
	const expression = "group by (job, instance, " + clusterLabels + ") (kube_pod_owner{$selector})"
	maxInstanceCount := 0
	for _, offset := range []scrapeOffset{"", " offset 30s", " offset 1m", " offset 3m", " offset 8m"} {
		vector, err := s.fetchInstant(ctx, instantQuery{"kube_pod_owner", offset.applyTo(expression), s.options.Selector, "pod"}, nil)
		if err != nil {
			return "", false, err
		}
		instances := map[model.Fingerprint]bool{} // A divided query repeats them.
		for _, sample := range vector {
			instances[sample.Metric.Fingerprint()] = true
		}
		if len(instances) > maxInstanceCount {
			best, maxInstanceCount = offset, len(instances)
		}
	}
	return best, maxInstanceCount > 0, nil
}
