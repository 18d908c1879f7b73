#!/usr/bin/env bash
# Starts three sites on SERVER_CORES, runs the benchmark on CLIENT_CORES, and removes the cluster.
# Usage: benchmark-one-machine.sh DIRECTORY [BENCH_OPTION...] [-- BENCH_OPTION...]...
# Each group of options is one run against the same cluster. CLUSTER_OPTIONS goes to `wold cluster start`.
set -euo pipefail
wold=$(dirname "$(readlink -f "$0")")/../wold
directory=${1:?usage: $0 DIRECTORY [BENCH_OPTION...] [-- BENCH_OPTION...]...}
shift
[[ ! -e $directory ]] || { echo "directory=$directory exists, and would be deleted after the run" >&2; exit 2; }
read -r -a cluster_options <<<"${CLUSTER_OPTIONS:---nodes-per-site 1 --memory 12288}"

"$wold" build
trap '"$wold" cluster stop --dir "$directory" >&2; rm -rf "$directory"' EXIT
taskset -c "${SERVER_CORES:-0-11}" "$wold" cluster start --dir "$directory" "${cluster_options[@]}" >&2
options=()
for argument in "$@" --; do
  if [[ $argument == -- ]]; then
    taskset -c "${CLIENT_CORES:-12-23}" "$wold" bench --cluster "$directory/cluster.json" "${options[@]}"
    options=()
  else
    options+=("$argument")
  fi
done
