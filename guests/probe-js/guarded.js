// The test guest with no framework, behind the guard that new projects get.

import "../../examples/hello-js/guard.js";
import "./plain.js";
