// What `node:url` has beside the web's `URL`.

const { URL, URLSearchParams } = engine;
const { ERR_INVALID_ARG_TYPE, ERR_INVALID_FILE_URL_HOST, ERR_INVALID_FILE_URL_PATH, ERR_INVALID_URL_SCHEME } = require("internal/errors").codes;

type Url = InstanceType<typeof URL>;

const withColons = (...names: string[]) => new Set(names.flatMap((it) => [it, `${it}:`]));
const isURL = (value: any) => Boolean(value?.href && value.protocol && value.auth === undefined && value.path === undefined);
const domainToASCII = (name: string) => URL.parse(`ws://${name}`)?.hostname ?? "";

function fileURLToPath(given: string | Url): string {
  if (typeof given !== "string" && !isURL(given)) {
    throw new ERR_INVALID_ARG_TYPE("path", ["string", "URL"], given);
  }
  const { protocol, hostname, pathname } = new URL(given);
  if (protocol !== "file:") {
    throw new ERR_INVALID_URL_SCHEME("file");
  }
  if (hostname || /%2f/i.test(pathname)) {
    throw hostname ? new ERR_INVALID_FILE_URL_HOST("linux") : new ERR_INVALID_FILE_URL_PATH("must not include encoded / characters");
  }
  return decodeURIComponent(pathname);
}

function pathToFileURL(path: string): Url {
  const whole = require("path").resolve(path).replace(/[^/]$/, path.endsWith("/") ? "$&/" : "$&");
  return new URL(`file://${whole.replace(/[\t\n\r "#%?[\\\]^|~]/g, (it: string) => `%${it.charCodeAt(0).toString(16).toUpperCase().padStart(2, "0")}`)}`);
}

function urlToHttpOptions(url: Url): Options {
  const { protocol, hostname, hash, search, pathname, href, port, username, password } = url;
  const auth = (username || password) && { auth: `${decodeURIComponent(username)}:${decodeURIComponent(password)}` };
  const bare = hostname.replace(/^\[(.*)]$/, "$1");
  return { __proto__: null, protocol, hostname: bare, hash, search, pathname, path: pathname + search, href, ...(port && { port: Number(port) }), ...auth };
}

export = {
  URL,
  URLSearchParams,
  domainToASCII,
  domainToUnicode: (name: string): string => require("punycode").toUnicode(domainToASCII(name)),
  fileURLToPath,
  fileURLToPathBuffer: engine.stub("node:url.fileURLToPathBuffer"),
  hostlessProtocol: withColons("javascript"),
  isURL,
  pathToFileURL,
  slashedProtocol: withColons("http", "https", "ftp", "gopher", "file", "ws", "wss"),
  unsafeProtocol: withColons("javascript"),
  urlToHttpOptions,
};
