import { useEffect, useMemo, useState } from "preact/hooks";
import { Chart } from "../components/Chart";
import { Panel } from "../components/layout";
import { formatCompact } from "../format";

const WINDOW_SECONDS = 120;
/** Counters advance in steps, at heartbeats and verdicts, so each rate is a mean over this period. */
const SMOOTHING_SECONDS = 5;

interface Sample {
  time: number;
  total: number;
}

interface RateChartProps<Counter extends string> {
  title: string;
  /** Each new document adds a sample of its cumulative field counter. */
  document: Record<NoInfer<Counter>, number> | undefined;
  counter: Counter;
  color: string;
  minRange?: number;
}

const formatClockTime = (seconds: number) => new Date(1000 * seconds).toTimeString().slice(0, 8);

function computeRates(samples: Sample[]): [number[], (number | null)[]] {
  const rates = samples.map((sample) => {
    const base = samples.findLast(({ time }) => time <= sample.time - SMOOTHING_SECONDS) ?? samples[0]!;
    return base.time < sample.time ? Math.max(0, sample.total - base.total) / (sample.time - base.time) : null;
  });
  const windowStart = (samples.at(-1)?.time ?? Date.now() / 1000) - WINDOW_SECONDS;
  return [
    [windowStart, ...samples.map(({ time }) => time)],
    [null, ...rates],
  ];
}

/** Charts the rate of a counter since the page was opened. */
export function RateChart<Counter extends string>({ title, document, counter, color, minRange }: RateChartProps<Counter>) {
  const [samples, setSamples] = useState<Sample[]>([]);
  useEffect(() => {
    if (!document) return;
    const sample = { time: Date.now() / 1000, total: document[counter] };
    setSamples((previous) => [...previous.filter(({ time }) => time > sample.time - WINDOW_SECONDS), sample]);
  }, [document]);
  const data = useMemo(() => computeRates(samples), [samples]);
  const latestRate = data[1].at(-1);
  return (
    <Panel title={title} detail={latestRate == null ? "measuring…" : <b>{formatCompact(latestRate)}</b>}>
      <Chart
        data={data}
        series={[{ label: title, color, isFilled: true }]}
        formatValue={formatCompact}
        formatTime={formatClockTime}
        minRange={minRange || 10}
      />
    </Panel>
  );
}
