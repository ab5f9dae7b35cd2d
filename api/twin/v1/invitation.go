package twinv1

// CopyForHosts returns the invitation with other hosts. It shares the remaining fields.
func (x *Invitation) CopyForHosts(hosts []string) *Invitation {
	return &Invitation{Rollout: x.GetRollout(), Stage: x.GetStage(), Hosts: hosts, Survey: x.GetSurvey(), Urgent: x.GetUrgent(), Keys: x.GetKeys()}
}
