#!/usr/bin/env bash
# Runs purchases three times: alone, beside a backup, and beside a backup during which the leader is killed. Then
# restores the last backup into a cluster of another size, and audits that cluster.
# Usage: benchmark-backup.sh DIRECTORY MEMBER_COUNT RATE SECONDS
# SECONDS should exceed a backup's duration. SOURCE_OPTIONS and TARGET_OPTIONS go to `wold cluster start`.
set -euo pipefail
root=$(dirname "$(readlink -f "$0")")/..
wold=$root/wold
(($# == 4)) || { echo "usage: $0 DIRECTORY MEMBER_COUNT RATE SECONDS" >&2; exit 2; }
directory=$1 member_count=$2 rate=$3 seconds=$4
[[ ! -e $directory ]] || { echo "directory=$directory exists, and would be deleted after the run" >&2; exit 2; }
read -r -a source_options <<<"${SOURCE_OPTIONS:---nodes-per-site 1 --memory 12288}"
read -r -a target_options <<<"${TARGET_OPTIONS:---nodes-per-site 2 --memory 6144 --shards 600}"
client=(taskset -c "${CLIENT_CORES:-12-23}" "$wold")

start_cluster() {
  cluster=$directory/$1
  taskset -c "${SERVER_CORES:-0-11}" "$wold" cluster start --dir "$cluster" "${@:2}" >&2
}

delete_cluster() {
  "$wold" cluster stop --dir "$cluster" >&2
  rm -rf "$cluster"
}

run_bench() {
  "${client[@]}" bench --cluster "$cluster/cluster.json" --members "$member_count" --merchants $((member_count / 6)) "${@:2}" |
    tee -a "$directory/reports" | sed -nE "s/^(ordinary|hot|outcomes|server|audit|result)/$1 &/p"
}

# Runs a backup or a restore, and adds its peak resident memory and its CPU time to the summary.
run_measured() {
  python3 -c 'import resource, subprocess, sys
summary = subprocess.run(sys.argv[1:], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
usage = resource.getrusage(resource.RUSAGE_CHILDREN)
print(f"{summary} peak_mib={usage.ru_maxrss // 1024} cpu_s={usage.ru_utime + usage.ru_stime:.0f}")' \
    "${client[@]}" "$1" --cluster "$cluster/cluster.json" "${@:2}"
}

# Starts the backup with the measured period. A second argument names the node to kill 1 s after the snapshot.
run_beside_backup() {
  run_bench "$1" --rate "$rate" --seconds "$seconds" 2>"$directory/$1.progress" &
  local bench_pid=$!
  until grep -qsE "^(warm-up 20|run [0-9]+) s" "$directory/$1.progress" || ! kill -0 $bench_pid; do sleep 0.1; done
  run_measured backup --output "$directory/$1" 2>"$directory/$1.log" &
  local backup_pid=$!
  if (($# > 1)); then
    until grep -qs "^Created snapshot" "$directory/$1.log" || ! kill -0 $backup_pid; do sleep 0.1; done
    sleep 1
    kill -KILL "$(python3 -c 'import json, sys
print(next(node["pid"] for node in json.load(sys.stdin)["nodes"] if node["name"] == sys.argv[1]))' "$2" <"$cluster/cluster.json")"
  fi
  wait $backup_pid || { cat "$directory/$1.log" >&2; exit 1; }
  wait $bench_pid || { cat "$directory/$1.progress" >&2; exit 1; }
}

"$wold" build
mkdir -p "$directory"
trap 'cat "$directory/reports" >&2 || true; delete_cluster; rm -rf "$directory"' EXIT
start_cluster source "${source_options[@]}"
run_bench alone --rate "$rate" --seconds "$seconds"
run_beside_backup undisturbed
run_beside_backup failover a0
delete_cluster
start_cluster target "${target_options[@]}"
run_measured restore --input "$directory/failover" --skip-token-wait
run_bench restored --rate 100 --seconds 1 --warmup-seconds 0 | grep audit
"$wold" java "$root/examples/java/Reconcile.java" "$directory/undisturbed" "$directory/failover"
du -sm "$directory/failover"
