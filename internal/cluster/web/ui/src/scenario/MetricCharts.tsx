import { useMemo } from "preact/hooks";
import type { AlignedData } from "uplot";
import type { Playback } from "../api/rehearsal";
import { Chart } from "../components/Chart";
import { Panel } from "../components/layout";
import { formatNumber, formatPercent, formatVirtualMinute, parseDuration } from "../format";
import type { FaultInterval } from "./faults";

const METRICS = [
  { field: "error_rate", title: "Error rate", formatValue: formatPercent, minRange: 0.01 },
  { field: "hosts", title: "Hosts", formatValue: formatNumber, minRange: 1 },
  { field: "utilization", title: "CPU utilization", formatValue: formatPercent, minRange: 1 },
] as const;

const SERIES = [
  { label: "Candidate", color: "--candidate", isFilled: true },
  { label: "Control", color: "--control" },
];

/** The props of a view of a playback up to a virtual time, in seconds. */
export interface PlaybackViewProps {
  playback: Playback;
  faults: FaultInterval[];
  time: number;
}

function MetricChart({ playback, faults, time, metric }: PlaybackViewProps & { metric: (typeof METRICS)[number] }) {
  const { field, title, formatValue, minRange } = metric;
  const [control, candidate] = [playback.control[field], playback.candidate[field]];
  const [spanSeconds, duration] = [parseDuration(playback.span_length), parseDuration(playback.duration)];
  const isAtEnd = time >= duration;
  const spanIndex = isAtEnd ? control.length : Math.floor(time / spanSeconds);
  const data = useMemo((): AlignedData => {
    // Each mean is drawn at the middle of its span. The first and the last extend to the ends of the window.
    const times = control.map((_, index) => (index * spanSeconds + Math.min(duration, (index + 1) * spanSeconds)) / 2);
    const hideFuture = (values: number[]) => [
      values[0],
      ...values.map((value, index) => (index <= spanIndex ? value : null)),
      isAtEnd ? values.at(-1) : null,
    ];
    return [[0, ...times, duration], hideFuture(candidate), hideFuture(control)];
  }, [playback, spanIndex]);
  const summarizeValues = (values: number[]) => formatValue(values[spanIndex] ?? Math.max(...values));
  const summary = (
    <>
      {isAtEnd ? "peak" : "now"} <b class="candidate">{summarizeValues(candidate)}</b> vs{" "}
      <b class="control">{summarizeValues(control)}</b>
    </>
  );
  return (
    <Panel title={title} detail={summary}>
      <Chart
        data={data}
        series={SERIES}
        formatValue={formatValue}
        formatTime={formatVirtualMinute}
        minRange={Math.max(minRange, ...control, ...candidate)}
        shadedIntervals={faults}
      />
    </Panel>
  );
}

export function MetricCharts(props: PlaybackViewProps) {
  return (
    <div class="charts">
      {METRICS.map((metric) => (
        <MetricChart {...props} metric={metric} />
      ))}
    </div>
  );
}
