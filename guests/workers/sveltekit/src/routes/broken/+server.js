/** @param {{ locals: any }} event */
export function GET({ locals }) {
  // There is none.
  return locals.query();
}
