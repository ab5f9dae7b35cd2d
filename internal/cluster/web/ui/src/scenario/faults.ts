import type { Scenario } from "../api/rehearsal";
import { parseDuration } from "../format";

/** The virtual seconds in which an injected fault is active. */
export interface FaultInterval {
  kind: string;
  start: number;
  end: number;
}

export function listFaultIntervals(scenario: Scenario, durationSeconds: number): FaultInterval[] {
  const intervals = (scenario.faults ?? []).map(({ kind, at, duration = "" }) => {
    const start = parseDuration(at);
    const length = kind === "mass_restart" ? 0 : parseDuration(duration) || Infinity;
    return { kind, start, end: Math.min(start + length, durationSeconds) };
  });
  return intervals.filter(({ start }) => start < durationSeconds);
}
