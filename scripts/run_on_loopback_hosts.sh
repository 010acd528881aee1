#!/usr/bin/env bash
# Plays a scenario with one launcher for each of HOST_COUNT hosts on this machine, and prints the summary and the launchers'
# peak numbers of descriptors after time 0. The reports are in OUTPUT_DIRECTORY/host0.
#
#   scripts/run_on_loopback_hosts.sh SABLEWIRE SCENARIO_DIRECTORY HOST_COUNT OUTPUT_DIRECTORY [RUN_OPTION...]
set -euo pipefail
usage="usage: $0 SABLEWIRE SCENARIO_DIRECTORY HOST_COUNT OUTPUT_DIRECTORY [RUN_OPTION...]"
binary=${1:?$usage} scenario=${2:?$usage} host_count=${3:?$usage} output=${4:?$usage}
subnet=$((RANDOM % 254 + 1))
mkdir -p "$output"
for ((index = 0; index < host_count; index++)); do
    printf '[[host]]\nname = "host%d"\naddress = "127.%d.%d.%d"\nledger_replicas = %d\n' \
        "$index" "$subnet" $((252 + index / 250)) $((1 + index % 250)) $((index < (host_count < 3 ? 1 : 3)))
done > "$output/hosts.toml"

pids=() peak_counts=()
trap 'kill $(jobs -rp) 2> /dev/null || true' EXIT
for ((index = 0; index < host_count; index++)); do
    peak_counts+=(0)
    # The hosts of the replicas stand for machines of their own.
    nice -n $((index < 3 ? 0 : 15)) "$binary" run "$scenario" --manifest "$output/hosts.toml" --host "host$index" \
        --merge --output-directory "$output/host$index" "${@:5}" > "$output/host$index.log" 2>&1 &
    pids+=($!)
done
while [ -n "$(jobs -rp)" ]; do
    sleep 2
    grep -q ' settled, ' "$output/host0.log" || continue
    for index in "${!pids[@]}"; do
        descriptors=("/proc/${pids[index]}/fd/"*)
        peak_counts[index]=$((${#descriptors[@]} > peak_counts[index] ? ${#descriptors[@]} : peak_counts[index]))
    done
done
status=0
wait "${pids[0]}" || status=$?
for ((index = 1; index < host_count; index++)); do
    wait "${pids[index]}" || { echo "host$index failed:"; tail -n 5 "$output/host$index.log"; } >&2
done

cat "$output/host0.log"
mapfile -t counts < <(printf '%s\n' "${peak_counts[@]}" | sort -n)
echo "Descriptors of a launcher: median ${counts[host_count / 2]}, p90 ${counts[host_count * 9 / 10]}, maximum ${counts[-1]}"
exit "$status"
