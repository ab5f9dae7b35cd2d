/** The controllers in display order. Each name is also the CSS class that sets its color. */
export const CONTROLLERS = ["autoscaler", "repair", "pusher"];

/** Splits an action's kind, such as "autoscaler.scale_up", into "autoscaler" and "scale up". */
export function splitActionKind(kind: string): { controller: string; verb: string } {
  const [controller = "", verb = ""] = kind.split(".");
  return { controller, verb: verb.replaceAll("_", " ") };
}
