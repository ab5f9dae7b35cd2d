// The fields that the console reads of scans and suggestions.
import type { Change, Scenario, Violation } from "./rehearsal";

export interface SearchState {
  status: "running" | "complete" | "incomplete";
  snapshot: string;
  started_at: string;
  elapsed_seconds: number;
  error?: { message: string };
}

export interface Scan extends SearchState {
  id: string;
  service?: string;
  outdated?: string;
  service_count: number;
  probed_count: number;
  findings: Finding[];
}

export interface Finding {
  service: string;
  services: string[];
  chain: string[] | null;
  cyclic: boolean;
  reasons: string[] | null;
  scenario: Scenario;
  harm: {
    duration_seconds: number;
    recovers: boolean;
    outage_seconds: number;
    repair_count: number;
    reversal_count: number;
    affected_service_count: number;
  };
  fix?: Change;
  fix_description?: string;
  fix_status?: "pass" | "fail" | "incomplete";
  fix_failure?: string;
}

export interface Suggestions extends SearchState {
  rehearsed_count: number;
  suggestions: { description: string; change: Change; evidence?: string; omitted?: OmittedService[] }[];
}

export interface OmittedService {
  service: string;
  scenario: string;
  violation: Violation;
}
