import { useLayoutEffect, useRef } from "preact/hooks";
import uPlot from "uplot";

const HEIGHT_PIXELS = 170;

/** Only data may change after the first render. */
interface ChartProps {
  /** The x values in seconds, and then the values of each series. */
  data: uPlot.AlignedData;
  /** Each color is the name of a CSS custom property. */
  series: { label: string; color: string; isFilled?: boolean }[];
  formatValue: (value: number) => string;
  formatTime: (seconds: number) => string;
  /** The least upper bound of the y axis. */
  minRange: number;
  /** Intervals of x to shade. */
  shadedIntervals?: { start: number; end: number }[];
}

const readColor = (property: string) => getComputedStyle(document.documentElement).getPropertyValue(property);

function shadeIntervals(chart: uPlot, intervals: ChartProps["shadedIntervals"] = []) {
  chart.ctx.save();
  chart.ctx.fillStyle = readColor("--fault");
  // One path is filled once, so overlapping intervals stay translucent.
  chart.ctx.beginPath();
  for (const { start, end } of intervals) {
    const left = chart.valToPos(start, "x", true);
    chart.ctx.rect(left, chart.bbox.top, Math.max(2, chart.valToPos(end, "x", true) - left), chart.bbox.height);
  }
  chart.ctx.fill();
  chart.ctx.restore();
}

function buildOptions({ series, formatValue, formatTime, minRange, shadedIntervals }: ChartProps, width: number): uPlot.Options {
  const axis: uPlot.Axis = {
    stroke: () => readColor("--secondary-text"),
    font: `11px ${getComputedStyle(document.body).fontFamily}`,
    grid: { stroke: () => readColor("--border"), width: 1 },
    ticks: { show: false },
  };
  const formatLegend = (format: (value: number) => string) => (_: uPlot, value: number | null) =>
    value == null ? "" : format(value);
  return {
    width,
    height: HEIGHT_PIXELS,
    cursor: { y: false, drag: { x: false }, sync: { key: "time" } },
    scales: { x: { time: false }, y: { range: (_chart, _min, max) => [0, Math.max(minRange, max ?? 0) * 1.05] } },
    axes: [
      {
        ...axis,
        size: 24,
        space: 24 + 6 * formatTime(0).length,
        incrs: [1, 5, 15, 30, 60, 300, 900, 1800, 3600, 7200],
        values: (_, ticks) => ticks.map(formatTime),
      },
      { ...axis, size: 48, values: (_, ticks) => ticks.map(formatValue) },
    ],
    series: [
      { label: "Time", value: formatLegend(formatTime) },
      ...series.map(({ label, color, isFilled }) => ({
        label,
        width: 2,
        points: { show: false },
        value: formatLegend(formatValue),
        stroke: () => readColor(color),
        fill: isFilled ? () => `${readColor(color)}1c` : undefined,
      })),
    ],
    hooks: { drawAxes: [(chart) => shadeIntervals(chart, shadedIntervals)] },
  };
}

/** A line chart that fills its container's width. The charts of a page share one cursor. */
export function Chart(props: ChartProps) {
  const container = useRef<HTMLDivElement>(null);
  const chart = useRef<uPlot>(null);
  useLayoutEffect(() => {
    const element = container.current!;
    const created = (chart.current = new uPlot(buildOptions(props, element.clientWidth), props.data, element));
    const observer = new ResizeObserver(() => created.setSize({ width: element.clientWidth, height: HEIGHT_PIXELS }));
    observer.observe(element);
    return () => {
      observer.disconnect();
      created.destroy();
    };
  }, []);
  useLayoutEffect(() => chart.current?.setData(props.data), [props.data]);
  return <div class="chart" ref={container} />;
}
