import { useId } from "preact/hooks";
import { splitActionKind } from "../controllers";

const RADIUS = { x: 200, y: 88 };
const NODE = { width: 124, height: 46 };
const EDGE_GAP = 7;
const EDGE_POINT_COUNT = 120;

interface Point {
  x: number;
  y: number;
}

/** Returns the point of the ellipse at a fraction of a clockwise turn from the top. */
function locatePoint(fraction: number): Point {
  const angle = 2 * Math.PI * fraction;
  return { x: RADIUS.x * Math.sin(angle), y: -RADIUS.y * Math.cos(angle) };
}

/** Returns the SVG points of the arc from the node at index to the next node, without the parts under the nodes. */
function traceEdge(index: number, nodeCount: number): string {
  const nodes = [locatePoint(index / nodeCount), locatePoint((index + 1) / nodeCount)];
  const isOutside = (point: Point, node: Point) =>
    Math.abs(point.x - node.x) > NODE.width / 2 + EDGE_GAP || Math.abs(point.y - node.y) > NODE.height / 2 + EDGE_GAP;
  return Array.from({ length: EDGE_POINT_COUNT }, (_, step) => locatePoint((index + step / EDGE_POINT_COUNT) / nodeCount))
    .filter((point) => nodes.every((node) => isOutside(point, node)))
    .map(({ x, y }) => `${x},${y}`)
    .join(" ");
}

function GraphNode({ kind, center }: { kind: string; center: Point }) {
  const { controller, verb } = splitActionKind(kind);
  return (
    <g class={`node ${controller}`} transform={`translate(${center.x} ${center.y})`}>
      <rect x={-NODE.width / 2} y={-NODE.height / 2} rx={8} {...NODE} />
      <text y={-5} class="controller">
        {controller}
      </text>
      <text y={13} class="verb">
        {verb}
      </text>
    </g>
  );
}

export const formatChain = (chain: string[]) => chain.map((kind) => splitActionKind(kind).verb).join(" → ");

/** Draws a chain of action kinds. An edge points from a cause to its effect. */
export function CausalGraph({ chain, isCyclic }: { chain: string[]; isCyclic: boolean }) {
  const markerId = useId();
  return (
    <svg class="causal-graph neutral" viewBox="-275 -115 550 230" role="img" aria-label={formatChain(chain)}>
      <marker id={markerId} viewBox="0 0 10 10" refX={7} refY={5} markerWidth={6} markerHeight={6} orient="auto">
        <path d="M0 0L10 5L0 10z" />
      </marker>
      {(isCyclic ? chain : chain.slice(1)).map((_, index) => (
        <polyline points={traceEdge(index, chain.length)} marker-end={`url(#${markerId})`} />
      ))}
      {chain.map((kind, index) => (
        <GraphNode kind={kind} center={locatePoint(index / chain.length)} />
      ))}
    </svg>
  );
}
