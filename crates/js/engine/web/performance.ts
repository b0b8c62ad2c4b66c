// `performance`, with its marks and measures.

import { now } from "./clock.js";

interface Entry {
  name: string;
  entryType: string;
  startTime: number;
  duration: number;
  detail: unknown;
}

type Point = string | number;

let entries: Entry[] = [];

function add(entryType: string, name: string, startTime: number, duration: number, detail: unknown = null): Entry {
  entries.push({ name, entryType, startTime, duration, detail });
  return entries.at(-1)!;
}

function clear(entryType: string, name?: string): void {
  entries = entries.filter((it) => it.entryType !== entryType || it.name !== (name ?? it.name));
}

function timeOf(point: Point | undefined): number | undefined {
  if (typeof point !== "string") {
    return point;
  }
  const mark = entries.findLast((it) => it.entryType === "mark" && it.name === point);
  if (!mark) {
    throw new DOMException(`there is no mark ${point}`, "SyntaxError");
  }
  return mark.startTime;
}

export const performance = {
  now,
  timeOrigin: 0,
  mark: (name: string, options?: Partial<Entry>) => add("mark", name, options?.startTime ?? now(), 0, options?.detail),
  measure(name: string, from?: Point | { start?: Point; end?: Point; duration?: number; detail?: unknown }, to?: Point): Entry {
    const options = typeof from === "object" ? from : { start: from, end: to };
    const [start, duration] = [timeOf(options.start), options.duration];
    const end = timeOf(options.end) ?? (start === undefined || duration === undefined ? now() : start + duration);
    const length = duration ?? end - (start ?? 0);
    return add("measure", name, start ?? end - length, length, options.detail);
  },
  getEntries: () => [...entries],
  getEntriesByName: (name: string, type?: string) => entries.filter((it) => it.name === name && it.entryType === (type ?? it.entryType)),
  getEntriesByType: (type: string) => entries.filter((it) => it.entryType === type),
  clearMarks: (name?: string) => clear("mark", name),
  clearMeasures: (name?: string) => clear("measure", name),
};
