package ledger

import "github.com/kobaltline/twin/api/spec"

// tableCharges holds each charged stage, and the sums of all of them.
const tableCharges Table = 'l'

// Keys of tableCharges, and their prefixes.
const (
	stageChargePrefix   = "stage/"
	serviceChargePrefix = "service/"
	activeChargeKey     = "active"
)

// Charge is the share of the policy's limits that a stage holds until a decision releases it.
type Charge struct {
	Stage     string `json:"stage"`
	IsReverse bool   `json:"reverse,omitempty"`
	HostCount int    `json:"host_count"`
	// ActiveCount omits the hosts that another stage has charged, which a rollback may preempt.
	ActiveCount int             `json:"active_count"`
	Services    []ServiceCharge `json:"services,omitempty"`
}

// ServiceCharge counts those of a Charge's active hosts that were available, in a service of Size hosts.
type ServiceCharge struct {
	Service string `json:"service"`
	Count   int    `json:"count"`
	Size    int    `json:"size"`
}

// GetPolicyRules returns what commands enforce of the current policy.
func (v *View) GetPolicyRules() PolicyRules { return v.getPolicyRules() }

func (tx *transaction) addCharge(charge *Charge) error {
	rules := tx.getPolicyRules()
	if _, exists := tx.batch.Get(tableCharges, stageChargePrefix+charge.Stage); exists {
		return newRefusal(ErrConflict, "stage %.80q is already charged", charge.Stage)
	}
	if charge.HostCount > rules.MaxStageHosts {
		return newRefusal(ErrGateRefused, "the stage has %d hosts; max_stage_hosts is %d", charge.HostCount, rules.MaxStageHosts)
	}
	if total := tx.addToChargedSum(activeChargeKey, charge.ActiveCount); charge.ActiveCount > 0 && total > rules.MaxActiveHosts {
		return newRefusal(ErrGateRefused, "the stages would have %d hosts; max_active_hosts is %d", total, rules.MaxActiveHosts)
	}
	policy := spec.Policy{MaxServicePercent: rules.MaxServicePercent}
	for _, service := range charge.Services {
		if total, limit := tx.addToChargedSum(serviceChargePrefix+service.Service, service.Count), policy.CountServiceBudget(service.Size); total > limit {
			return newRefusal(ErrGateRefused, "the stages would have %d hosts of service %q; max_service_percent allows %d", total, service.Service, limit)
		}
	}
	tx.putRecord(tableCharges, stageChargePrefix+charge.Stage, charge)
	return nil
}

// releaseCharge does nothing for a stage that is not charged.
func (tx *transaction) releaseCharge(stage string) {
	charge, found := getRecord[Charge](tx.View, tableCharges, stageChargePrefix+stage)
	if !found {
		return
	}
	tx.batch.Delete(tableCharges, stageChargePrefix+stage)
	tx.addToChargedSum(activeChargeKey, -charge.ActiveCount)
	for _, service := range charge.Services {
		tx.addToChargedSum(serviceChargePrefix+service.Service, -service.Count)
	}
}

func (tx *transaction) addToChargedSum(key string, delta int) int {
	sum, _ := getRecord[int](tx.View, tableCharges, key)
	if sum += delta; sum == 0 {
		tx.batch.Delete(tableCharges, key)
	} else {
		tx.putRecord(tableCharges, key, sum)
	}
	return sum
}
