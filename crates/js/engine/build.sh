#!/bin/bash
# Usage: crates/js/engine/build.sh [check]
# Builds ../engine.wasm.zst, with the digests of its sources and the notices of its libraries.
# With `check`, it lints and builds the engine, and replaces nothing. It needs cargo, Node 20 and micromamba.
set -euo pipefail
cd "$(dirname "$0")"
root=$(realpath ../../..)
# shellcheck source=guests/tools.sh
source "$root/guests/tools.sh"

prepare_clang
prepare_npm crates/js/engine

export WEB_BUNDLE=$tools/engine/web.js RQUICKJS_SYS_NO_WASI_SDK=1
# The first definition makes QuickJS leave every block to src/heap.rs. The others lead to src/system.rs.
CFLAGS_wasm32_wasip2+=" -D__SANITIZE_ADDRESS__ \
  -Dclock_gettime=engine_clock -Dgetentropy=engine_seed -Dgettimeofday=engine_time_of_day"
npm run --silent bundle -- --outfile="$WEB_BUNDLE"
wasm_cargo "$(remapping)" build --release --target-dir "$tools/engine"

if [[ ${1:-} == check ]]; then
  npm run --silent lint
  cargo fmt --check
  wasm_cargo "$(remapping)" clippy --release --target-dir "$tools/engine" -- -D warnings
  exit
fi

"$llvm/zstd" -19 --quiet --force "$tools/engine/wasm32-wasip2/release/engine.wasm" -o ../engine.wasm.zst
find Cargo.* package.json src web -type f | LC_ALL=C sort | xargs sha256sum >../engine.sha256
node notices.js >../NOTICES.txt
