#!/bin/bash
# Usage: guests/apps/build.sh TORPOR [warmed|unwarmed|stock] [APP...]
# Builds the apps of `torpor-bench apps` into guests/target/apps/WAY, with that torpor binary.
#   warmed    as the templates do, with each app's warm_up.toml
#   unwarmed  the same without it
#   stock     as unwarmed, but JavaScript by componentize-js
# The apps in frameworks/ are no part of the mix, and are built only if they are named.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
# shellcheck source=guests/tools.sh
source "$root/guests/tools.sh"
torpor=$(realpath "${1:?name the torpor binary}")
way=${2:-warmed}
[[ $way =~ ^(warmed|unwarmed|stock)$ ]]
sources=$root/guests/apps
out=$tools/apps/$way

# Each of these takes the app's source, and runs in its new folder.
warm_up() {
  [[ $way != warmed || ! -e ${1%/*}/warm_up.toml ]] || cat "${1%/*}/warm_up.toml" >>torpor.toml
}

build_javascript() {
  local bundle=("$sources/node_modules/.bin/esbuild" --bundle --format=esm --log-level=warning)
  "${bundle[@]}" "$1" --outfile=bundle.js
  if [[ $way == stock ]]; then
    echo 'import app from "./bundle.js";
      addEventListener("fetch", (it) => it.respondWith(app.fetch(it.request, {})));' | "${bundle[@]}" >stock.js
    (cd "$root/guests/probe-js" && npx componentize-js "$OLDPWD/stock.js" -w wit -o "$OLDPWD/app.wasm")
  else
    printf 'name = "app"\nsource = "app.wasm"\n[build]\nscript = "bundle.js"\n' >torpor.toml
    warm_up "$1"
    "$torpor" build
  fi
}

build_python() {
  "$torpor" new project --language python >/dev/null
  cd project
  cp "$1" app.py
  ! grep -q '^import jinja2' app.py || echo jinja2==3.1.6 >>requirements.txt
  ! grep -q '^from flask' app.py || cat "$root/examples/weather/requirements.txt" >>requirements.txt
  for framework in django fastapi; do
    ! grep -q "^from $framework" app.py || cat "$sources/frameworks/$framework/requirements.txt" >>requirements.txt
  done
  warm_up "$1"
  "$torpor" build
  cd ..
  mv project/app.{py,wasm} . && rm -r project
}

build_rust() {
  wasm_cargo "" build --release --manifest-path "$1"
  cp "$tools/rust/wasm32-wasip2/release/${PWD##*/}.wasm" app.wasm
}

# start NAME LANGUAGE SOURCE
start() {
  mkdir "$out/$1"
  (cd "$out/$1" && "build_$2" "$3") &
  builds+=($!)
}

# start_pioneers NAME LANGUAGE SOURCE
# Two builds of an example bring each engine and its base, and three a framework's base.
start_pioneers() {
  local names=("$1-a" "$1-b")
  [[ $1 == "$2" ]] || names+=("$1-c")
  for name in "${names[@]}"; do
    [[ ! -d $out/$name ]] || continue
    start "$name" "$2" "$3"
    printf 'percent = 0\ncalls = [{ method = "GET", path = "/", status = 200, answer = "" }]\n' >"$out/$name/calls.toml"
  done
}

apps=("${@:3}")
((${#apps[@]})) || mapfile -t apps < <(cd "$sources" && dirname -- */calls.toml)
prepare_npm guests/apps
[[ $way != stock ]] || prepare_javascript
rm -rf "$out" && mkdir -p "$out"
builds=()
for app in "${apps[@]}"; do
  folder=$sources/$app
  [[ -d $folder ]] || folder=$sources/frameworks/$app
  if [[ -e $folder/Cargo.toml ]]; then
    start "$app" rust "$folder/Cargo.toml"
  elif [[ -e $folder/app.py ]]; then
    start_pioneers python python "$root/examples/hello-py/app.py"
    framework=$(grep -oEm1 '^(from|import) (django|fastapi|flask|jinja2)' "$folder/app.py" | cut -d' ' -f2)
    start_pioneers "python-$framework" python "$sources/pioneers/with_$framework.py"
    start "$app" python "$folder/app.py"
  else
    start_pioneers javascript javascript "$root/examples/hello-js/app.js"
    start "$app" javascript "$folder"/app.js*
  fi
  cp "$folder/calls.toml" "$out/$app"
done
for build in "${builds[@]}"; do
  wait "$build"
done
