#!/usr/bin/env bash
# Usage: run.sh EXECUTABLE CORPUS_DIRECTORY OUTPUT_DIRECTORY SECONDS [TARGET...]
# Fuzzes the targets side by side, one core each, and lists their panics, timeouts and excessive allocations.
set -euo pipefail
executable=$1 corpus_directory=$2 output_directory=$3 seconds=$4
shift 4

for target in ${*:-$(ls "$corpus_directory")}; do
    mkdir -p "$output_directory/$target"
    SABLEWIRE_FUZZ_TARGET=$target SABLEWIRE_FUZZ_PANICS=$output_directory/$target "$executable" \
        -fork=1 -ignore_crashes=1 -max_total_time="$seconds" -timeout=20 -malloc_limit_mb=1024 \
        -artifact_prefix="$output_directory/$target/" "$corpus_directory/$target" > "$output_directory/$target.log" 2>&1 &
done
wait

for log_file in "$output_directory"/*.log; do
    echo "$(basename "$log_file" .log) $(grep '^#' "$log_file" | tail -n 1)"
done
! find "$output_directory" -mindepth 2 -type f | grep .
