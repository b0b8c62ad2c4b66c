#!/bin/bash
# Usage: guests/build.sh [small|large]
#   small  rebuilds the committed Rust components (needs cargo)
#   large  builds the JavaScript and Python examples (needs cargo, Node 20 and Python 3)
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
# shellcheck source=guests/tools.sh
source "$root/guests/tools.sh"

# build_rust FOLDER OUTPUT
build_rust() {
  local flags=("--remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}=/cargo")
  # A registry's folder is named after its host, which differs between machines.
  for registry in "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*; do
    flags+=("--remap-path-prefix=$registry=/crates")
  done
  wasm_cargo "${flags[*]}" build --release --manifest-path "$root/$1/Cargo.toml"
  install -m 644 "$tools/rust/wasm32-wasip2/release/$(basename "$2")" "$root/$2"
}

build_small() {
  for folder in "${rust_guests[@]}"; do
    cargo fetch --quiet --locked --manifest-path "$root/$folder/Cargo.toml"
  done
  build_rust examples/hello examples/hello/hello.wasm
  build_rust examples/hello-p3 examples/hello-p3/hello.wasm
  build_rust guests/probe guests/probe.wasm
  build_rust guests/probe-p3 guests/probe_p3.wasm
  build_rust crates/bench/guest crates/bench/guest/template.wasm
}

build_large() {
  prepare_javascript
  (cd "$root/examples/hello-js" && npm run --silent build)
  prepare_python
  (cd "$root/examples/hello-py" && componentize_py componentize app -o hello.wasm)
}

case "${1:-small}" in
  small) build_small ;;
  large) build_large ;;
  *)
    echo "usage: $0 [small|large]" >&2
    exit 2
    ;;
esac
