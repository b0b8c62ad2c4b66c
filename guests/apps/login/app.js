// A gate that checks a session's cookie with jose, and redirects.

import { jwtVerify, SignJWT } from "jose";

const KEY = new TextEncoder().encode("known to all, as this is a benchmark");

export default {
  /** @param {Request} request */
  async fetch(request) {
    if (request.method === "POST") {
      const form = await request.formData();
      const session = await new SignJWT({ sub: String(form.get("user")) }).setProtectedHeader({ alg: "HS256" }).sign(KEY);
      return new Response(session, { status: 303, headers: { location: "/", "set-cookie": `session=${session}; HttpOnly` } });
    }
    try {
      const { payload } = await jwtVerify(/\bsession=([^;]*)/.exec(request.headers.get("cookie") ?? "")?.[1] ?? "", KEY);
      return new Response(`Welcome, ${payload.sub}`);
    } catch {
      const location = `/login?${new URLSearchParams({ next: new URL(request.url).pathname })}`;
      return new Response(location, { status: 302, headers: { location } });
    }
  },
};
