package promimport

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
)

const disruptionBudgetKey = "disruption_budget"

// disruptionBudget is the status of a PodDisruptionBudget at the end of the window.
type disruptionBudget struct {
	expectedCount, requiredCount float64
	// isConstant is true if requiredCount has not changed for six hours.
	isConstant bool
}

// fetchDisruptionBudgets sets the budget of each workload that a PodDisruptionBudget of the manifests selects, or else that has the name of
// one. No metric has the selector.
func (c *cluster) fetchDisruptionBudgets(ctx context.Context) error {
	const expected, required = "kube_poddisruptionbudget_status_expected_pods{$selector}", "kube_poddisruptionbudget_status_desired_healthy{$selector}"
	budgets, offset := map[objectID]*disruptionBudget{}, c.server.computeScrapeOffset(c.outages)
	newQuery := func(expression string, update func(*disruptionBudget, float64)) inventoryQuery {
		return inventoryQuery{"poddisruptionbudget", expression, func(labels model.Metric, value float64) {
			id := getObjectID(labels, "poddisruptionbudget")
			if budgets[id] == nil {
				budgets[id] = &disruptionBudget{}
			}
			update(budgets[id], value)
		}}
	}
	const grouping = " by (namespace, poddisruptionbudget) "
	err := fetchInventory(ctx, c.server, c.server.options.Selector, []inventoryQuery{
		newQuery(offset.applyTo("max"+grouping+"("+expected+")"), func(b *disruptionBudget, count float64) { b.expectedCount = count }),
		newQuery(offset.applyTo("max"+grouping+"("+required+")"), func(b *disruptionBudget, count float64) { b.requiredCount = count }),
		newQuery(fmt.Sprintf("max%s(max_over_time(%s[6h])) - min%[1]s(min_over_time(%s[6h]))", grouping, required), func(b *disruptionBudget, span float64) { b.isConstant = span == 0 }),
	})
	maps.DeleteFunc(budgets, func(_ objectID, budget *disruptionBudget) bool { return budget.expectedCount == 0 })
	isCountByWorkload := map[objectID]map[*workload]bool{}
	for _, source := range c.listWorkloads() {
		if source.manifest == nil {
			continue
		}
		for name, isCount := range source.manifest.FindDisruptionBudgets() {
			id := objectID{Namespace: source.id.Namespace, Name: name}
			if isCountByWorkload[id] == nil {
				isCountByWorkload[id] = map[*workload]bool{}
			}
			isCountByWorkload[id][source] = isCount
		}
	}
	var unmatchedNames []string
	for id, budget := range budgets {
		var podCount int
		for source := range isCountByWorkload[id] {
			podCount += len(source.currentPods)
		}
		for source, isCount := range isCountByWorkload[id] { // The other workloads of a shared budget hold their part of the count.
			source.addDisruptionBudget(budget, int(budget.requiredCount)-podCount+len(source.currentPods), isCount, !isCount)
		}
		if target := c.findOnlyWorkload(id); isCountByWorkload[id] == nil && target == nil {
			unmatchedNames = append(unmatchedNames, id.Namespace+"/"+id.Name)
		} else if isCountByWorkload[id] == nil { // At one size, the metrics cannot tell minAvailable from maxUnavailable.
			target.addDisruptionBudget(budget, int(budget.requiredCount), budget.isConstant && int(budget.requiredCount) <= len(target.currentPods), true)
		}
	}
	slices.Sort(unmatchedNames)
	c.server.warnAboutNames("PodDisruptionBudgets without a workload of their name (see --manifests, or state disruption_budget in fleet.yaml)", unmatchedNames)
	return err
}

// addDisruptionBudget imports a budget as a count of hosts that stay, as a fraction that may go, or as both.
func (w *workload) addDisruptionBudget(budget *disruptionBudget, count int, mayBeCount, mayBeFraction bool) {
	if w.disruptionSettings != nil { // Kubernetes evicts no pod that has two budgets.
		w.disruptionSettings = spec.Settings{disruptionBudgetKey: "0"}
		return
	}
	w.disruptionSettings = spec.Settings{}
	if mayBeCount && count > 0 {
		w.disruptionSettings[spec.MinAvailableKey] = spec.EncodeValue(int64(count))
	}
	if mayBeFraction { // The model rounds the count of hosts up, so the fraction is rounded down.
		w.disruptionSettings[disruptionBudgetKey] = spec.Value(spec.Ratio(max(1-budget.requiredCount/budget.expectedCount, 0) * float64(spec.One)).String())
	}
}
