// The guest of ../web-cases, whose cases can also open key-value stores.

import { open } from "torpor:key-value";

import "../web-cases/guest.js";

Object.assign(globalThis, { open });
