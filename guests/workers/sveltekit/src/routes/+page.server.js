/** @type {(event: { url: URL }) => { start: number }} */
export const load = ({ url }) => ({ start: Number(url.searchParams.get("start")) });
