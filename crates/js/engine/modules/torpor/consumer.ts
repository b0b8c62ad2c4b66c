// Gives the messages of `torpor:jobs` to a service's `queue` handler. Each is one job, so a batch has one message.

const { Request, Response, URL, exactText, report } = engine;

type Request = InstanceType<typeof Request>;
type Response = InstanceType<typeof Response>;
type Retry = { delaySeconds?: number };

const PATH = "/.queues/";

const done = () => new Response(null, { status: 204 });

function again(why: string, { delaySeconds }: Retry = {}): Response {
  if (delaySeconds !== undefined && !(delaySeconds >= 0 && delaySeconds < Infinity)) {
    throw new TypeError("delaySeconds must be a number, and not below zero");
  }
  return new Response(why, { status: 503, headers: delaySeconds === undefined ? {} : { "retry-after": `${Math.ceil(delaySeconds)}` } });
}

/** The message's own first word counts, then that of its batch, and then how the handler ends. */
async function consume(request: Request, queue: string, handle: (batch: object) => unknown): Promise<Response> {
  const header = (name: string) => request.headers.get(name) ?? "";
  const type = header("content-type");
  const body = await (type.startsWith("application/json") ? request.json() : type.startsWith("text/") ? request.bytes().then(exactText) : request.arrayBuffer());
  const retry = (options?: Retry) => again("the handler asked for a retry", options);
  let own: Response | undefined;
  let ofBatch: Response | undefined;
  const message = {
    id: header("torpor-job"),
    timestamp: new Date(Number(header("queued-at")) || Date.now()),
    attempts: Number(header("torpor-attempt")),
    body,
    ack: () => void (own ??= done()),
    retry: (options?: Retry) => void (own ??= retry(options)),
  };
  try {
    await handle({
      queue,
      messages: [message],
      ackAll: () => void (ofBatch ??= done()),
      retryAll: (options?: Retry) => void (ofBatch ??= retry(options)),
    });
  } catch (error) {
    report(error);
    ofBatch ??= again("the handler threw: see the service's logs");
  }
  return own ?? ofBatch ?? done();
}

/** `exported` is a default export with `queue`. Gives the service's handler. */
function serve(exported: any): object {
  return {
    fetch(request: Request, env: object, context: object): unknown {
      // No client can send this header.
      const path = request.headers.has("torpor-job") ? new URL(request.url).pathname : "";
      if (path.startsWith(PATH)) {
        return consume(request, decodeURIComponent(path.slice(PATH.length)), (batch) => exported.queue(batch, env, context));
      }
      return exported.fetch ? exported.fetch(request, env, context) : new Response("This service has no fetch handler.\n", { status: 404 });
    },
  };
}

export = { serve };
