//! A bundle's functions keep their names, and their texts run anywhere.

use std::time::SystemTime;

/// In the form that esbuild gives with `--keep-names`.
const BUNDLE: &str = r#"var __defProp = Object.defineProperty;
var __name = (target, value) => __defProp(target, "name", { value, configurable: true });
function outer({ given = /* @__PURE__ */ __name(() => 1, "given") } = {}) {
  function same() {
  }
  __name(same, "same");
  function other2() {
  }
  __name(other2, "other");
  const arrow2 = /* @__PURE__ */ __name(() => 1, "arrow"), Plain = class {
    static {
      __name(this, "Plain");
    }
    field = __name(function() {
    }, "field");
  }, Own = class _Own {
    static {
      __name(this, "Own");
    }
  };
  using nothing = null;
  String.raw`C:\users\xi`;
  const held = { key: __name(() => 1, "key"), __proto__: __name(() => 1, "__proto__") };
  for (var looped = __name(() => "a" in held, "looped"); false; ) ;
  const all = [given, same, other2, arrow2, Plain, new Plain().field, Own, held.key, held.__proto__, looped];
  return `${all.map((it) => it.name)} ${`__name(a, "b")`} ${/__name(c, "d")/}`;
}
__name(outer, "outer");
console.log(outer());
console.log((0, eval)(`(${outer})()`));
console.log(/app.js:\d+/.exec(new Error().stack)[0]);
export default { fetch() {} };"#;

#[test]
fn a_functions_text_needs_no_helper_of_the_bundle() {
    let names = "given,same,other,arrow,Plain,field,Own,key,__proto__,looped";
    let line = format!("{names} __name(a, \"b\") /__name(c, \"d\")/\n");
    let minified = BUNDLE.replace("__name", "n").replace("true", "!0");
    for (bundle, line) in [(BUNDLE, line.clone()), (&minified, line.replace("__name", "n"))] {
        let built = torpor_js::componentize(bundle, &[], SystemTime::now(), 0).unwrap();
        assert_eq!(built.log, format!("{line}{line}app.js:31\n"));
    }
}

#[test]
fn the_build_warns_if_the_helper_stays() {
    let bundle = format!("{}\n[__name];", BUNDLE.replace("(0, eval)", "String"));
    let built = torpor_js::componentize(&bundle, &[], SystemTime::now(), 0).unwrap();
    assert!(built.log.contains("warning: app.js:33: "), "{}", built.log);
}
