// The fields that the console reads of the outcome documents.

export interface Comparison {
  predicted: number;
  recorded: number;
}

export interface ServiceOutcome {
  service: string;
  demand_factor?: number;
  utilization?: Comparison;
  error_rate?: Comparison;
  restarts: Comparison;
  hosts: Comparison;
}

export interface MeanError {
  mean: number;
  count: number;
}

export interface Precision {
  service_count: number;
  utilization: MeanError;
  error_rate: MeanError;
  restarts: MeanError;
  hosts: MeanError;
}

export interface Outcome {
  rollout: string;
  change_name?: string;
  completed_at: string;
  status: "pending" | "no_harm" | "harmed";
  compared_until?: string;
  precision: Precision;
  services?: ServiceOutcome[];
  harms?: { description: string }[];
}

export interface OutcomeList {
  precision: Precision;
  outcomes: Outcome[];
}
