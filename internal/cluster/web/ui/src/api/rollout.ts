// The fields that the console reads of the rollout and halt documents.
import { encodeUrl } from "./request";

export interface RolloutSummary {
  id: string;
  status: "running" | "halted" | "complete" | "reverted" | "aborted";
  phase: string;
  state: string;
  direction: "forward" | "reverse";
  reason?: string;
  harm?: string;
  incident?: string;
  waiting_for?: string;
  catching_up?: boolean;
  rehearsal: string;
  change: string;
  change_name: string;
  started_by: string;
  started_at: string;
  stage_count: number;
  target_host_count: number;
  updated_host_count: number;
  unhealthy_host_count: number;
  halts: { id: string; rollout?: string }[];
}

export interface Rollout extends RolloutSummary {
  stages: RolloutStage[];
  edits?: KeyEdit[];
  approval?: Approval;
  envelope?: Envelope;
  /** Replaces the rehearsal's fitted envelopes, because a stage has passed only with these. */
  narrowed?: { envelope: Envelope; service_envelopes?: Record<string, Envelope> };
  next_step: string;
  coming_stages?: ComingStage[];
  health?: HealthCheck[];
  unmeasured?: string[];
  unchecked_host_count?: number;
  host_problems?: { host: string; service: string; problem: string; error?: string }[];
  host_problem_count?: number;
}

export interface Envelope {
  cpu_cost: number;
  startup_time: number;
}

export interface KeyEdit {
  service: string;
  zone?: string;
  key: string;
  old?: unknown;
  old_unknown?: boolean;
  new?: unknown;
}

export interface Approval {
  reason: string;
  approved_by: string;
  expires_at: string;
}

export interface HealthCheck {
  check: string;
  service?: string;
  measured: number;
  allowed: number;
}

export interface HistoryEvent {
  time: string;
  action: string;
  actor: string;
  rollout?: string;
  rehearsal?: string;
  detail?: string;
}

export interface RolloutStage {
  index: number;
  direction: string;
  budget: number;
  host_count: number;
  confirmed_count: number;
  bake_seconds: number;
  started_at: string;
  catch_up?: boolean;
  hosts?: string[];
}

export interface Halt {
  id: string;
  rollout?: string;
  all?: boolean;
  committed: boolean;
  cleared: boolean;
  overridden?: boolean;
  incident_rollouts?: string[];
  reason?: string;
  created_by?: string;
  created_at?: string;
  agent_count: number;
  confirmed_count: number;
  confirmed_hosts?: string[];
  unconfirmed_hosts?: string[];
}

export const isActive = ({ status }: RolloutSummary) => status === "running" || status === "halted";

/** Returns the path of an action that the server refuses unless the rollout still has this state. */
export const getActionPath = ({ id, state }: RolloutSummary, action: "abort" | "resume" | "revert") =>
  encodeUrl`/v1/rollouts/${id}/${action}?expected_state=${state}`;

/** Consecutive stages of one size. */
export interface ComingStage {
  stage_count: number;
  host_count: number;
  bake_seconds: number;
}
