/** Returns a fleet's controllers in display order. Each name is also the CSS class that sets its color. */
export function listControllers(hasMachines?: boolean): string[] {
  return ["autoscaler", "repair", "pusher", ...(hasMachines ? ["node_autoscaler"] : [])];
}

/** Splits an action's kind, such as "autoscaler.scale_up", into "autoscaler" and "scale up". */
export function splitActionKind(kind: string): { controller: string; verb: string } {
  const [controller = "", verb = ""] = kind.split(".");
  return { controller, verb: verb.replaceAll("_", " ") };
}
