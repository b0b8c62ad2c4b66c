declare module "wasi:keyvalue/store@0.2.0-draft2" {
  export function open(name: string): {
    get(key: string): Uint8Array<ArrayBuffer> | undefined;
    set(key: string, value: unknown): void;
  };
}

declare module "wasi:keyvalue/atomics@0.2.0-draft2" {
  export function increment(bucket: object, key: string, delta: bigint): bigint;
}
