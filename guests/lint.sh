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

prepare_javascript
(cd "$root/examples/hello-js" && npm run --silent lint)

prepare_python
cd "$root/examples/hello-py"
rm -rf "$tools/bindings"
componentize_py bindings "$tools/bindings"
"$tools/python/bin/ruff" check --no-cache app.py
"$tools/python/bin/ruff" format --no-cache --check app.py
MYPYPATH=$tools/bindings "$tools/python/bin/mypy" --strict --follow-imports=silent \
  --cache-dir="$tools/mypy" app.py
