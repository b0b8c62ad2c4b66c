// The parts of the control API's answers that the console reads. docs/openapi.yaml has them all.

interface Page<T> {
  items: T[];
  next: string | null;
}
interface Latency {
  calls: number;
  p50_us: number;
  p99_us: number;
}
interface Point {
  unix_ms: number;
  calls: number;
  problems: Record<string, number>;
  guest_errors: number;
  hang_ups: number;
  total: Latency | null;
  warm: Latency | null;
  wake: Latency | null;
  partial: boolean;
}
interface NodeActivity {
  name: string;
  cells: { total: number; busy: number };
  queued_calls: number;
  wanted_components: number;
  uptime_seconds: number;
  calls: number;
}
interface Activity {
  points: Point[];
  silent: string[];
  nodes: NodeActivity[];
  busiest: { tenant: string; calls: number; problems: number; succeeded: number }[];
  failing_tenants: Failing[];
  failing_services: Failing[];
}
interface Failing {
  tenant: string;
  service?: string;
  failed: number;
  unserved?: number;
}
interface TimeParts {
  queue_us: number;
  wake_us: number;
  guest_us: number;
  host_us: number;
}
interface Ran {
  generation: number | null;
  revision: string | null;
  canary: boolean;
}
interface Summary {
  calls: number;
  failed: number;
  times: { p50_us: number; p99_us: number; mean: TimeParts } | null;
}
interface Stats {
  revisions: (Ran &
    Summary & { statuses: (Summary & { status: number; code: string | null })[] })[];
  silent: string[];
  partial: boolean;
}
interface RequestRecord extends Ran {
  id: string;
  unix_us: number;
  caller: string | null;
  method: string;
  path: string;
  status: number;
  code: string | null;
  detail: string | null;
  replayed: boolean;
  total_us: number;
  parts: TimeParts;
}
interface Requests {
  items: RequestRecord[];
  silent: string[];
}
interface Member {
  name: string;
  zone: string;
  peer: string;
  alive: boolean;
  ready: boolean;
  sick: "disk" | "cpu" | "network" | null;
  unreached: string[];
  membership: string;
  groups: number;
}
interface Group {
  group: number;
  root: boolean;
  leader: string | null;
  replicas: string[];
}
interface Cluster {
  members: Member[];
  groups: Group[];
  moves: number;
}
interface Domain {
  host: string;
  tls: {
    certificate: { source: string; expires_unix_ms: number } | null;
    order: { error: string | null } | null;
  };
}
interface TenantStanding {
  ownership: number;
  state: string;
}
interface TenantStatus {
  state: string;
  quotas: Record<string, number>;
  holdings: { services: number; storage_bytes: number };
  usage: {
    calls: number;
    cpu_us: number;
    request_bytes: number;
    response_bytes: number;
    key_value_operations: number;
    connection_ms: number;
    deliveries: number;
  };
}
interface ServiceSummary {
  name: string;
  generation: number;
  created_unix_ms: number;
  held: boolean;
}
interface AuditEntry {
  unix_ms: number;
  token: string | null;
  action: string;
  service: string | null;
  detail: string;
}
interface Files {
  files: string;
  index: string;
  fallback?: string;
  fallback_status?: number;
  precompressed: boolean;
  headers: Record<string, string>;
}
type Route = { prefix: string } & ({ component: string } | Files);
interface Revision {
  routes: Route[];
  limits: Record<string, string>;
  variables: Record<string, string>;
  capabilities: Record<string, string[]>;
  schedules: { cron: string; path: string; jitter: string; grace: string; attempts: number }[];
  jobs: Record<string, string | number | boolean> | null;
  secrets: string[];
  sticky_header: string | null;
  credential_headers: string[] | null;
  streaming: boolean;
}
interface Job {
  id: string;
  state: string;
  method: string;
  path: string;
  attempts: number;
  attempts_max: number;
  due_unix_ms: number;
  ended_unix_ms: number | null;
  last: { status: number; code: string | null; detail: string } | null;
  request?: { path: string; body?: string; body_base64?: string };
}
interface JobPage extends Page<Job> {
  backlog: Record<"waiting" | "due" | "running" | "dead", number> & {
    oldest_due_unix_ms: number | null;
  };
}
interface Acknowledgment {
  generation: number;
  missing_secrets?: string[];
}
interface Release {
  stable: Revision;
  canary: { percent: number; revision: Revision } | null;
}
interface Generation {
  generation: number;
  cause: string | { rollback_to: number };
  created_unix_ms: number;
  release: Release | null;
}
interface LogLine {
  unix_us: number;
  node: string;
  generation: number;
  call_id: string;
  stream: string;
  text: string;
}
interface Top {
  items: {
    tenant: string;
    service: string | null;
    cpu_us: number;
    calls: number;
    failed: number;
    refused: number;
  }[];
  silent: string[];
  partial: boolean;
}

interface LogGap {
  node: string;
  cause: "overflow" | "restart" | "removed" | "expired" | "damaged";
}
interface LogPage {
  items: LogLine[];
  gaps: LogGap[];
  more: boolean;
  next: string;
  silent: string[];
}

/** What a page is given. `signal` ends its requests when the user leaves it. */
interface Visit {
  query: URLSearchParams;
  signal: AbortSignal;
}
type Child = Node | string | false | null | undefined;
type Tone = "good" | "warn" | "bad" | "plain";
