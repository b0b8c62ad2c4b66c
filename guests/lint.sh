#!/bin/bash
# Usage: guests/lint.sh
# Runs the formatters, linters and type checkers over the guests, which are outside the workspace.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
# shellcheck source=guests/tools.sh
source "$root/guests/tools.sh"

for folder in "${rust_guests[@]}"; do
  cargo fmt --check --manifest-path "$root/$folder/Cargo.toml"
  wasm_cargo "" clippy --manifest-path "$root/$folder/Cargo.toml" -- -D warnings
done
cargo fmt --check --manifest-path "$root/examples/guestbook/rust/Cargo.toml"
guestbook_cargo clippy -- -D warnings
for feature in p3 drafts; do
  wasm_cargo "" clippy --manifest-path "$root/guests/capable/Cargo.toml" --features $feature -- -D warnings
done
for feature in p3 sockets; do
  wasm_cargo "" clippy --manifest-path "$root/guests/wander/Cargo.toml" --features $feature -- -D warnings
done

for folder in examples/hello-js examples/notes examples/shortener/front guests/apps guests/probe-js; do
  prepare_npm $folder
  (cd "$root/$folder" && npm run --silent lint)
done

check_python() {
  "$tools/python/bin/ruff" check --no-cache "$@"
  "$tools/python/bin/ruff" format --no-cache --check "$@"
  MYPYPATH=$tools/bindings:$root/examples/hello-py "$tools/python/bin/mypy" --strict --follow-imports=silent \
    --cache-dir="$tools/mypy" "$@"
}

# lint_python FOLDER 2|3|template FILES...
lint_python() (
  cd "$root/$1"
  python_world "$2"
  shift 2
  rm -rf "$tools/bindings"
  componentize_py bindings "$tools/bindings"
  # It is written in a newer Python than mypy can read here.
  rm -rf "$tools/bindings/componentize_py_async_support"
  check_python "$@"
)

prepare_python
"$tools/python/bin/pip" install --quiet --disable-pip-version-check -r "$root/examples/weather/requirements.txt" \
  -r "$root/examples/guestbook/python/requirements.txt" xxhash
check_python "$root/scripts/fleet"
for folder in examples/guestbook/python examples/weather guests/apps/helpdesk guests/apps/receipts; do
  (cd "$root/$folder" && check_python app.py)
done
lint_python examples/hello-py template app.py entry.py torpor_runtime
lint_python guests/probe-py 2 p2.py behave.py deep.py echo.py in_django.py late.py packages.py readable.py relay.py warm_up.py with_files.py wsgi_app.py
lint_python guests/probe-py 3 p3.py

cd "$root/guests/probe-go"
gofmt -d . | diff /dev/null -
GOOS=wasip1 GOARCH=wasm go vet
