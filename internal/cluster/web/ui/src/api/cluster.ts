// The fields that the console reads of the cluster documents.
import type { PendingScenario } from "./rehearsal";

export interface Identity {
  name: string;
  role: "viewer" | "proposer" | "operator";
}

export interface Status {
  replicas: { address: string; state: string; term: number; applied_index: number; waiting_for?: string }[];
  queue_depth: number;
  queued_tasks: number;
  running_tasks: number;
  workers: Worker[];
  alarms: { change: string; message: string }[];
  quarantines: { controller_digest: string; message: string }[];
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
  memory_bytes: number;
  slowdown: number;
  draining?: boolean;
  standby?: boolean;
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
