import { createContext } from "preact";
import type { Identity } from "./api/cluster";

/** The signed-in user, once loaded. It only selects the buttons to enable: the server checks every request. */
export const IdentityContext = createContext<Identity | undefined>(undefined);
