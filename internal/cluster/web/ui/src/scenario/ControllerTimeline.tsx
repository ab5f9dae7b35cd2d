import { useMemo } from "preact/hooks";
import type { Action } from "../api/rehearsal";
import { Panel } from "../components/layout";
import { formatCount, formatVirtualMinute, formatVirtualTime, parseDuration } from "../format";
import { listControllers, splitActionKind } from "../controllers";
import type { PlaybackViewProps } from "./MetricCharts";

const AXIS_INTERVAL_COUNT = 6;
const RUNS = ["candidate", "control"] as const;

function describeAction({ time, kind, hosts, observation }: Action): string {
  return `${formatVirtualTime(parseDuration(time))} ${kind}, ${formatCount(hosts, "host")}${observation && `: ${observation}`}`;
}

function renderTracks({ playback, faults }: Omit<PlaybackViewProps, "time">) {
  const duration = parseDuration(playback.duration);
  const getOffset = (seconds: number) => `${(100 * seconds) / duration}%`;
  const faultTracks = [...new Set(faults.map(({ kind }) => kind))].map((kind, index) => (
    <div class="track-group">
      <b>{index === 0 && "faults"}</b>
      <span>{kind}</span>
      <div class="track">
        {faults
          .filter((fault) => fault.kind === kind)
          .map(({ start, end }) => (
            <i class="fault" style={{ left: getOffset(start), width: getOffset(end - start) }} />
          ))}
      </div>
    </div>
  ));
  // The platform evicts instances for repair and maintenance, and keeps them pending.
  const controllerTracks = [...listControllers(playback.has_machines), ...(playback.has_machines ? ["platform"] : [])].map(
    (controller) => {
      const listActions = (run: (typeof RUNS)[number]) =>
        playback[run].actions.filter(({ kind }) => splitActionKind(kind).controller === controller);
      const maxHostCount = Math.max(1, ...RUNS.flatMap(listActions).map(({ hosts }) => hosts));
      const renderMark = (action: Action) => (
        <i
          title={describeAction(action)}
          style={{ left: getOffset(parseDuration(action.time)), height: `${35 + (65 * action.hosts) / maxHostCount}%` }}
        />
      );
      return (
        <div class={`track-group ${controller}`}>
          <b>{controller.replace("_", " ")}</b>
          {RUNS.map((run) => (
            <>
              <span>{run}</span>
              <div class="track" data-run={run}>
                {listActions(run).map(renderMark)}
              </div>
            </>
          ))}
        </div>
      );
    },
  );
  return (
    <>
      {faultTracks}
      {controllerTracks}
    </>
  );
}

/** One mark per controller action. Its height grows with the number of hosts. */
export function ControllerTimeline({ playback, faults, time }: PlaybackViewProps) {
  const duration = parseDuration(playback.duration);
  const tracks = useMemo(() => renderTracks({ playback, faults }), [playback, faults]);
  const latest = playback.candidate.actions.findLast((action) => parseDuration(action.time) <= time);
  const detail =
    time < duration
      ? latest && describeAction(latest)
      : "Taller marks affect more hosts. Hover over one, or move the time slider, for what the controller saw.";
  return (
    <Panel title="Controller actions" detail={detail}>
      <div class="timeline">
        {tracks}
        <div class="axis">
          {Array.from({ length: AXIS_INTERVAL_COUNT + 1 }, (_, index) => (
            <span>{formatVirtualMinute((duration * index) / AXIS_INTERVAL_COUNT)}</span>
          ))}
        </div>
        {time < duration && (
          <div class="overlay">
            <div class="future" style={{ left: `${(100 * time) / duration}%` }} />
          </div>
        )}
      </div>
    </Panel>
  );
}
