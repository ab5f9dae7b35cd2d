// The fields that the console reads of the rehearsal documents. Durations are strings in Go syntax.

export interface RehearsalSummary {
  id: string;
  change: string;
  change_name: string;
  snapshot: string;
  status: "queued" | "running" | "incomplete" | "pass" | "fail";
  submitter: string;
  priority: string;
  submitted_at: string;
  scenario_count: number;
  pending_count?: number;
  elapsed_seconds: number;
  cpu_seconds: number;
  error?: { message: string };
}

export interface Rehearsal extends RehearsalSummary {
  missing_required: string[];
  verdicts: Verdict[];
  pending?: PendingScenario[];
}

export interface PendingScenario {
  scenario: string;
  worker?: string;
  runs_completed: number;
  gvt_fraction: number;
}

export interface RehearsalInput {
  change: Change;
  scenarios: Scenario[];
}

export interface Change {
  services: string | string[];
  set?: Record<string, unknown>;
  multiply?: Record<string, number>;
}

export interface Scenario {
  name: string;
  description?: string;
  change?: string;
  faults?: { kind: string; at: string; duration?: string }[];
}

export interface Verdict {
  scenario: string;
  result: "pass" | "fail";
  trace_digest: string;
  replicates: number;
  violations: Violation[];
  violation_count: number;
  interactions: Interaction[];
  weaknesses?: { check: string; service: string; control: number }[];
  notes?: { message: string }[];
}

export interface Violation {
  check: string;
  service: string;
  control: number;
  candidate: number;
  limit: number;
}

export interface Interaction {
  chain: string[];
  cyclic: boolean;
  services: string[];
  count: number;
  control_count: number;
}

export interface Playback {
  service: string;
  duration: string;
  span_length: string;
  control: ServiceHistory;
  candidate: ServiceHistory;
  first_divergence: { time: string; service: string; control: string; candidate: string } | null;
  timeline: Action[];
  affected_services: { service: string; control_error_rate: number; candidate_error_rate: number }[];
  affected_service_count: number;
}

export interface ServiceHistory {
  error_rate: number[];
  hosts: number[];
  utilization: number[];
  actions: Action[];
}

export interface Action {
  time: string;
  service: string;
  kind: string;
  hosts: number;
  observation: string;
}

export interface Ablation {
  result: "pass" | "fail";
  removes_failure: boolean;
  violations: Violation[];
}

export function hasEnded(rehearsal: RehearsalSummary): boolean {
  return rehearsal.status !== "queued" && rehearsal.status !== "running";
}
