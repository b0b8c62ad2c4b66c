// The form that a piece of each component has in a URL.

import { native } from "../native.js";
import { PARTS, URL } from "../urls.js";

export const COMPONENTS = ["protocol", "username", "password", "hostname", "port", "pathname", "search", "hash"] as const;
export type ComponentName = (typeof COMPONENTS)[number];
export type Init = Partial<Record<ComponentName | "baseURL", string>>;

/** The special schemes, with their usual ports. */
export const SPECIAL = new Map(Object.entries({ file: "", ftp: "21", http: "80", https: "443", ws: "80", wss: "443" }));

function afterSetting(name: ComponentName, text: string, scheme = "https"): string {
  const parts = native.set_url_part(`${scheme}://host`, name, text);
  if (!parts) {
    throw new TypeError(`${JSON.stringify(text)} is no ${name}`);
  }
  return parts[PARTS.indexOf(name)];
}

/** None takes an empty text. */
export const encoders = {
  protocol: (text: string) => new URL(`${text}://host`).protocol.slice(0, -1),
  username: (text: string) => afterSetting("username", text),
  password: (text: string) => afterSetting("password", text),
  hostname: (text: string) => afterSetting("hostname", text),
  port: (text: string) => afterSetting("port", text, "plain"),
  pathname: (text: string) => (text.startsWith("/") ? afterSetting("pathname", text) : afterSetting("pathname", `/-${text}`).slice(2)),
  search: (text: string) => afterSetting("search", `?${text}`, "plain").slice(1),
  hash: (text: string) => afterSetting("hash", `#${text}`).slice(1),
};

export function encodeOpaquePath(text: string): string {
  return new URL(`plain:-${text.split(/[?#]/)[0]}-`).pathname.slice(1, -1);
}

export function encodeIpv6(text: string): string {
  if (/[^\da-f[\]:]/i.test(text)) {
    throw new TypeError(`${JSON.stringify(text)} is no part of an IPv6 address`);
  }
  return text.toLowerCase();
}
