package api

import "github.com/kobaltline/twin/api/spec"

// ServiceSummary describes a service of the newest recording.
type ServiceSummary struct {
	Name string `json:"name"`
	// HostCount counts the hosts at the end of the recording.
	HostCount   int `json:"host_count"`
	CallerCount int `json:"caller_count"`
}

// ServiceList holds services, sorted by name.
type ServiceList struct {
	Services []ServiceSummary `json:"services"`
}

// Service is the body of GET /v1/services/{name}.
type Service struct {
	ServiceSummary
	// Callers and Callees are sorted by descending share.
	Callers []ServiceCall `json:"callers"`
	Callees []ServiceCall `json:"callees"`
	// Changes holds the newest 100 rollouts that edit the service, newest first.
	Changes []ServiceChange `json:"changes"`
}

// ServiceCall is an edge of the call graph. Service is its other end.
type ServiceCall struct {
	Service string `json:"service"`
	Kind    string `json:"kind"`
	// Share is the fraction of the callee's demand that comes from the caller.
	Share spec.Ratio `json:"share"`
}

// ServiceChange is a rollout with its edits of one service.
type ServiceChange struct {
	RolloutSummary
	Edits []KeyEdit `json:"edits"`
}
