#!/bin/bash
# Usage: guests/build.sh [small|large|axum]
#   small  rebuilds the committed Rust components (needs cargo)
#   large  builds the guest book and the test guests in guests/target/large
#          (needs cargo, Node 20, Python 3, Go 1.24 and micromamba)
#   axum   builds guests/target/axum-guest.wasm, for measurements (needs cargo)
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
# shellcheck source=guests/tools.sh
source "$root/guests/tools.sh"

# build_rust FOLDER OUTPUT [CARGO ARGUMENTS...]
build_rust() {
  wasm_cargo "$(remapping)" build --release --manifest-path "$root/$1/Cargo.toml" "${@:3}"
  install -m 644 "$tools/rust/wasm32-wasip2/release/$(basename "$2")" "$root/$2"
}

build_small() {
  for folder in "${rust_guests[@]}"; do
    cargo fetch --quiet --locked --manifest-path "$root/$folder/Cargo.toml"
  done
  build_rust examples/hello examples/hello/hello.wasm
  build_rust examples/hello-p3 examples/hello-p3/hello.wasm
  build_rust examples/shortener/links examples/shortener/links/links.wasm
  build_rust guests/capable guests/capable.wasm --features p3
  mv "$root/guests/capable.wasm" "$root/guests/capable_p3.wasm"
  build_rust guests/capable guests/capable.wasm --features drafts
  mv "$root/guests/capable.wasm" "$root/guests/capable_drafts.wasm"
  build_rust guests/capable guests/capable.wasm
  build_rust guests/probe guests/probe.wasm
  build_rust guests/probe-p3 guests/probe_p3.wasm
  build_rust guests/tour guests/tour.wasm
  build_rust guests/tour-p3 guests/tour_p3.wasm
  build_rust guests/wander guests/wander.wasm --features p3
  mv "$root/guests/wander.wasm" "$root/guests/wander_p3.wasm"
  build_rust guests/wander guests/wander.wasm --features sockets
  mv "$root/guests/wander.wasm" "$root/guests/wander_sockets.wasm"
  build_rust guests/wander guests/wander.wasm
  build_rust guests/flow guests/flow.wasm --features p3
  mv "$root/guests/flow.wasm" "$root/guests/flow_p3.wasm"
  build_rust guests/flow guests/flow.wasm
  build_rust guests/dial guests/dial.wasm
  build_rust guests/socket guests/socket.wasm
  build_rust crates/bench/guest crates/bench/guest/template.wasm
  prepare_wasm_tools
  "$tools/bin/wasm-tools" compose "$root/guests/probe.wasm" \
    --definitions "$root/guests/composed/dice.wat" -o "$root/guests/composed.wasm"
}

build_javascript_and_go() (
  prepare_javascript
  cd "$root/guests/probe-js"
  npm run --silent bundle
  for app in plain hono; do
    for copy in "${copies[@]}"; do
      npx componentize-js "bundled/$app.js" -w wit -o "$large/$app$copy.wasm"
    done
  done
  npx componentize-js bundled/plain.js -w wit --disable stdio -o "$large/no-stdio.wasm"
  npx componentize-js echo.js -w wit -o "$large/echo-js.wasm"
  npx componentize-js relay.js -w wit -o "$large/relay-js.wasm"
  GOOS=wasip1 GOARCH=wasm go build -C ../probe-go -buildmode=c-shared -o "$tools/go.wasm"
  prepare_wasm_tools
  local adapter=node_modules/@bytecodealliance/jco/lib/wasi_snapshot_preview1.reactor.wasm
  "$tools/bin/wasm-tools" component embed wit "$tools/go.wasm" -o "$large/go.wasm"
  "$tools/bin/wasm-tools" component new "$large/go.wasm" --adapt $adapter -o "$large/go.wasm"
)

build_python() (
  prepare_python
  cd "$root/guests/probe-py"
  python_world 2
  componentize_py componentize echo -o "$large/echo-py.wasm"
  componentize_py componentize relay -o "$large/relay-py.wasm"
  for version in 2 3; do
    python_world $version
    for copy in "${copies[@]}"; do
      componentize_py componentize p$version -o "$large/python-p$version$copy.wasm"
    done
  done
)

build_guestbook() {
  guestbook_cargo build --release
  cp "$tools/rust/wasm32-wasip2/release/guestbook.wasm" "$large"
}

build_large() {
  local builds=() large=$tools/large
  # No two snapshots are alike, so each guest is built twice.
  local copies=("" -again)
  mkdir -p "$large"
  for build in build_javascript_and_go build_python build_guestbook; do
    $build &
    builds+=($!)
  done
  for build in "${builds[@]}"; do
    wait "$build"
  done
}

case "${1:-small}" in
  small) build_small ;;
  large) build_large ;;
  axum) build_rust guests/axum guests/target/axum-guest.wasm ;;
  *)
    echo "usage: $0 [small|large|axum]" >&2
    exit 2
    ;;
esac
