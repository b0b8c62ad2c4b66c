// Each option that Node's clients read for a connection. One that a module neither honours nor accepts throws by its
// name, as the connection would silently be another than it asks for. Node ignores all other names, and so does this.

type Accepted = Record<string, (value: any) => boolean>;

const any = () => true;
const oneOf = (...values: unknown[]) => (value: unknown) => values.includes(value);
const each = (names: string): Accepted => Object.fromEntries(names.split(" ").map((name) => [name, any]));

const NODES = {
  net: "autoSelectFamily autoSelectFamilyAttemptTimeout blockList family fd handle hints keepAlive keepAliveInitialDelay localAddress localPort lookup noDelay onread",
  tls: `ALPNProtocols allowPartialTrustChain ca cert checkServerIdentity ciphers clientCertEngine crl ecdhCurve enableTrace key maxVersion minDHSize minVersion
    passphrase pfx privateKeyEngine privateKeyIdentifier pskCallback rejectUnauthorized requestOCSP secureContext secureOptions secureProtocol servername session sigalgs`,
  http: "createConnection insecureHTTPParser maxHeaderSize proxyEnv setDefaultHeaders setHost socketPath uniqueHeaders",
};
const ON_BY_DEFAULT = each("setDefaultHeaders setHost");
/** These change only how fast a connection is, or make the service expect less than it gets. */
const ALWAYS: Accepted = {
  ...each("autoSelectFamily autoSelectFamilyAttemptTimeout enableTrace hints insecureHTTPParser keepAlive keepAliveInitialDelay minDHSize noDelay passphrase session"),
  ALPNProtocols: (names) => Array.isArray(names) && (!names.length || names.includes("http/1.1")),
  ecdhCurve: oneOf("auto"),
  maxHeaderSize: (bytes) => bytes >= 16 << 10,
  maxVersion: oneOf("TLSv1.3"),
  minVersion: oneOf("TLSv1", "TLSv1.1", "TLSv1.2"),
  secureProtocol: oneOf("TLS_method", "TLS_client_method", "SSLv23_method"),
};

/** `read` has the options that Node would read, and `honoured` those that the module acts on. */
function check(module: string, options: Options, read: (keyof typeof NODES)[], honoured: Accepted): void {
  for (const name of read.flatMap((it) => NODES[it].split(/\s+/))) {
    const value = options[name];
    const isUsual = name in ON_BY_DEFAULT ? value !== false : !value;
    if (!isUsual && !(honoured[name] ?? ALWAYS[name])?.(value)) {
      engine.stub(`the option ${name} of ${module}`)();
    }
  }
}

const checkNet = (options: Options) => check("node:net", options, ["net"], each("family lookup"));
const checkTls = (options: Options) => check("node:tls", options, ["tls"], each("ca checkServerIdentity rejectUnauthorized servername"));

/** The node makes the connection, and always checks the certificate against the name in the URL. */
function checkHttp(options: Options, server: { protocol: string; hostname: string }): void {
  check(`node:${server.protocol.slice(0, -1)}`, options, server.protocol === "https:" ? ["net", "tls", "http"] : ["net", "http"], {
    checkServerIdentity: () => options.rejectUnauthorized === false,
    rejectUnauthorized: any,
    servername: oneOf(server.hostname),
  });
}

export = { checkHttp, checkNet, checkTls };
