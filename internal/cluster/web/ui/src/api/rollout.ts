// The fields that the console reads of the rollout and halt documents.

export interface RolloutSummary {
  id: string;
  status: "running" | "halted" | "complete" | "reverted" | "aborted";
  direction: "forward" | "reverse";
  reason?: string;
  waiting_for?: string;
  rehearsal: string;
  change: string;
  change_name: string;
  started_by: string;
  started_at: string;
  stage_count: number;
  target_host_count: number;
  updated_host_count: number;
  unhealthy_host_count: number;
}

export interface Rollout extends RolloutSummary {
  stages: RolloutStage[];
}

export interface RolloutStage {
  index: number;
  direction: string;
  budget: number;
  host_count: number;
  confirmed_count: number;
  bake_seconds: number;
  started_at: string;
}

export interface Halt {
  id: string;
  rollout?: string;
  all?: boolean;
  committed: boolean;
  created_by?: string;
  created_at?: string;
  agent_count: number;
  confirmed_count: number;
  confirmed_hosts?: string[];
  unconfirmed_hosts?: string[];
}
