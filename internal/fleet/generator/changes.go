package generator

import "fmt"

// formatSampleChanges returns the files of the changes directory by relative path.
func formatSampleChanges(services []*serviceTraits) map[string]string {
	hub := "[" + services[0].name + "]"
	targets := map[role]string{roleSafe: hub}
	for _, service := range services {
		targets[service.role] = "[" + service.name + "]"
	}
	changes := []struct{ name, comment, services, edit string }{
		{"safe", "Two more worker threads cost 1% more CPU per request.", targets[roleSafe], "set: {worker_threads: 18}"},
		{"slow-start", "Preloading a cache makes a start outlast repair's startup grace.", targets[roleSlowStart], "set: {startup_time: 240s}"},
		{"memory-leak", "A leak ends the process after 20 minutes of uptime.", targets[roleSafe], "set: {crash_after: 20m}"},
		{"hub-cheaper", "The service with the most callers gets 2% cheaper.", hub, "multiply: {cpu_cost: 0.98}"},
		{"fleet-wide", "A library upgrade makes every service 1% cheaper.", "all", "multiply: {cpu_cost: 0.99}"},
	}
	files := map[string]string{}
	for _, change := range changes {
		files["changes/"+change.name+".yaml"] = fmt.Sprintf("# %s\nname: %s\nservices: %s\n%s\n",
			change.comment, change.name, change.services, change.edit)
	}
	return files
}
