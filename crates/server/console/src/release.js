// What a generation holds, as pairs of a name and a value: to be listed, or compared with another's.

import { visible, words } from "./format.js";

/** @typedef {[string, string]} Setting */

/** @param {string} digest */
export const shortDigest = (digest) => digest.slice("sha256:".length).slice(0, 12);

/** @param {Generation} generation */
export const causeOf = ({ cause }) =>
  typeof cause === "string" ? words(cause) : `Rollback to ${cause.rollback_to}`;

/** @param {Revision} revision @returns {string[][]} */
const ofRevision = ({
  routes,
  limits,
  variables,
  secrets,
  capabilities,
  schedules,
  sticky_header,
}) => [
  ...routes.map((it) => [`Route ${it.prefix}`, it.component]),
  ...Object.entries(limits).map(([name, it]) => [`Limit ${name}`, it]),
  ...Object.entries(variables).map(([name, it]) => [`Variable ${name}`, it || '""']),
  ...secrets.map((name) => [`Secret ${name}`, "set"]),
  ...Object.entries(capabilities).map(([name, it]) => [words(name), it.join(", ")]),
  ...schedules.map((it, at) => [`Schedule ${at + 1}`, `${it.cron} → ${it.path}`]),
  ["Sticky header", sticky_header ?? ""],
];

/** Each name comes once. @param {Release | null} release @returns {Setting[]} */
export function settingsOf(release) {
  if (!release) return [];
  const stable = ofRevision(release.stable);
  const canary = release.canary
    ? [["share", `${release.canary.percent}%`], ...ofRevision(release.canary.revision)]
    : [];
  const all = [
    ...stable,
    ...canary.map(([name, it]) => [`Canary ${name[0].toLowerCase()}${name.slice(1)}`, it]),
  ];
  return all.filter(([, it]) => it).map(([name, it]) => [visible(name), visible(it)]);
}

/** Names with their old and new values, where those differ. @param {Release | null} from @param {Release | null} to */
export function differences(from, to) {
  const [before, after] = [from, to].map((it) => new Map(settingsOf(it)));
  const names = [...new Set([...before.keys(), ...after.keys()])];
  return names
    .map((name) => ({ name, was: before.get(name), is: after.get(name) }))
    .filter((it) => it.was !== it.is);
}
