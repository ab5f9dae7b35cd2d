package spec

// With these opaque keys an import reports the behavior of a service that the model lacks. Each value describes the
// cause, except that of UnmodelledHostLimitKey. The edits that depend on the behavior are unverified.
const (
	// UnmodelledScaleUpKey means that the autoscaler may add hosts later than the simulated one.
	UnmodelledScaleUpKey = "unmodelled.scale_up"
	// UnmodelledScaleDownKey means that it may keep more hosts than the simulated one.
	UnmodelledScaleDownKey = "unmodelled.scale_down"
	// UnmodelledTargetKey means that its target is no fraction of a pod's request.
	UnmodelledTargetKey = "unmodelled.target"
	// UnmodelledAutoscalerKey means that it is unknown what sets the size.
	UnmodelledAutoscalerKey = "unmodelled.autoscaler"
	// UnmodelledStartKey means that a new host may serve later than a simulated one.
	UnmodelledStartKey = "unmodelled.start"
	// UnmodelledCPUKey means that a host may saturate below its simulated capacity.
	UnmodelledCPUKey = "unmodelled.cpu"
	// UnmodelledNewHostsKey means that a replaced host differs from the recorded one, whatever the edit.
	UnmodelledNewHostsKey = "unmodelled.new_hosts"
	// UnmodelledHostLimitKey is the count of hosts that the service can have, if the fleet's spares would give it more.
	UnmodelledHostLimitKey = "unmodelled.host_limit"
)

// GetUnmodelled returns the imported value of such a key, or "" if fleet.yaml sets the key to false.
func (f *FleetConfig) GetUnmodelled(service, key string) Value {
	if f.Services[service][key] == "false" || f.Defaults[key] == "false" {
		return ""
	}
	return f.Imported[service][key]
}
