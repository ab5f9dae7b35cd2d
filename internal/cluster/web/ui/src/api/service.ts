// The fields that the console reads of the service and config documents.
import type { KeyEdit, RolloutSummary } from "./rollout";

export interface ServiceSummary {
  name: string;
  host_count: number;
  caller_count: number;
}

export interface Service extends ServiceSummary {
  callers: ServiceCall[];
  callees: ServiceCall[];
  changes: (RolloutSummary & { edits: KeyEdit[] | null })[];
}

export interface ServiceCall {
  service: string;
  kind: string;
  share: number;
}

export interface Config extends HostDifferences {
  services: Record<string, Record<string, { value: unknown; origin: string }>>;
  overrides?: { key: string; value: unknown; zone?: string; hosts?: string[]; rollout?: string }[];
}

export interface HostDifferences {
  drift?: HostDifference[];
  drift_count?: number;
  imported_drift_count?: number;
  behind?: HostDifference[];
  behind_count?: number;
}

export interface HostDifference {
  host: string;
  service: string;
  /** The newest import reports this drift for the whole service. */
  imported?: boolean;
  keys?: { key: string; desired: unknown; held?: unknown }[];
  error?: string;
}
