#!/usr/bin/env bash
# Appends a fault to a scenario, or a series of them with one every PERIOD_MS until END_MS.
#
#   scripts/add_faults.sh SCENARIO_DIRECTORY ACTION TARGET START_MS END_MS [DURATION_MS PERIOD_MS]
set -euo pipefail
usage="usage: $0 SCENARIO_DIRECTORY ACTION TARGET START_MS END_MS [DURATION_MS PERIOD_MS]"
scenario=${1:?$usage} action=${2:?$usage} target=${3:?$usage} start_ms=${4:?$usage} end_ms=${5:?$usage}
duration_ms=${6:-$((end_ms - start_ms))} period_ms=${7:-$((end_ms - start_ms))}
((duration_ms > 0 && period_ms > 0)) || { echo "$usage" >&2; exit 2; }

grep -q '^faults' "$scenario/scenario.toml" || sed -i '1i faults = "faults.csv"' "$scenario/scenario.toml"
[ -e "$scenario/faults.csv" ] || echo time_ms,action,node,duration_ms > "$scenario/faults.csv"
for ((time_ms = start_ms; time_ms + duration_ms <= end_ms; time_ms += period_ms)); do
    echo "$time_ms,$action,$target,$duration_ms"
done >> "$scenario/faults.csv"
