#!/usr/bin/env bash
# Fails one of HOST_COUNT loopback hosts for a minute of steady load, and prints the report's figures for the payments with a
# healthy route. TARGET is host:hostN, or region:N with the preset global. The action `none` gives the undisturbed figures.
#
#   scripts/measure_failover.sh SABLEWIRE OUTPUT_DIRECTORY PRESET TICK_MS ACTION TARGET [DURATION_MS PERIOD_MS]
#
# The environment can set NODE_COUNT, RATE, HOST_COUNT and SEED.
set -euo pipefail
usage="usage: $0 SABLEWIRE OUTPUT_DIRECTORY PRESET TICK_MS ACTION TARGET [DURATION_MS PERIOD_MS]"
binary=${1:?$usage} output=${2:?$usage} preset=${3:?$usage} tick_ms=${4:?$usage} action=${5:?$usage} target=${6:?$usage}
scripts=$(dirname "$0")
"$binary" generate "$preset" --nodes "${NODE_COUNT:-300}" --rate "${RATE:-1000}" --seed "${SEED:-1}" --tick-ms "$tick_ms" \
    --warmup-ms 8000 --baseline-ms 61000 --attack-ms 0 --recovery-ms 0 --outages 0 --output-directory "$output/scenario" > /dev/null
# At 1 s ticks a swap would prolong the drain by minutes.
sed -i '/,swap,/d' "$output/scenario/payments.csv"
[ "$action" = none ] || "$scripts/add_faults.sh" "$output/scenario" "$action" "$target" 8000 68000 "${@:7}"
"$scripts/run_on_loopback_hosts.sh" "$binary" "$output/scenario" "${HOST_COUNT:-24}" "$output" --host-daemon > "$output/summary.log" ||
    { tail "$output/summary.log"; exit 1; }
grep -A 2 '^Period\|^Honest p99' "$output/summary.log"
