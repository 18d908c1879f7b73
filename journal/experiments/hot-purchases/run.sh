#!/usr/bin/env bash
# Measures hot purchases on local clusters of three one-loop nodes. The cases run at once, each on five cores of its own.
# Usage: run.sh SERVER_CHECKOUT [CASE...]. This checkout provides the benchmark.
set -euo pipefail
server=$(realpath "$1")/wold
shift
bench=$(realpath "$(dirname "$0")/../../../wold")
first_core=${FIRST_CORE:-0} core_count=${CORE_COUNT:-5} rate=${RATE:-5000} base_port=${BASE_PORT:-11000}
warmup_seconds=25 phase_seconds=${PHASE_SECONDS:-30} failover_seconds=5
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT

run_case() {
  local name=$1 index=$2 directory=$output_directory/$1 profile=standard loses_site=false options=(--rate "$rate")
  local lowest_core=$((first_core + index * core_count))
  taskset -pc "$lowest_core-$((lowest_core + core_count - 1))" "$BASHPID" >/dev/null
  case $name in
    standard) loses_site=true ;;
    far) profile=far loses_site=true ;;
    single-table) options+=(--variant single-table) loses_site=true ;;
    busy-40) options+=(--busy-merchant-rate 40) ;;
    busy-1000) options=(--rate $((rate + 1000)) --busy-merchant-rate 1000) ;;
    busy-1000-stock) options=(--rate $((rate + 1000)) --busy-merchant-rate 1000 --client stock) ;;
    *) echo "unknown case=$name" && return 1 ;;
  esac
  options+=(--cluster "$directory/cluster.json" --members 200000 --merchants 50000)
  "$server" cluster start --dir "$directory" --nodes-per-site 1 --loops 1 --memory 3072 --profile "$profile" --base-port $((base_port + 100 * index))
  "$bench" bench "${options[@]}" --load-only
  local start_seconds=$(($(date +%s) + 8))
  "$bench" bench "${options[@]}" --start-at "$start_seconds" --warmup-seconds "$warmup_seconds" \
    --seconds $((2 * phase_seconds + failover_seconds)) --phases "$phase_seconds,$((phase_seconds + failover_seconds))" &
  if $loses_site; then
    sleep $((start_seconds + warmup_seconds + phase_seconds - $(date +%s)))
    "$server" cluster isolate --dir "$directory" a
    sleep $((phase_seconds + failover_seconds + 1))
    "$server" cluster heal --dir "$directory"
  fi
  wait $! || echo "audit: status=failed"
  "$server" cluster stop --dir "$directory"
}

names=("$@")
((${#names[@]})) || names=(standard far single-table busy-40 busy-1000 busy-1000-stock)
for index in "${!names[@]}"; do
  run_case "${names[index]}" "$index" >"$output_directory/${names[index]}.log" 2>&1 &
done
wait
for name in "${names[@]}"; do
  [[ $name == busy-* ]] && lines='busy|others|hot' || lines='phase_1|phase_3|hot'
  echo "== $name"
  grep -E "^($lines|audit):" "$output_directory/$name.log" |
    grep -oE '^\w+:|\b(within_1s_pct|hot_within_1s_pct|commits_per_s|p50_ms|attempts_per_commit|status)=\S+' |
    sed 's/_within_1s_pct//; s/within_1s_pct/pct/; s/attempts_per_commit/attempts/' | paste -sd ' ' || tail -n 3 "$output_directory/$name.log"
done
