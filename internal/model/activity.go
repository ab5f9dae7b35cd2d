package model

import (
	"fmt"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// RecordKind is the type of an Activity.
type RecordKind uint8

// The kinds of activity.
const (
	RecordRestart        RecordKind = recordRollout + 1 + iota // repair restarted hosts
	RecordReimage                                              // repair sent hosts to be reimaged
	RecordReplace                                              // repair discarded hosts and requested others
	RecordScaleUp                                              // the autoscaler requested hosts
	RecordScaleDown                                            // the autoscaler removed hosts
	RecordMembershipPush                                       // the pusher sent this service's host list to its callers
	RecordConfigPush                                           // a rollout stage updated hosts
	RecordConfigRevert                                         // a reverse stage restored hosts

	RecordReload        // a callee's membership push restarted hosts, or overloaded them
	RecordHostsStarted  // provisioned or reimaged hosts started their process
	RecordHostsReady    // starting hosts began to serve
	RecordHostsFailed   // hosts crashed, were lost, or began to fail probes
	RecordRequestFailed // control-plane requests timed out or found no spare
	RecordOverload      // the service began to lack capacity for Reason, or no longer does with ReasonNone
	RecordFault         // an injected fault began to affect the service

	RecordConsolidation // the node autoscaler evicted instances to remove their machines, and others were requested
	RecordEviction      // a drain for repair or maintenance did so
	RecordDrainBlocked  // the disruption budget has delayed the drains of instances for a further ten minutes
	RecordHostsPending  // requested instances found no capacity, and wait for machines
)

var recordKindNames = [...]string{
	RecordRestart: "repair.restart", RecordReimage: "repair.reimage", RecordReplace: "repair.replace",
	RecordScaleUp: "autoscaler.scale_up", RecordScaleDown: "autoscaler.scale_down",
	RecordMembershipPush: "pusher.push", RecordConfigPush: "pusher.stage", RecordConfigRevert: "pusher.rollback",
	RecordReload: "host.reload", RecordHostsStarted: "host.started", RecordHostsReady: "host.ready",
	RecordHostsFailed: "host.failed", RecordRequestFailed: "platform.request_failed", RecordFault: "fault.injected",
	RecordOverload: "traffic.overload", RecordConsolidation: "node_autoscaler.evict", RecordEviction: "platform.evict",
	RecordDrainBlocked: "platform.drain_blocked", RecordHostsPending: "platform.pending",
}

// String returns the kind's name, such as "repair.restart".
func (k RecordKind) String() string {
	if k < RecordRestart || int(k) >= len(recordKindNames) {
		return fmt.Sprintf("record(%d)", uint16(k))
	}
	return recordKindNames[k]
}

// IsControllerAction reports whether the kind is an action of a controller, or of a pool of shared machines.
func (k RecordKind) IsControllerAction() bool {
	return k >= RecordRestart && k <= RecordConfigRevert || k >= RecordConsolidation
}

// Reason is the local condition that led to an Activity.
type Reason uint8

// Reasons up to ReasonLost say why a probe failed, those up to ReasonMissingMetrics why the autoscaler acted, and the others why an instance was evicted.
const (
	ReasonNone           Reason = iota
	ReasonStarting              // the process had not finished starting
	ReasonOverloaded            // probes queued behind traffic
	ReasonCrashed               // the process had exited
	ReasonDependency            // a deep health check failed with a hard callee
	ReasonBootDependency        // the process could not start, because a boot call failed
	ReasonHung                  // the process stopped answering
	ReasonOutOfMemory           // the process was killed for exceeding memory_limit
	ReasonFalseHealth           // an injected false_health fault
	ReasonLost                  // the machine was unreachable

	ReasonDemand         // recorded or injected demand, CPU cost, or a host limit
	ReasonUnreadyHosts   // the load of unready hosts moved to the others
	ReasonWarmup         // fresh processes used extra CPU
	ReasonCallerLoad     // callers sent more or less than the recorded load
	ReasonWaiting        // waiting for slow callees lowered utilization
	ReasonRetries        // callers retried failed calls
	ReasonMissingMetrics // the autoscaler had no metrics

	ReasonConsolidation  // the node autoscaler removes the machine
	ReasonMachineReimage // repair or maintenance reimages the machine
	ReasonDrainTimeout   // that drain has reached platform.drain_timeout
)

var reasonNames = [...]string{
	"", "starting", "overloaded", "crashed", "dependency", "boot_dependency", "hung", "out_of_memory", "false_health", "lost",
	"demand", "unready_hosts", "warmup", "caller_load", "waiting", "retries", "missing_metrics",
	"consolidation", "machine_reimage", "drain_timeout",
}

// String returns the reason's name, which is empty for ReasonNone.
func (r Reason) String() string {
	if int(r) >= len(reasonNames) {
		return fmt.Sprintf("reason(%d)", uint8(r))
	}
	return reasonNames[r]
}

// Activity is a controller action on, or a transition of, some hosts of one service.
type Activity struct {
	Time      sim.Time
	Kind      RecordKind
	Reason    Reason
	HostCount int
	// Slots lists the hosts, by their indexes in the service. Indexes past the recorded slots are added hosts.
	Slots []int32
	// Ready and Total count the service's hosts as the controller observed them.
	Ready, Total int
	// Utilization is the mean CPU utilization that the autoscaler observed.
	Utilization spec.Ratio
	// Source is the pushing service for RecordReload, and otherwise 0. SourceTime is the time of
	// that service's RecordMembershipPush.
	Source     int
	SourceTime sim.Time
}
