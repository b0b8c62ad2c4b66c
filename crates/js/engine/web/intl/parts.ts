// The parts of a formatted text.

export interface Part {
  type: string;
  value: string;
  source?: string;
  unit?: string;
}

const PADDED = /^([\p{Zs}\p{Bidi_C}]*)(.*?)([\p{Zs}\p{Bidi_C}]*)$/su;

export function literal(value: string): Part {
  return { type: "literal", value };
}

export function textOfParts(parts: Part[]): string {
  let text = "";
  for (const part of parts) {
    text += part.value;
  }
  return text;
}

/** Puts the lists in place of `{0}` and `{1}`. The pattern's own text gets the type. */
export function fill(pattern: string, lists: Part[][], type = "literal"): Part[] {
  return pattern.split(/\{(\d)\}/).flatMap((piece, at) => (at % 2 ? lists[Number(piece)] : [{ type, value: piece }]));
}

export function fillText(pattern: string, ...texts: string[]): string {
  return pattern.replace(/\{(\d)\}/g, (_, at) => texts[at]);
}

export function from(source: string, parts: Part[]): Part[] {
  return parts.map((it) => ({ ...it, source: it.source ?? source }));
}

/** Joins literals that touch, and drops empty parts. */
export function merged(parts: Part[]): Part[] {
  const all: Part[] = [];
  for (const part of parts.filter((it) => it.value)) {
    const last = all.at(-1);
    if (last?.type === "literal" && part.type === "literal" && last.source === part.source && last.unit === part.unit) {
      last.value += part.value;
    } else {
      all.push({ ...part });
    }
  }
  return all;
}

/** In a number, spaces and marks of direction at the edge of a part are literals. */
export function trimmed(parts: Part[]): Part[] {
  return merged(
    parts.flatMap((part) => {
      const [, before, value, after] = PADDED.exec(part.value)!;
      return part.type === "group" ? [part] : [{ ...part, ...literal(before) }, { ...part, value }, { ...part, ...literal(after) }];
    }),
  );
}
