// In workerd, a response's `Content-Encoding` asks for that encoding, unless it has `encodeBody: "manual"`.
// Packages also set it on bytes that they have packed themselves. So the header stays only if the bytes are what it says.

const { FORMATS, ReadableStream, Response, native } = engine;

type Response = InstanceType<typeof Response>;

const SAMPLE_BYTES = 4096;

/** Some texts begin as Brotli does, which has no magic number. */
function isPacked(format: string, first: Uint8Array): boolean {
  const sample = first.subarray(0, SAMPLE_BYTES);
  try {
    native.coder(format, false)(sample, false);
  } catch {
    return false;
  }
  return format === "brotli" ? engine.exactText(sample).slice(0, -1).includes("\ufffd") : format !== "gzip" || sample[0] === 0x1f;
}

async function truthful(response: Response): Promise<Response> {
  const coding = response.headers.get("content-encoding")?.toLowerCase();
  if (response[engine.INNER].isEncoded || (coding !== "gzip" && coding !== "br") || !response.body) {
    return response;
  }
  const reader = response.body.getReader();
  let first = await reader.read();
  while (first.value?.length === 0) {
    first = await reader.read();
  }
  const pass = (to: any, { done, value }: typeof first) => (done ? to.close() : to.enqueue(value));
  const body = new ReadableStream({ start: (to) => pass(to, first), pull: async (to) => pass(to, await reader.read()), cancel: (reason) => reader.cancel(reason) });
  const copy = new Response(body, response);
  if (!(first.value instanceof Uint8Array && isPacked(FORMATS.get(coding)!, first.value))) {
    copy.headers.delete("content-encoding");
  }
  return copy;
}

export = { truthful };
