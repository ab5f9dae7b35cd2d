import type { ComponentChildren } from "preact";
import { useMemo } from "preact/hooks";
import type { Playback, Scenario } from "../api/rehearsal";
import { formatVirtualTime, parseDuration } from "../format";
import { SPEEDS, usePlaybackClock } from "./clock";
import { ControllerTimeline } from "./ControllerTimeline";
import { listFaultIntervals } from "./faults";
import { MetricCharts } from "./MetricCharts";

/** Jumping to the first divergence starts this many virtual seconds before it. */
const LEAD_SECONDS = 60;

/** The charts and the timeline of one service under a common clock. Its children go in the toolbar. */
export function Player({
  playback,
  scenario,
  children,
}: {
  playback: Playback;
  scenario: Scenario;
  children: ComponentChildren;
}) {
  const duration = parseDuration(playback.duration);
  const clock = usePlaybackClock(duration);
  const faults = useMemo(() => listFaultIntervals(scenario, duration), [scenario, duration]);
  const divergence = playback.first_divergence;
  return (
    <>
      <div class="panel toolbar">
        {children}
        <button class="primary" onClick={clock.togglePlaying}>
          {clock.isPlaying ? "Pause" : "Play"}
        </button>
        <select
          aria-label="Playback speed"
          value={clock.speed}
          onChange={(event) => clock.setSpeed(Number(event.currentTarget.value))}
        >
          {SPEEDS.map((speed) => (
            <option value={speed}>{speed}×</option>
          ))}
        </select>
        <input
          type="range"
          aria-label="Virtual time"
          max={duration}
          value={clock.time}
          onInput={(event) => clock.seekTo(event.currentTarget.valueAsNumber)}
        />
        <span role="timer">{formatVirtualTime(clock.time)}</span>
        {divergence && (
          <button onClick={() => clock.seekTo(Math.max(0, parseDuration(divergence.time) - LEAD_SECONDS))}>
            Go to first divergence
          </button>
        )}
      </div>
      <p class="secondary">
        The <b class="candidate">candidate</b> run has the change, and the <b class="control">control</b> run does not. Both have
        the same faults, which are shaded. Times count from the start of the recording.
      </p>
      <MetricCharts key={playback.service} playback={playback} faults={faults} time={clock.time} />
      <ControllerTimeline playback={playback} faults={faults} time={clock.time} />
    </>
  );
}
