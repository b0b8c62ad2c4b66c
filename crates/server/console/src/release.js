// What a generation holds, as pairs of a name and a value: to be listed, or compared with another's.

import { visible, words } from "./format.js";

/** @param {string} digest */
const shortDigest = (digest) => digest.slice("sha256:".length).slice(0, 12);

/** @param {Revision} revision */
const components = ({ routes }) =>
  routes.map((it) => shortDigest("files" in it ? it.files : it.component)).join("+");

/** As in `torpor history`. @param {Release} release */
export const codeOf = ({ stable, canary }) =>
  components(stable) +
  (canary ? `, canary ${components(canary.revision)} at ${canary.percent}%` : "");

/** @param {Generation} generation */
export const causeOf = ({ cause }) =>
  typeof cause === "string" ? words(cause) : `Rollback to ${cause.rollback_to}`;

/** A schedule's attempts are jobs too. @param {Release} release */
export const runsJobs = ({ stable, canary }) =>
  Boolean(stable.jobs ?? canary?.revision.jobs) || stable.schedules.some((it) => it.attempts > 1);

/** Any fields that have no form of their own, so that none is left out. @param {object} fields @param {(field: string) => string} nameOf */
const others = (fields, nameOf) =>
  Object.entries(fields).map(([field, it]) => [
    nameOf(field),
    it === true ? "on" : !it ? "" : typeof it === "string" ? it : JSON.stringify(it),
  ]);

/** Files and a component can share a prefix. @param {Route} route */
function ofRoute(route) {
  if (!("files" in route)) return [[`Route ${route.prefix}`, route.component]];
  const { prefix, files, fallback, fallback_status, headers, ...rest } = route;
  const name = `Files ${prefix}`;
  return [
    [name, files],
    [`${name} · fallback`, fallback ? `${fallback} (${fallback_status})` : ""],
    ...others(rest, (field) => `${name} · ${words(field).toLowerCase()}`),
    ...Object.entries(headers).map(([header, it]) => [`${name} · header ${header}`, it]),
  ];
}

/** @param {Revision} revision @returns {Map<string, string>} */
function ofRevision({
  routes,
  limits,
  variables,
  secrets,
  capabilities,
  schedules,
  jobs,
  credential_headers,
  ...rest
}) {
  const all = [
    ...routes.flatMap(ofRoute),
    [
      "Limits",
      Object.entries(limits)
        .map((it) => it.join(" "))
        .join(", "),
    ],
    ...Object.entries(variables).map(([name, it]) => [`Variable ${name}`, it || '""']),
    ["Secrets", secrets.join(", ")],
    ...Object.entries(capabilities).map(([name, it]) => [words(name), it.join(", ")]),
    ...schedules.map((it, at) => [
      `Schedule ${at + 1}`,
      `${it.cron} → ${it.path}, jitter ${it.jitter}, grace ${it.grace}` +
        (it.attempts > 1 ? `, attempts ${it.attempts}` : ""),
    ]),
    [
      "Jobs",
      Object.entries(jobs ?? {})
        .map((it) => it.join(" "))
        .join(", "),
    ],
    ["Credential headers", credential_headers ? credential_headers.join(", ") || "(none)" : ""],
    ...others(rest, words),
  ];
  return new Map(all.filter(([, it]) => it).map(([name, it]) => [visible(name), visible(it)]));
}

/** Of a canary, only how it differs from the stable revision. @param {Release | null} release */
export function settingsOf(release) {
  if (!release) return new Map();
  const settings = ofRevision(release.stable);
  if (release.canary) {
    const changed = differences(settings, ofRevision(release.canary.revision));
    settings.set("Canary", `${release.canary.percent}% of the calls`);
    changed.forEach(({ name, is }) => settings.set(`Canary · ${name}`, is ?? "(none)"));
  }
  return settings;
}

/** @param {Map<string, string>} before @param {Map<string, string>} after */
export function differences(before, after) {
  const names = [...new Set([...before.keys(), ...after.keys()])];
  return names
    .map((name) => ({ name, was: before.get(name), is: after.get(name) }))
    .filter((it) => it.was !== it.is);
}
