// A Worker's binding for the files of its route.

const { REDIRECTS, Request, Response, URL } = engine;

type Response = InstanceType<typeof Response>;
type URL = InstanceType<typeof URL>;
/** What a path with no file gets, where the route does not give that itself. */
type Fallback = "single-page-application" | "404-page" | null;

const OWN_FILES = "http://own-files.torpor.internal";
const [REDIRECTS_MAX, FOLDERS_MAX] = [20, 16];

/** As with any binding, a redirect leads to the files again, whatever host it names. */
async function ask(first: URL, method: string, headers: string[][], follows: boolean): Promise<Response> {
  for (let [url, redirects] = [first, 0]; redirects <= REDIRECTS_MAX; redirects++) {
    const response = await engine.fetch(OWN_FILES + url.pathname + url.search, { method, headers: [...headers, ["asked-host", url.host]], redirect: "manual" });
    const location = follows && REDIRECTS.includes(response.status) && response.headers.get("location");
    if (!location) {
      return response;
    }
    await response.body?.cancel();
    url = new URL(location, url);
  }
  throw new TypeError("fetch failed: too many redirects");
}

/** The nearest comes first. */
function pagesFor({ pathname }: URL, fallback: Fallback): string[] {
  const folders = [...pathname.matchAll(/\//g)].slice(0, FOLDERS_MAX).map((it) => pathname.slice(0, it.index + 1));
  return fallback === "404-page" ? folders.reverse().map((it) => `${it}404.html`) : fallback ? ["/index.html"] : [];
}

function assetsWith(fallback: Fallback): { fetch(input: unknown, options?: Options): Promise<Response> } {
  return {
    async fetch(input: unknown, options?: Options): Promise<Response> {
      const request = new Request(input, options);
      const [url, { method }] = [new URL(request.url), request];
      const sent = [...request.headers].filter(([name]) => /^(accept-encoding|if-.*|range|sec-fetch-mode)$/.test(name));
      let response = await ask(url, method, sent, Reflect.get(request, "redirect") === "follow");
      let { status, statusText } = response;
      for (const page of status === 404 ? pagesFor(url, fallback) : []) {
        const found = await ask(new URL(url.origin + page), method, [], true);
        if (found.ok) {
          [response, status, statusText] = fallback === "404-page" ? [found, status, statusText] : [found, found.status, found.statusText];
          break;
        }
      }
      const headers = [...response.headers].filter(([name]) => !name.startsWith("torpor-") && name !== "server-timing");
      return new Response(response.body, { status, statusText, headers });
    },
  };
}

export = { assetsWith };
