import { render } from "preact";
import { useLayoutEffect } from "preact/hooks";
import type { Identity } from "./api/cluster";
import { loadCookieKey, SIGN_IN_EVENT, signOut } from "./api/request";
import { useResource } from "./api/resource";
import { ClusterPage } from "./cluster/ClusterPage";
import { ActionProvider } from "./components/ActionButton";
import { IdentityContext } from "./identity";
import { ApprovalListPage } from "./rehearsals/ApprovalListPage";
import { QueuePage } from "./rehearsals/QueuePage";
import { RehearsalPage } from "./rehearsals/RehearsalPage";
import { HaltProvider } from "./rollouts/HaltButton";
import { OutcomeListPage } from "./rollouts/Outcomes";
import { RolloutListPage } from "./rollouts/RolloutListPage";
import { RolloutPage } from "./rollouts/RolloutPage";
import { useRoute, useWindowValue } from "./routing";
import { ScanPage } from "./scan/ScanPage";
import { ScenarioPage } from "./scenario/ScenarioPage";
import { ServiceListPage } from "./services/ServiceListPage";
import { ServicePage } from "./services/ServicePage";
import { SignInPage } from "./SignInPage";

const SECTION_TITLES = {
  rehearsals: "Rehearsals",
  approvals: "Approvals",
  rollouts: "Rollouts",
  services: "Services",
  scan: "Scan",
  cluster: "Cluster",
};

function selectPage([section, id, scenario, service = ""]: string[]) {
  if (section === "approvals") return <ApprovalListPage />;
  if (section === "cluster") return <ClusterPage />;
  if (section === "rollouts" && id === "outcomes") return <OutcomeListPage />;
  if (section === "rollouts") return id ? <RolloutPage id={id} /> : <RolloutListPage />;
  if (section === "services") return id ? <ServicePage name={id} /> : <ServiceListPage />;
  if (section === "scan") return <ScanPage id={id} />;
  if (id && scenario) return <ScenarioPage rehearsalId={id} scenarioName={scenario} service={service} />;
  return id ? <RehearsalPage id={id} /> : <QueuePage />;
}

function Layout({ route }: { route: string[] }) {
  const identity = useResource<Identity>("/v1/identity").data;
  const pageKey = route.slice(0, 3).join("/");
  useLayoutEffect(() => {
    // The next Tab key then reaches the new page's first control.
    document.querySelector("main")!.focus();
    scrollTo(0, 0);
  }, [pageKey]);
  return (
    <IdentityContext.Provider value={identity}>
      <nav>
        <a class="brand" href="#/">
          <img src="/assets/icon.svg" alt="" />
          twin
        </a>
        <div class="sections">
          {Object.entries(SECTION_TITLES).map(([section, title]) => (
            <a href={`#/${section}`} aria-current={section === (route[0] || "rehearsals") ? "page" : undefined}>
              {title}
            </a>
          ))}
        </div>
        <span class="identity">
          {identity?.name}
          {identity && identity.name !== identity.role && ` (${[identity.role, ...(identity.teams ?? [])].join(", ")})`}
        </span>
        <button onClick={() => signOut()}>Sign out</button>
      </nav>
      <HaltProvider>
        <main key={pageKey} tabIndex={-1}>
          <ActionProvider>{selectPage(route)}</ActionProvider>
        </main>
      </HaltProvider>
    </IdentityContext.Provider>
  );
}

function Console() {
  const route = useRoute();
  const cookieKey = useWindowValue(loadCookieKey, SIGN_IN_EVENT, "storage");
  if (route[0] === "sign-in") return <SignInPage code={route[1] ?? ""} />;
  return cookieKey ? <Layout key={cookieKey} route={route} /> : <SignInPage />;
}

render(<Console />, document.getElementById("console")!);
