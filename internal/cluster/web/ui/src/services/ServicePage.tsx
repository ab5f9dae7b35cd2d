import { encodeUrl } from "../api/request";
import { useResource } from "../api/resource";
import { type KeyEdit } from "../api/rollout";
import type { Config, Service, ServiceCall } from "../api/service";
import { Loaded } from "../components/feedback";
import { PageHeader, Panel } from "../components/layout";
import { Table } from "../components/Table";
import { formatChangeName, formatCount, formatOldValue, formatPercent, formatTimestamp, formatValue } from "../format";
import { RolloutBadges } from "../rollouts/RolloutBadges";
import { getRolloutUrl, getServiceUrl } from "../routing";
import { ScanButton } from "../scan/ScanPage";
import { CurrentConfig } from "./CurrentConfig";

const POLLING = { intervalMilliseconds: 5000 };
const PAGE_SIZE = 10;

const CALL_KIND_DESCRIPTIONS: Record<string, string> = {
  hard: "hard: fails with the callee",
  soft: "soft: waits, survives a failure",
  async: "async: does not wait",
  boot: "boot: needed to start",
};

function Calls({ title, calls }: { title: string; calls: ServiceCall[] }) {
  return (
    <Panel title={title}>
      <Table
        rows={calls}
        pageSize={PAGE_SIZE}
        emptyText="The recording has none."
        columns={[
          { title: "Service", renderCell: (row) => <a href={getServiceUrl(row.service)}>{row.service}</a> },
          { title: "Kind of call", renderCell: (row) => CALL_KIND_DESCRIPTIONS[row.kind] ?? row.kind },
          { title: "Share of the callee's load", renderCell: (row) => formatPercent(row.share), isNumeric: true },
        ]}
      />
    </Panel>
  );
}

function renderEdit(edit: KeyEdit) {
  return (
    <div>
      {edit.key}
      {edit.zone && ` in ${edit.zone}`}: <code class="value">{formatOldValue(edit)}</code> →{" "}
      <code class="value">{formatValue(edit.new)}</code>
    </div>
  );
}

function PastChanges({ service }: { service: Service }) {
  return (
    <Panel title="Past changes" detail={<a href={encodeUrl`#/rehearsals?q=${service.name}`}>Search its rehearsals</a>}>
      <Table
        rows={service.changes}
        pageSize={5}
        emptyText="No rollout has changed this service."
        columns={[
          { title: "Change", renderCell: (row) => <a href={getRolloutUrl(row.id)}>{formatChangeName(row)}</a> },
          { title: "Status", renderCell: (row) => <RolloutBadges rollout={row} /> },
          { title: "Edits", renderCell: (row) => row.edits?.map(renderEdit) },
          { title: "Started by", renderCell: (row) => row.started_by },
          { title: "Started", renderCell: (row) => formatTimestamp(row.started_at) },
        ]}
      />
    </Panel>
  );
}

export function ServicePage({ name }: { name: string }) {
  const resource = useResource<Service>(encodeUrl`/v1/services/${name}`, POLLING);
  const config = useResource<Config>(encodeUrl`/v1/config?service=${name}`, POLLING);
  return (
    <>
      <PageHeader
        title={name}
        description={resource.data && `${formatCount(resource.data.host_count, "host")} in the newest recording`}
        breadcrumbs={[{ title: "Services", url: "#/services" }]}
      >
        {resource.data && <ScanButton service={name} />}
      </PageHeader>
      <Loaded resource={resource}>
        {(service) => (
          <>
            <PastChanges service={service} />
            <div class="columns">
              <div class="stack">
                <Loaded resource={config}>{(loaded) => <CurrentConfig config={loaded} service={name} />}</Loaded>
              </div>
              <div class="stack">
                <Calls title="Callers" calls={service.callers} />
                <Calls title="Callees" calls={service.callees} />
              </div>
            </div>
          </>
        )}
      </Loaded>
    </>
  );
}
