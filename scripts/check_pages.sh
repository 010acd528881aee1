#!/usr/bin/env bash
# Checks the dashboard, report.html and attacks.html in Chromium. Needs npm, and Chromium on PATH or in CHROMIUM.
#
#   scripts/check_pages.sh SABLEWIRE [SCREENSHOT_DIRECTORY]
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
binary=${1:?usage: $0 SABLEWIRE [SCREENSHOT_DIRECTORY]}
chromium=$(command -v "${CHROMIUM:-chromium}") || { echo "install chromium, or set CHROMIUM" >&2; exit 2; }

npm install --silent --no-audit --no-fund --prefix "$root/target/browser" playwright-core@1.64.1 axe-core@4.14.2
NODE_PATH="$root/target/browser/node_modules" node "$root/scripts/browser/main.cjs" "$binary" "$chromium" "${@:2}"
