import type { Change, Violation } from "./api/rehearsal";

const UNIT_SECONDS: Record<string, number> = { h: 3600, m: 60, s: 1, ms: 0.001 };
const plainNumber = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const compactNumber = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });
const percentage = new Intl.NumberFormat("en", { style: "percent", maximumSignificantDigits: 3 });
const dateAndTime = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23" });

export const formatNumber = (value: number) => plainNumber.format(value);
export const formatCompact = (value: number) => compactNumber.format(value);
export const formatPercent = (fraction: number) => percentage.format(fraction);
export const formatTimestamp = (timestamp: string) => dateAndTime.format(new Date(timestamp));
// Rehearsal and rollout IDs have 16 digits, and the CLI needs all of them.
export const formatDigest = (digest: string) => digest.slice(0, 16);
export const formatCount = (count: number, noun: string) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatChangeName = (source: { change: string; change_name: string }) =>
  source.change_name || formatDigest(source.change);

/** Converts a duration in Go syntax to seconds. */
export function parseDuration(text: string): number {
  let seconds = 0;
  for (const [, amount, unit] of text.matchAll(/([\d.]+)(ms|h|m|s)/g)) seconds += Number(amount) * UNIT_SECONDS[unit!]!;
  return seconds;
}

export function formatDuration(seconds: number): string {
  if (seconds < 120) return `${formatNumber(seconds)} s`;
  return seconds < 7200 ? `${formatNumber(seconds / 60)} min` : `${formatNumber(seconds / 3600)} h`;
}

/** Formats virtual time as H:MM:SS. */
export function formatVirtualTime(seconds: number): string {
  const padDigits = (value: number) => String(Math.floor(value) % 60).padStart(2, "0");
  return `${Math.floor(seconds / 3600)}:${padDigits(seconds / 60)}:${padDigits(seconds)}`;
}

/** Formats virtual time as H:MM. */
export const formatVirtualMinute = (seconds: number) => formatVirtualTime(seconds).slice(0, -3);

/** Formats a value of a check in that check's unit. */
export function formatMeasure(check: string, value: number): string {
  switch (check) {
    case "failed_requests":
    case "error_spike":
    case "recovery":
      return formatPercent(value);
    case "cost":
      return `${formatNumber(value)} host-hours`;
    case "rollout":
      return value > 0 ? "not finished" : "finished";
    case "event_budget":
      return value > 0 ? "exceeded" : "within budget";
    default:
      return formatNumber(value);
  }
}

export function formatViolation({ service, check, candidate }: Violation): string {
  return `${service || "fleet"}: ${check} ${formatMeasure(check, candidate)}`;
}

export function formatChange({ services, set = {}, multiply = {} }: Change): string {
  const edits = [
    ...Object.entries(set).map(([key, value]) => `${key} = ${value}`),
    ...Object.entries(multiply).map(([key, factor]) => `${key} × ${factor}`),
  ];
  return `${edits.join(", ")} on ${Array.isArray(services) ? services.join(", ") : "all services"}`;
}
