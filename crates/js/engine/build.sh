#!/bin/bash
# Usage: crates/js/engine/build.sh [check]
# Builds ../engine.wasm.zst, with the digests of its sources and the notices of its libraries.
# With `check`, it lints and builds the engine, and replaces nothing. It needs cargo, Node 20, patch and micromamba.
set -euo pipefail
cd "$(dirname "$0")"
root=$(realpath ../../..)
# shellcheck source=guests/tools.sh
source "$root/guests/tools.sh"

prepare_clang
prepare_npm crates/js/engine

# Most of Node's modules come from this release's own library.
node_version=$(<modules/node-version)
node=$tools/node-$node_version/bin/node
[[ -x $node ]] || micromamba create -qy -p "$tools/node-$node_version" -c conda-forge "nodejs=$node_version"

# QuickJS is built from a copy of its crate, with our patches.
quickjs=$tools/engine/rquickjs-sys
manifest=$(cargo metadata --locked --format-version 1 | grep -o '[^"]*/rquickjs-sys-[^"/]*/Cargo.toml')
mkdir -p "$tools/engine"
rm -rf "$quickjs"
cp -r "$(dirname "$manifest")" "$quickjs"
for file in patches/*.patch; do
  patch --quiet --fuzz=0 --strip=1 --directory="$quickjs/quickjs" <"$file"
done

# engine_cargo SUBCOMMAND ARGUMENTS...
engine_cargo() {
  wasm_cargo "$(remapping) --remap-path-prefix=$tools/engine=/crates" "$1" --release \
    --target-dir "$tools/engine" --config "paths = ['$quickjs']" "${@:2}"
}

export MODULE_PACK=$tools/engine/modules.bin
export CLDR_TABLES=$tools/engine/cldr.bin WEB_BUNDLE=$tools/engine/web.js RQUICKJS_SYS_NO_WASI_SDK=1
# The first definition makes QuickJS leave every block to src/heap.rs. The others lead to src/system.rs.
CFLAGS_wasm32_wasip2+=" -D__SANITIZE_ADDRESS__ \
  -Dclock_gettime=engine_clock -Dgetentropy=engine_seed -Dgettimeofday=engine_time_of_day"
npm run --silent bundle -- --outfile="$WEB_BUNDLE"
if [[ ! -f $CLDR_TABLES || $(find cldr package.json -newer "$CLDR_TABLES") ]]; then
  node cldr/pack.js "$CLDR_TABLES"
fi
"$node" --no-warnings modules/pack.js "$MODULE_PACK"
engine_cargo build

if [[ ${1:-} == check ]]; then
  npm run --silent lint
  cargo fmt --check
  engine_cargo clippy -- -D warnings
  exit
fi

"$llvm/zstd" -19 --quiet --force "$tools/engine/wasm32-wasip2/release/engine.wasm" -o ../engine.wasm.zst
find Cargo.* cldr getrandom modules package.json patches src web -type f | LC_ALL=C sort | xargs sha256sum >../engine.sha256
node notices.js "$tools/node-$node_version" >../NOTICES.txt
