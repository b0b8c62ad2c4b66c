// Takes events, and delivers each to every subscriber until that has confirmed it.

export default {
  fetch(request, env) {
    const { pathname, searchParams } = new URL(request.url);
    // Only Torpor sets this header, so no client can reach `deliver`.
    if (request.headers.has("torpor-job")) return deliver(request, searchParams.get("to"), env);
    if (pathname === "/events" && request.method === "POST") return publish(request, env);
    return new Response("POST an event to /events.\n", { status: 404 });
  },
};

// One job for each subscriber, so that one who is down holds up no other.
async function publish(request, env) {
  if (!env.publisher_token || request.headers.get("authorization") !== `Bearer ${env.publisher_token}`) {
    return new Response(null, { status: 401 });
  }
  const id = request.headers.get("event-id");
  if (!id) return new Response("The header Event-Id is missing.\n", { status: 400 });
  const body = await request.text();
  const send = (to) =>
    fetch(`http://self.jobs.torpor.internal/deliver?${new URLSearchParams({ to })}`, {
      method: "POST",
      // With a key, a publisher who repeats an event makes no second delivery.
      headers: { "idempotency-key": `${id}/${to}`, "event-id": id },
      body,
    });
  const answers = await Promise.all(env.subscribers.split(" ").map(send));
  return answers.find((answer) => answer.status !== 202) ?? new Response(null, { status: 202 });
}

// If this throws, as when the subscriber cannot be reached, the job is tried again.
async function deliver(request, to, env) {
  const [id, body] = [request.headers.get("event-id"), await request.text()];
  const timestamp = String(Math.floor(Date.now() / 1000));
  const answer = await fetch(to, {
    method: "POST",
    headers: {
      "content-type": "application/json",
      // An event can arrive twice. The subscriber tells that by its ID.
      "webhook-id": id,
      "webhook-timestamp": timestamp,
      "webhook-signature": `v1,${await sign(`${id}.${timestamp}.${body}`, env.signing_key)}`,
    },
    body,
    redirect: "manual",
  });
  if (answer.ok) return new Response(null, { status: 204 });
  // A 410 ends the job at once. A 503 has it tried again, after the pause that the subscriber asks for, if any.
  const after = answer.headers.get("retry-after");
  return new Response(`${to} answered ${answer.status}`, {
    status: answer.status === 410 ? 410 : 503,
    headers: after ? { "retry-after": after } : {},
  });
}

async function sign(text, secret) {
  const bytes = (it) => new TextEncoder().encode(it);
  const key = await crypto.subtle.importKey("raw", bytes(secret), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return btoa(String.fromCharCode(...new Uint8Array(await crypto.subtle.sign("HMAC", key, bytes(text)))));
}
