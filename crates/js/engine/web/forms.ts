// `FormData`, and its two encodings as a body.

import { Blob, File } from "./blobs.js";
import { native } from "./native.js";
import { ENTRIES, entriesOf, Pairs, valuesNamed, withOnly } from "./pairs.js";
import { exactText, INNER, joined, textOf, utf8 } from "./values.js";

type Value = string | File;

const PARAMETER = /\s*;\s*([-\w*]+)\s*=\s*(?:"([^"]*)"|([^";\s]*))/gy;
const ESCAPED_PARAMETER = /\s*;\s*([-\w*]+)\s*=\s*(?:"((?:\\.|[^"\\])*)"|([^";\s]*))/gsy;

function valueOf(value: unknown, fileName: unknown): Value {
  if (!(value instanceof Blob)) {
    return textOf(value);
  }
  return value instanceof File && fileName === undefined ? value : new File([value], fileName === undefined ? "blob" : fileName, value);
}

export class FormData extends Pairs<Value> {
  #list: [string, Value][] = [];

  constructor(element?: unknown) {
    super();
    if (element !== undefined) {
      throw new TypeError("a FormData starts empty: add to it with append");
    }
  }

  [ENTRIES](): IteratorObject<[string, Value]> {
    return entriesOf(() => this.#list);
  }

  get(name: unknown): Value | null {
    return valuesNamed(this.#list, textOf(name))[0] ?? null;
  }

  getAll(name: unknown): Value[] {
    return valuesNamed(this.#list, textOf(name));
  }

  has(name: unknown): boolean {
    return this.get(name) !== null;
  }

  append(name: unknown, value: unknown, fileName?: unknown): void {
    this.#list.push([textOf(name), valueOf(value, fileName)]);
  }

  set(name: unknown, value: unknown, fileName?: unknown): void {
    this.#list = withOnly(this.#list, textOf(name), valueOf(value, fileName));
  }

  delete(name: unknown): void {
    this.#list = this.#list.filter((pair) => pair[0] !== textOf(name));
  }
}

export function writeForm(form: FormData): { bytes: Uint8Array; type: string } {
  const withCrlf = (text: string) => text.replace(/\r\n?|\n/g, "\r\n");
  const quoted = (text: string) => `"${text.replace(/[\n\r"]/g, encodeURIComponent)}"`;
  const parts = [...form].map(([name, value]) => {
    const head = `Content-Disposition: form-data; name=${quoted(withCrlf(name))}`;
    return typeof value === "string"
      ? [`${head}\r\n\r\n${withCrlf(value)}`]
      : [`${head}; filename=${quoted(value.name)}\r\nContent-Type: ${value.type || "application/octet-stream"}\r\n\r\n`, value];
  });
  // No content can hold its own digest.
  const boundary = native.digest("SHA-256", new Blob(parts.flat())[INNER]).toHex().slice(0, 40);
  const whole = new Blob([...parts.flatMap((part) => [`--${boundary}\r\n`, ...part, "\r\n"]), `--${boundary}--\r\n`]);
  return { bytes: whole[INNER], type: `multipart/form-data; boundary=${boundary}` };
}

/** `type` is in its normal form. */
export function readForm(bytes: Uint8Array, type: string): FormData {
  const form = new FormData();
  const boundary = /^multipart\/form-data(?:;.*)?;boundary=(?:"([^"]+)"|([^;]+))/.exec(type);
  if (boundary) {
    partsOf(bytes, boundary[1] ?? boundary[2]).forEach((part) => form.append(...readPart(part)));
  } else if (type.split(";")[0] === "application/x-www-form-urlencoded") {
    native.parse_query(exactText(bytes)).forEach((pair) => form.append(...pair));
  } else {
    throw new TypeError("the content-type is not that of a form");
  }
  return form;
}

/** Each starts with the rest of its boundary's line, and ends with the line break before the next. */
function partsOf(bytes: Uint8Array, boundary: string): Uint8Array[] {
  const [whole, edge] = [joined([utf8("\r\n"), bytes]), utf8(`\r\n--${boundary}`)];
  const starts = native.find_all(whole, edge).map((at) => at + edge.length);
  const last = starts.at(-1) ?? whole.length;
  if (native.decode(whole.subarray(last, last + 2)) !== "--") {
    throw new TypeError("the form lacks its last boundary");
  }
  return starts.slice(1).map((next, at) => whole.subarray(starts[at], next - edge.length + 2));
}

/** Browsers leave a backslash as it is, and some libraries escape a quote with one. A list is read in the first way that fits all of it. */
function parametersOf(list: string): Map<string, string> {
  for (const pattern of [PARAMETER, ESCAPED_PARAMETER]) {
    if (/^[;\s]*$/.test(list.replace(pattern, ""))) {
      const unquoted = (text: string) => (pattern === PARAMETER ? text : text.replace(/\\(["\\])/g, "$1")).replace(/%(0A|0D|22)/g, unescape);
      return new Map(list.matchAll(pattern).map(([, key, quoted, plain]) => [key.toLowerCase(), unquoted(quoted ?? plain)]));
    }
  }
  throw new TypeError("a part of the form has a content-disposition that cannot be read");
}

/** Node undoes no other encoding either. */
function decoded(content: Uint8Array, encoding?: string): Uint8Array {
  return encoding?.toLowerCase() === "base64" ? Uint8Array.fromBase64(native.decode(content)) : content;
}

function readPart(part: Uint8Array): [string, Value] {
  const [headEnd = 0] = native.find_all(part, utf8("\r\n\r\n"));
  const lines = native.decode(part.subarray(0, headEnd)).split(/\r\n(?![ \t])/);
  const field = (name: string) => lines.find((it) => it.toLowerCase().startsWith(name))?.slice(name.length).trim();
  const given = parametersOf(/^form-data(.*)/is.exec(field("content-disposition:") ?? "")?.[1] ?? "");
  const [name, extended] = [given.get("name"), given.get("filename*")];
  const fileName = extended ? decodeURIComponent(extended.replace(/^[^']*'[^']*'/, "")) : given.get("filename");
  if (name === undefined) {
    throw new TypeError("a part of the form has no name");
  }
  const content = decoded(part.subarray(headEnd + 4, -2), field("content-transfer-encoding:"));
  return [name, fileName === undefined ? exactText(content) : new File([content], fileName, { type: field("content-type:") ?? "text/plain" })];
}
