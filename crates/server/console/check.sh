#!/bin/bash
# Usage: crates/server/console/check.sh
# Lints the console, and tests it in Chromium against a cluster. It needs Node.js and a debug build.
set -euo pipefail
cd "$(dirname "$0")"

npm install --silent --no-audit --no-fund --no-package-lock
npm run --silent lint
npm test --silent
