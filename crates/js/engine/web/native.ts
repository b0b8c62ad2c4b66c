// The functions of ../src, which describes them. Their strings must be well formed, and they fail with a `TypeError`.

type Bytes = Uint8Array;
export type Handle = number;
export type Pair = [name: string, value: string];

interface Native {
  aes_cbc(encrypts: boolean, key: Bytes, iv: Bytes, data: Bytes): Bytes;
  aes_ctr(key: Bytes, counter: Bytes, counterBits: number, data: Bytes): Bytes;
  aes_gcm(encrypts: boolean, key: Bytes, iv: Bytes, additional: Bytes, data: Bytes): Bytes;
  aes_kw(encrypts: boolean, key: Bytes, data: Bytes): Bytes;

  brotli_packer(quality: number, windowBits: number): (input: Bytes, flush: number) => [taken: number, made: Bytes, hasEnded: boolean];
  coder(format: string, packs: boolean): (input: Bytes, isLast: boolean) => [taken: number, made: Bytes, hasEnded: boolean];
  crc32(data: Bytes, start: number): number;
  packer(format: string, level: number): (input: Bytes, flush: number) => [taken: number, made: Bytes, hasEnded: boolean];

  curve_agree(curve: string, privateKey: Bytes, publicKey: Bytes): Bytes;
  curve_export(curve: string, format: string, key: Bytes): Bytes;
  curve_generate(curve: string): Bytes;
  curve_import(curve: string, format: string, data: Bytes): Bytes;
  curve_public(curve: string, privateKey: Bytes): Bytes;
  curve_sign(curve: string, privateKey: Bytes, message: Bytes): Bytes;
  curve_verify(curve: string, publicKey: Bytes, message: Bytes, signature: Bytes): boolean;

  answer(awaited: Handle): [status: number, reason: string, headers: Pair[], body: Handle] | undefined;
  close(handle: Handle): void;
  finish(body: Handle): void;
  flush(body: Handle): void;
  read(body: Handle): Bytes | undefined;
  respond(status: number, headers: Pair[]): Handle;
  room(body: Handle): number;
  send(method: string, isSecure: boolean, authority: string, target: string, headers: Pair[]): [body: Handle, awaited: Handle];
  wait(handles: Handle[], timeoutMs: number | undefined): Handle[];
  write(body: Handle, bytes: Bytes): void;

  digest(hash: string, data: Bytes): Bytes;
  hkdf(hash: string, key: Bytes, salt: Bytes, info: Bytes, length: number): Bytes;
  hmac(hash: string, key: Bytes, data: Bytes): Bytes;
  hmac_verify(hash: string, key: Bytes, data: Bytes, signature: Bytes): boolean;
  pbkdf2(hash: string, password: Bytes, salt: Bytes, rounds: number, length: number): Bytes;
  scrypt(password: Bytes, salt: Bytes, logCost: number, blockSize: number, lanes: number, length: number): Bytes;

  kv_delete(store: string, keys: string[]): void;
  kv_get(store: string, keys: string[]): [string, Bytes | undefined][];
  kv_has(store: string, key: string): boolean;
  kv_increment(store: string, key: string, delta: string): string;
  kv_keys(store: string, cursor: string | undefined): [keys: string[], cursor: string | undefined];
  kv_set(store: string, entries: [string, Bytes][]): void;
  kv_watch(store: string, key: string): [current: Bytes | undefined, swap: (value: Bytes) => boolean];

  boundaries(locale: string, granularity: string, text: string): number[];
  calendar_date(calendar: string, unixDay: number): [year: number, month: number, day: number];
  calendar_field(calendar: string, unixDay: number, locale: string, field: string): string;
  canonical_locale(tag: string): string | undefined;
  change_case(locale: string, text: string, toUpper: boolean): string;
  cldr_find(name: string): number | undefined;
  cldr_read(offset: number): string;
  collator(locale: string, sensitivity: string, ignoresPunctuation: boolean | undefined): [compare: (one: string, other: string) => number, caseFirst: string, ignoresPunctuation: boolean];
  has_collation(locale: string, name: string): boolean;
  is_right_to_left(tag: string): boolean;
  likely_locale(tag: string, isLongest: boolean): string;
  round_decimal(digits: string, shift: number, position: number, increment: number, mode: string): string;
  zone_rules(name: string): (unixMs: number) => [offsetSeconds: number, isDaylight: boolean];

  async_context(): Map<object, unknown> | undefined;
  compare_bytes(one: Bytes, other: Bytes): number;
  find_bytes(haystack: Bytes, needle: Bytes, isFirst: boolean): number | undefined;
  has_packed(name: string): boolean;
  is_proxy(value: unknown): boolean;
  latin1_bytes(text: string): Bytes;
  packed(name: string): any;
  promise_state(value: unknown): [state: number, result: unknown] | undefined;
  proxy_parts(value: unknown): [target: object, handler: object] | undefined;
  set_async_context(context: unknown): void;

  rsa_export(key: Bytes[]): Bytes;
  rsa_generate(bits: number, exponent: Bytes): Bytes[];
  rsa_import(isPrivate: boolean, der: Bytes): Bytes[];
  rsa_oaep(encrypts: boolean, key: Bytes[], hash: string, label: Bytes, data: Bytes): Bytes;
  rsa_sign(key: Bytes[], hash: string, saltLength: number | undefined, digest: Bytes): Bytes;
  rsa_verify(key: Bytes[], hash: string, saltLength: number | undefined, digest: Bytes, signature: Bytes): boolean;

  addresses(lookup: Handle): string[] | undefined;
  connect(address: string, port: number): Handle;
  connected(socket: Handle): [input: Handle, output: Handle] | undefined;
  look_up(name: string): Handle;
  shut_down(socket: Handle): void;
  tls(name: string, trusted: string, hasPublicRoots: boolean, verifies: boolean): (received: Bytes, plain: Bytes, closes: boolean) => [sent: Bytes, said: Bytes, isReady: boolean, hasEnded: boolean, fault: string | undefined];

  elapsed(): number;
  print(isError: boolean, text: string): void;
  random(): number;
  random_bytes(count: number): Bytes;
  variables(): Pair[];

  data_url(url: string): [type: string, content: Bytes];
  decode(bytes: Bytes): string;
  decoder(label: string, isFatal: boolean, keepsBom: boolean): [name: string, decode: (bytes: Bytes, isLast: boolean) => string] | undefined;
  encode(text: string): Bytes;
  find_all(haystack: Bytes, needle: Bytes): number[];
  media_type(text: string): string | undefined;

  parse_query(query: string): Pair[];
  parse_url(text: string, base: string | undefined): string[] | undefined;
  set_url_part(url: string, part: string, value: string): string[] | undefined;
  write_query(pairs: Pair[]): string;
}

export const native: Native = Reflect.get(globalThis, "native");
Reflect.deleteProperty(globalThis, "native");
