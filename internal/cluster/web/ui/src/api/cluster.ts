// The fields that the console reads of the cluster documents.
import type { PendingScenario } from "./rehearsal";
import type { HostDifferences } from "./service";

export type Role = "viewer" | "proposer" | "operator";

export interface Identity {
  name: string;
  role: Role;
  teams?: string[];
}

export interface Status extends HostDifferences {
  replicas: { address: string; state: string; term: number; applied_index: number; waiting_for?: string }[];
  queue_depth: number;
  queued_tasks: number;
  running_tasks: number;
  workers: Worker[];
  warnings?: { kind: string; error?: boolean; message: string; detail?: string }[];
  relays: unknown[] | null;
  agent_count: number;
  cpu_seconds: number;
  leader: string;
  error?: { message: string };
}

export interface Worker {
  address: string;
  cores: number;
  running_tasks: number;
  running_partitions: number;
  load: number;
  memory_bytes: number;
  slowdown: number;
  draining?: boolean;
  disk_stalled?: boolean;
  incompatible?: boolean;
}

export interface Activity {
  tasks: RunningTask[];
  events_executed: number;
  rollbacks: number;
}

export interface RunningTask extends PendingScenario {
  rehearsal?: string;
  elapsed_seconds: number;
  peer_count: number;
  rollbacks: number;
}
