#!/bin/bash
# Usage: guests/apps/workers.sh TORPOR FOLDER:PATH:TEXT...
# Builds Workers for `torpor-bench apps` into guests/target/apps/workers. Each framework's own build must have run.
# The measured call is `GET PATH`, whose answer must hold the TEXT. workerd gets what wrangler would upload.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
torpor=$(realpath "${1:?name the torpor binary}")
: "${2:?name the folder of a Worker}"
out=$root/guests/target/apps/workers
tools=$root/guests/target/wrangler
export WRANGLER_SEND_METRICS=false WRANGLER_SEND_ERROR_REPORTS=false WRANGLER_HIDE_BANNER=true

# calls NAME PERCENT PATH TEXT
calls() {
  local call="{ method = 'GET', path = '$3', status = 200, answer = '$4' }"
  printf 'percent = %d\nis_framework = true\ncalls = [%s, %s]\n' "$2" "$call" "$call" >"$out/$1/calls.toml"
}

# build FOLDER PERCENT PATH TEXT
build() (
  cd "$1"
  local app=$out/${PWD##*/}
  mkdir "$app"
  "$torpor" build
  cp .build/app.wasm "$app"
  "$tools/node_modules/.bin/wrangler" deploy --dry-run --compatibility-date 2026-01-01 --outdir "$app/upload" --outfile "$app/form" >/dev/null
  local main
  main=$(grep -aom1 '"main_module":"[^"]*' "$app/form" | cut -d'"' -f4)
  "$tools/node_modules/.bin/esbuild" "$app/upload/$main" --bundle --format=esm --platform=node '--external:cloudflare:*' \
    --log-level=error --outfile="$app/bundle.js"
  rm -r "$app/upload" "$app/form"
  calls "${PWD##*/}" "${@:2}"
)

npm install --prefix "$tools" --silent --no-audit --no-fund wrangler@4.180.0 esbuild@0.28.2
rm -rf "$out"
# Two builds of an example bring the engine and its base.
for name in javascript-a javascript-b; do
  mkdir -p "$out/$name"
  cp "$root/examples/hello-js/app.js" "$out/$name"
  printf 'name = "app"\nsource = "app.wasm"\nbuild.script = "app.js"\n' >"$out/$name/torpor.toml"
  "$torpor" build -f "$out/$name/torpor.toml"
  calls "$name" 0 / ""
done
for given in "${@:2}"; do
  IFS=: read -r folder path text <<<"$given"
  build "$folder" $((100 / ($# - 1))) "${path:?give FOLDER:PATH:TEXT}" "${text:?give FOLDER:PATH:TEXT}"
done
