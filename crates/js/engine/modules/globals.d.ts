// What each module is given, as in Node's own library. `engine` is ours.

declare const engine: typeof import("../web/shared.js");
declare const process: any;
declare function require(name: string): any;
declare function internalBinding(name: string): any;

type Callback = (...given: any[]) => void;
type Options = Record<string, any>;
