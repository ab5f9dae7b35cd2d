// The fields that the console reads of the rehearsal documents. Durations are strings in Go syntax.
import type { Approval, ComingStage, KeyEdit, RolloutSummary } from "./rollout";

export interface RehearsalSummary {
  id: string;
  change: string;
  change_name: string;
  snapshot: string;
  status: "queued" | "running" | "incomplete" | "pass" | "fail";
  submitter: string;
  author?: string;
  pull_request?: string;
  has_manifests?: boolean;
  priority: string;
  submitted_at: string;
  scenario_count: number;
  partial?: boolean;
  failed_elsewhere?: boolean;
  needs_approval?: boolean;
  approved?: boolean;
  pending_count?: number;
  elapsed_seconds: number;
  cpu_seconds: number;
  error?: { message: string };
}

export interface RehearsalList {
  rehearsals: RehearsalSummary[];
  next_before?: number;
}

export interface RehearsalOverview {
  tally: string;
  sections: SummarySection[];
  worst_scenario?: string;
  cause?: Interaction;
  coming_stages?: ComingStage[];
  recording_end?: string;
  callers?: string[];
  acceptances?: string[];
  /** By scenario. Verdicts of earlier releases have none. */
  estimates?: Record<string, string>;
}

export interface SummarySection {
  kind: "error" | "edits" | "harm" | "failure" | "remedy" | "evidence" | "other_failures" | "missing";
  title: string;
  lines: string[];
}

export interface Admission {
  refusal?: string;
  needs_approval?: boolean;
  allows_incident?: boolean;
  approval?: Approval;
  approval_scope?: string[];
  superseded?: RolloutSummary[];
  active_rollout?: RolloutSummary;
  ended_rollout?: RolloutSummary;
  ownership?: { awaited_teams?: string[]; approved_by?: string[]; approval_refusal?: string; start_refusal?: string };
  state: string;
}

export interface PendingApproval {
  rehearsal: RehearsalSummary;
  awaited_teams: string[];
  scope?: string[];
}

export interface Rehearsal extends RehearsalSummary {
  edits?: KeyEdit[];
  evidence?: "modelled" | "bounded" | "unverified";
  other_failures?: unknown[];
  verdicts: Verdict[];
  /** The failed scenarios that a narrower envelope or smaller stages may still pass. */
  provisional_failures?: string[];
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

export interface Change extends Edit {
  name?: string;
  edits?: Edit[];
  controllers?: Record<string, unknown>;
}

export interface Edit {
  services?: string | string[];
  zones?: string[];
  unset?: string[];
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
  weakness_count?: number;
  notes?: { message: string }[];
}

export interface Violation {
  check: string;
  service: string;
  control: number;
  candidate: number;
  limit: number;
  /** The index of the pair of runs that has these values. */
  replicate?: number;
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
  has_machines?: boolean;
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

/** A pass without all required scenarios allows no rollout, so it must not look like one that does. */
export function getDisplayStatus(rehearsal: RehearsalSummary): string {
  if (rehearsal.failed_elsewhere) return "failed elsewhere";
  if (rehearsal.status === "pass" && rehearsal.partial) return "partial pass";
  return rehearsal.needs_approval && !rehearsal.approved ? "needs approval" : rehearsal.status;
}

export function hasEnded(rehearsal: RehearsalSummary): boolean {
  return rehearsal.status !== "queued" && rehearsal.status !== "running";
}
