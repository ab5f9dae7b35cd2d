package model

import (
	"fmt"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// RecordKind is the type of a record that a model LP emits.
type RecordKind sim.Kind

// The record kinds. Kinds from RecordRestart on decode to an Activity and are part of the trace.
const (
	RecordErrors      RecordKind = iota + 1 // failed requests of one span
	RecordUtilization                       // mean utilization of one span
	RecordHostCount                         // the count of provisioned hosts changed
	RecordRollout                           // the distributor's rollout changed status or stage

	RecordRestart        // repair restarted hosts
	RecordReimage        // repair sent hosts to be reimaged
	RecordReplace        // repair discarded hosts and requested others
	RecordScaleUp        // the autoscaler requested hosts
	RecordScaleDown      // the autoscaler removed hosts
	RecordMembershipPush // the pusher sent this service's host list to its callers
	RecordConfigPush     // a rollout stage updated hosts
	RecordConfigRevert   // a reverse stage restored hosts

	RecordReload        // a callee's membership push restarted hosts, or overloaded them
	RecordHostsStarted  // provisioned or reimaged hosts started their process
	RecordHostsReady    // starting hosts began to serve
	RecordHostsFailed   // hosts crashed, were lost, or began to fail probes
	RecordRequestFailed // control-plane requests timed out or found no spare
	RecordFault         // an injected fault began to affect the service
)

var recordKindNames = [...]string{
	RecordErrors: "metrics.errors", RecordUtilization: "metrics.utilization", RecordHostCount: "metrics.host_count",
	RecordRollout: "pusher.rollout",
	RecordRestart: "repair.restart", RecordReimage: "repair.reimage", RecordReplace: "repair.replace",
	RecordScaleUp: "autoscaler.scale_up", RecordScaleDown: "autoscaler.scale_down",
	RecordMembershipPush: "pusher.push", RecordConfigPush: "pusher.stage", RecordConfigRevert: "pusher.rollback",
	RecordReload: "host.reload", RecordHostsStarted: "host.started", RecordHostsReady: "host.ready",
	RecordHostsFailed: "host.failed", RecordRequestFailed: "platform.request_failed", RecordFault: "fault.injected",
}

// String returns the kind's name, such as "repair.restart".
func (k RecordKind) String() string {
	if k == 0 || int(k) >= len(recordKindNames) {
		return fmt.Sprintf("record(%d)", uint16(k))
	}
	return recordKindNames[k]
}

// IsControllerAction reports whether the kind is an action of the autoscaler, repair or the pusher.
func (k RecordKind) IsControllerAction() bool { return k >= RecordRestart && k <= RecordConfigRevert }

// Reason is the local condition that led to an Activity.
type Reason uint8

// Reasons up to ReasonLost say why a probe failed, and the others why the autoscaler acted.
const (
	ReasonNone        Reason = iota
	ReasonStarting           // the process had not finished starting
	ReasonOverloaded         // probes queued behind traffic
	ReasonCrashed            // the process had exited
	ReasonDependency         // a deep health check failed with a hard callee
	ReasonFalseHealth        // an injected false_health fault
	ReasonLost               // the machine was unreachable

	ReasonDemand       // recorded or injected demand, CPU cost, or a host limit
	ReasonUnreadyHosts // the load of unready hosts moved to the others
	ReasonWarmup       // fresh processes used extra CPU
	ReasonCallerLoad   // callers sent more or less than the recorded load
	ReasonWaiting      // waiting for slow callees lowered utilization
)

var reasonNames = [...]string{
	"", "starting", "overloaded", "crashed", "dependency", "false_health", "lost",
	"demand", "unready_hosts", "warmup", "caller_load", "waiting",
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
	// Ready and Total count the service's hosts as the controller observed them.
	Ready, Total int
	// Utilization is the mean CPU utilization that the autoscaler observed.
	Utilization spec.Ratio
	// Source is the pushing service for RecordReload, and otherwise 0. SourceTime is the time of
	// that service's RecordMembershipPush.
	Source     int
	SourceTime sim.Time
}

// trace emits the activity at the current time, without its trailing zero values.
func (a Activity) trace(ctx *sim.Context) {
	values := [...]int64{
		int64(a.HostCount), int64(a.Reason), int64(a.Ready), int64(a.Total), int64(a.Utilization),
		int64(a.Source), int64(a.SourceTime),
	}
	valueCount := len(values)
	for valueCount > 0 && values[valueCount-1] == 0 {
		valueCount--
	}
	ctx.Trace(sim.Kind(a.Kind), values[:valueCount]...)
}

// DecodeActivity returns the activity in record, or false if the record is of another kind.
func DecodeActivity(record *sim.Record) (Activity, bool) {
	values := &record.Values
	return Activity{
		Time: record.Time, Kind: RecordKind(record.Kind), HostCount: int(values[0]), Reason: Reason(values[1]),
		Ready: int(values[2]), Total: int(values[3]), Utilization: spec.Ratio(values[4]),
		Source: int(values[5]), SourceTime: sim.Time(values[6]),
	}, RecordKind(record.Kind) >= RecordRestart
}
