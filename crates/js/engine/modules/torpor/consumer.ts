// Gives the messages of `torpor:jobs` to a service's `queue` handler. Each is one job, so a batch has one message.

const { QUEUES, Response, URL, exactText, report } = engine;
const clones: typeof import("./clones.js") = require("torpor:clones");

type Request = InstanceType<typeof engine.Request>;
type Response = InstanceType<typeof Response>;
type Retry = { delaySeconds?: number };
/** A Worker's queue has these where they differ from the service's. */
type Limits = { retries?: number; delay?: number };

const PAUSE_SECONDS_MAX = 3600;

/** With a 400, the job is dead at once. */
function again(why: string, attempts: number, { retries = Infinity, delay }: Limits, options?: Retry): Response {
  const delaySeconds = options?.delaySeconds === undefined ? delay && Math.min(delay * 2 ** (attempts - 1), PAUSE_SECONDS_MAX) : options.delaySeconds;
  if (delaySeconds !== undefined && !(delaySeconds >= 0 && delaySeconds < Infinity)) {
    throw new TypeError("delaySeconds must be a number, and not below zero");
  }
  return new Response(why, { status: attempts > retries ? 400 : 503, headers: delaySeconds === undefined ? {} : { "retry-after": `${Math.ceil(delaySeconds)}` } });
}

function bodyOf(request: Request, type: string): Promise<unknown> {
  if (type === clones.TYPE) {
    return request.text().then(clones.read);
  }
  return type.startsWith("application/json") ? request.json() : type.startsWith("text/") ? request.bytes().then(exactText) : request.arrayBuffer();
}

/** Only the first `answer` counts. It leaves at once, so no limit that the handler meets afterwards can undo it. */
async function consume(exported: any, request: Request, env: object, context: object, answer: (response: Response) => void): Promise<void> {
  const header = (name: string) => request.headers.get(name) ?? "";
  const queue = decodeURIComponent(new URL(request.url).pathname.slice(QUEUES.length));
  const body = await bodyOf(request, header("content-type"));
  const [attempts, limits] = [Number(header("torpor-attempt")), exported[engine.INNER]?.get(queue) ?? {}];
  const ack = () => answer(new Response(null, { status: 204 }));
  const retry = (options?: Retry) => answer(again("the handler asked for a retry", attempts, limits, options));
  const message = {
    id: header("torpor-job"),
    timestamp: new Date(Number(header("queued-at")) || Date.now()),
    attempts,
    body,
    ack,
    retry,
  };
  try {
    await exported.queue({ queue, messages: [message], ackAll: ack, retryAll: retry }, env, context);
    ack();
  } catch (error) {
    report(error);
    answer(again("the handler threw: see the service's logs", attempts, limits));
  }
}

export = { consume };
