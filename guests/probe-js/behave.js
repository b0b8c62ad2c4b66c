// What the JavaScript test guests do. The first segment of the path picks a behaviour, and the
// second is its number.

// Tests overwrite this in the built component, to make services that differ only in data.
const MARK = "mark:________________________________";
const MEBIBYTE = 1 << 20;

let calls = 0;

/**
 * @param {string} behaviour
 * @param {number} number
 * @returns {Promise<string>}
 */
export async function behave(behaviour, number) {
  switch (behaviour) {
    case "counter":
      return String(++calls);
    case "grow":
      return String(new Uint8Array(number * MEBIBYTE).fill(1).length);
    case "sleep":
      await new Promise((resolve) => setTimeout(resolve, number));
      return MARK;
    case "trap":
      return recurse();
    default:
      return MARK;
  }
}

/** @returns {string} */
function recurse() {
  return `${recurse()}.`;
}
