# shellcheck shell=bash
# Installs the guests' toolchains under guests/target. Sourced by build.sh and lint.sh.
tools=${root:?}/guests/target
# shellcheck disable=SC2034
rust_guests=(examples/hello examples/hello-p3 guests/probe guests/probe-p3 crates/bench/guest)

# wasm_cargo RUSTFLAGS SUBCOMMAND ARGUMENTS...
wasm_cargo() {
  local flags=$1 subcommand=$2
  shift 2
  if [[ ! -d $(rustc --print target-libdir --target wasm32-wasip2) ]]; then
    local sysroot
    sysroot=$tools/sysroot-$(rustc -V | cut -d' ' -f2)
    if [[ ! -d $sysroot ]]; then
      "$root/guests/wasip2-sysroot.sh" "$sysroot.partial"
      mv "$sysroot.partial" "$sysroot"
    fi
    flags+=" --sysroot $sysroot"
  fi
  RUSTFLAGS=$flags CARGO_TARGET_DIR=$tools/rust \
    cargo "$subcommand" --quiet --locked --target wasm32-wasip2 "$@"
}

prepare_javascript() (
  cd "$root/examples/hello-js" || exit
  npm install --silent --no-audit --no-fund --no-package-lock
  rm -rf wit && mkdir wit
  cp -r node_modules/@bytecodealliance/jco/lib/wit/builtin/0.2.12 wit/deps
  # The JavaScript engine is built against 0.2.10, and the world must name the same version.
  sed -i 's/@0\.2\.12/@0.2.10/g' wit/deps/*/*.wit
  echo 'package local:app;
world app { export wasi:http/incoming-handler@0.2.10; import wasi:cli/environment@0.2.10; }' >wit/app.wit
)

prepare_python() (
  cd "$root/examples/hello-py" || exit
  python3 -m venv "$tools/python"
  "$tools/python/bin/pip" install --quiet --disable-pip-version-check -r requirements.txt
  # The wasip2 crate ships the WASI interface definitions.
  local wasip2
  wasip2=$(cargo metadata --locked --format-version 1 --manifest-path ../hello/Cargo.toml |
    grep -o '"manifest_path":"[^"]*/wasip2-[^"/]*' | cut -d'"' -f4)
  rm -rf wit && mkdir wit
  cp -r "$wasip2/wit/deps" wit/deps
  echo 'package local:app;
world app { include wasi:http/proxy@0.2.12; import wasi:cli/environment@0.2.12; }' >wit/app.wit
)

componentize_py() {
  "$tools/python/bin/componentize-py" --quiet -d wit -w app "$@"
}
