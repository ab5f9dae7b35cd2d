import type { ComingStage } from "./api/rollout";
import type { Change, Edit, Violation } from "./api/rehearsal";
import type { KeyEdit } from "./api/rollout";

const UNIT_SECONDS: Record<string, number> = { h: 3600, m: 60, s: 1, ms: 0.001 };
const DISPLAY_UNIT_SECONDS = { days: 86_400, h: 3600, min: 60 };
const NO_BREAK_SPACE = "\u00a0";
const LISTED_NAME_COUNT = 6;
const ROUNDING_ERROR = 1e-9;
const plainNumber = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const compactNumber = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });
const percentage = new Intl.NumberFormat("en", { style: "percent", maximumSignificantDigits: 3 });
const dateAndTime = new Intl.DateTimeFormat(undefined, {
  year: "numeric",
  month: "short",
  day: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  hourCycle: "h23",
  timeZoneName: "short",
});

export const formatNumber = (value: number) => plainNumber.format(value);
export const formatCompact = (value: number) => compactNumber.format(value);
export const formatPercent = (fraction: number) => percentage.format(Math.abs(fraction) < ROUNDING_ERROR ? 0 : fraction);
export const formatTimestamp = (timestamp: string) => dateAndTime.format(new Date(timestamp));
// Rehearsal and rollout IDs have 16 digits, and the CLI needs all of them.
export const formatDigest = (digest: string) => digest.slice(0, 16);
export const formatCount = (count: number, noun: string) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatChangeName = (source: { change: string; change_name: string }) =>
  source.change_name || formatDigest(source.change);

export const formatIdentifier = (identifier: string) => identifier.replaceAll("_", " ");
export const formatValue = (value: unknown) => (value == null ? "(unset)" : JSON.stringify(value));

export function formatOldValue(edit: KeyEdit): string {
  if (edit.old_unknown) return "(unknown)";
  return edit.old == null ? "(not stated)" : formatValue(edit.old);
}

/** Lists the first of names, which are themselves the first of totalCount. */
export function formatNames(names: string[], totalCount = names.length): string {
  const listed = names.slice(0, LISTED_NAME_COUNT);
  return listed.join(", ") + (totalCount > listed.length ? ` and ${formatNumber(totalCount - listed.length)} more` : "");
}

/** Converts a duration in Go syntax to seconds. */
export function parseDuration(text: string): number {
  let seconds = 0;
  for (const [, amount, unit] of text.matchAll(/([\d.]+)(ms|h|m|s)/g)) seconds += Number(amount) * UNIT_SECONDS[unit!]!;
  return seconds;
}

export function formatDuration(seconds: number): string {
  const [unit, unitSeconds] = Object.entries(DISPLAY_UNIT_SECONDS).find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${formatNumber(seconds / unitSeconds)}${NO_BREAK_SPACE}${unit}`;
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
    case "churn":
    case "oscillation":
      return formatNumber(Math.floor(value));
    case "rollout":
      return value > 0 ? "not finished" : "finished";
    case "event_budget":
      return value > 0 ? "exceeded" : "within budget";
    default:
      return formatNumber(value);
  }
}

const CHECK_DESCRIPTIONS: Record<string, string> = {
  failed_requests: "failed requests",
  error_spike: "errors in one of the 3 worst 5-minute periods",
  recovery: "errors in the last 30 minutes",
  churn: "restarts and reimages by repair, and blocked drains, at equal host counts",
  oscillation: "reversals of scaling direction",
  cost: "host time, used or requested",
  rollout: "end of the staged push",
  unlisted_hosts: "hosts beyond max_backends",
  crash_containment: "hosts that a crashing value reaches",
};

export const describeCheck = (check: string) => CHECK_DESCRIPTIONS[check] ?? formatIdentifier(check);

export function formatViolation({ service, check, candidate }: Violation): string {
  return `${service || "fleet"}, ${describeCheck(check)}: ${formatMeasure(check, candidate)}`;
}

function formatEdit({ services, zones, set = {}, multiply = {}, unset = [] }: Edit): string {
  const operations = [
    ...Object.entries(set).map(([key, value]) => `${key} = ${formatValue(value)}`),
    ...Object.entries(multiply).map(([key, factor]) => `${key} × ${factor}`),
    ...unset.map((key) => `unset ${key}`),
  ];
  const scope = (Array.isArray(services) ? services.join(", ") : "all services") + (zones ? ` in ${zones.join(", ")}` : "");
  return `${operations.join(", ") || "no edit"} on ${scope}`;
}

export function formatChange(change: Change): string {
  const upgrades = Object.keys(change.controllers ?? {}).map((controller) => `a new ${controller}`);
  return [...upgrades, ...(change.edits ?? [change]).map(formatEdit)].join("; ");
}

export function formatComingStages(stages: ComingStage[]): string {
  const formatStage = (stage: ComingStage) =>
    `${formatCount(stage.stage_count, "stage")} of ${formatCount(stage.host_count, "host")} (bake ${formatDuration(stage.bake_seconds)})`;
  return stages.map(formatStage).join(", then ");
}
