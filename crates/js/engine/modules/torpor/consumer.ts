// Gives the messages of `torpor:jobs` to a service's `queue` handler. Each is one job, so a batch has one message.

const { QUEUES, Response, URL, exactText, report } = engine;

type Request = InstanceType<typeof engine.Request>;
type Response = InstanceType<typeof Response>;
type Retry = { delaySeconds?: number };

function again(why: string, { delaySeconds }: Retry = {}): Response {
  if (delaySeconds !== undefined && !(delaySeconds >= 0 && delaySeconds < Infinity)) {
    throw new TypeError("delaySeconds must be a number, and not below zero");
  }
  return new Response(why, { status: 503, headers: delaySeconds === undefined ? {} : { "retry-after": `${Math.ceil(delaySeconds)}` } });
}

/** Only the first `answer` counts. It leaves at once, so no limit that the handler meets afterwards can undo it. */
async function consume(exported: any, request: Request, env: object, context: object, answer: (response: Response) => void): Promise<void> {
  const header = (name: string) => request.headers.get(name) ?? "";
  const queue = decodeURIComponent(new URL(request.url).pathname.slice(QUEUES.length));
  const type = header("content-type");
  const body = await (type.startsWith("application/json") ? request.json() : type.startsWith("text/") ? request.bytes().then(exactText) : request.arrayBuffer());
  const ack = () => answer(new Response(null, { status: 204 }));
  const retry = (options?: Retry) => answer(again("the handler asked for a retry", options));
  const message = {
    id: header("torpor-job"),
    timestamp: new Date(Number(header("queued-at")) || Date.now()),
    attempts: Number(header("torpor-attempt")),
    body,
    ack,
    retry,
  };
  try {
    await exported.queue({ queue, messages: [message], ackAll: ack, retryAll: retry }, env, context);
    ack();
  } catch (error) {
    report(error);
    answer(again("the handler threw: see the service's logs"));
  }
}

export = { consume };
