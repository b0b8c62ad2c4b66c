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
"$root/guests/apps/node_modules/.bin/oxlint" --deny-warnings "$root/guests/workers" "$root/crates/cli/src/bundle.mjs"

mypy_flags=()
check_python() {
  "$tools/python/bin/ruff" check --no-cache "$@"
  "$tools/python/bin/ruff" format --no-cache --check "$@"
  MYPYPATH=$tools/bindings:$root/crates/python/runtime "$tools/python/bin/mypy" --strict --follow-imports=silent \
    --python-version 3.14 --cache-dir="$tools/mypy" "${mypy_flags[@]}" "$@"
}

# lint_python FOLDER 2|3 FILES...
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
for folder in examples/guestbook/python examples/hello-py examples/weather guests/apps/helpdesk guests/apps/receipts; do
  (cd "$root/$folder" && check_python app.py)
done
check_python "$root"/crates/python/{runtime,src,engine/*.py}
lint_python guests/probe-py 2 p2.py behave.py deep.py echo.py in_django.py late.py local_time.py packages.py readable.py relay.py warm_up.py with_files.py wsgi_app.py
(
  # Their frameworks are installed only by the tests that build them.
  mypy_flags=(--ignore-missing-imports --allow-untyped-decorators --allow-subclassing-any)
  cd "$root/guests/probe-py" && check_python async_django.py django_database.py early.py flask_database.py in_fastapi.py like_cpython.py pinned.py \
    reset_database.py secure.py transactions.py with_channels.py with_grip.py with_psycopg2.py
  check_python "$root/guests/apps/pioneers"
  for folder in "$root"/guests/apps/frameworks/*; do
    cd "$folder" && check_python app.py
  done
)
lint_python guests/probe-py 3 p3.py

cd "$root/guests/probe-go"
gofmt -d . | diff /dev/null -
GOOS=wasip1 GOARCH=wasm go vet
