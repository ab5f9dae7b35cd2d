import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Interaction } from "../api/rehearsal";
import { CausalGraph, formatChain } from "../components/CausalGraph";
import { Panel } from "../components/layout";
import { formatCount, formatNames, formatNumber } from "../format";

/** Draws one of interactions, which must not be empty. */
export function Interactions({ interactions, children }: { interactions: Interaction[]; children?: ComponentChildren }) {
  const [selectedIndex, setSelectedIndex] = useState(0);
  const { chain, cyclic, services, count, control_count: controlCount } = interactions[selectedIndex]!;
  const selector = interactions.length > 1 && (
    <select aria-label="Interaction" onChange={(event) => setSelectedIndex(event.currentTarget.selectedIndex)}>
      {interactions.map((option) => (
        <option>{formatChain(option.chain)}</option>
      ))}
    </select>
  );
  return (
    <Panel title={cyclic ? "Causal loop" : "Causal chain"} detail={selector}>
      <CausalGraph chain={chain} isCyclic={cyclic} />
      <p>
        This occurs <b class="candidate">{formatCount(count, "time")}</b> with the change and {formatNumber(controlCount)} without
        it, most often in {formatNames(services)}. {children}
      </p>
    </Panel>
  );
}
