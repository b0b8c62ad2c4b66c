// Turns places in the bundle into those in the service's own files, in whatever is logged.

/**
 * From `torpor build`. Each of its lines is a run of the bundle's: `FIRST LINE STEPS`, a tab, and the file unless
 * that is the last run's. A step is a character, whose code less 80 leads from one line's place to the next one's.
 */
let table = "";

export function setLines(given: string): void {
  table = given;
}

function placeOf(wanted: number): string | undefined {
  let [file, found] = ["", ""];
  for (const run of table.split("\n")) {
    if (parseInt(run) > wanted) {
      break;
    }
    [file, found] = [run.slice(run.indexOf("\t") + 1) || file, run];
  }
  const [, first, line, steps] = /^(\d+) (\d+) ([^\t]*)/.exec(found) ?? [];
  const taken = first ? Array.from(steps.slice(0, wanted - Number(first))) : undefined;
  return taken && `${file}:${taken.reduce((sum, step) => sum + step.charCodeAt(0) - 80, Number(line))}`;
}

export function located(text: string): string {
  return table ? text.replace(/(?<=at |\()app\.js:(\d+):\d+/g, (place, line) => placeOf(Number(line)) ?? place) : text;
}
