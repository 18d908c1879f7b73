#!/usr/bin/env bash
# Creates the archive that BackupRestoreTest restores: a backup by two workers, taken during an incomplete restore.
# Usage: create-backup.sh WOLD_SCRIPT_OF_THE_RELEASE ARCHIVE. backup-1.tar.gz comes from commit 7756e9b,
# backup-2.tar.gz from f33c1e6, backup-3.tar.gz from b4b46fe8, and backup-4.tar.gz from aca76f2c.
set -euo pipefail
wold=$1 archive=$(readlink -f "$2") directory=$(mktemp -d)
readonly base_port=15900

send_request() {
  curl --silent --fail --max-time 5 --aws-sigv4 "aws:amz:$region:dynamodb" --user "$credentials" \
    --header "X-Amz-Target: DynamoDB_20120810.$1" --header 'Content-Type: application/x-amz-json-1.0' \
    --data "$2" "http://127.0.0.1:$base_port/"
}

read_setting() {
  sed -n "s/^$1 = \"\(.*\)\"/\1/p" "$directory/cluster/cluster.toml"
}

trap '"$wold" cluster stop --dir "$directory/cluster"; rm -r "$directory"' EXIT
"$wold" cluster start --dir "$directory/cluster" --base-port $base_port --nodes-per-site 1 --shards 8 --loops 1 --memory 1024
region=$(read_setting region) credentials=$(read_setting access_key_id):$(read_setting secret_access_key)
cluster=(--cluster "$directory/cluster/cluster.json")
send_request CreateTable '{"TableName":"released","BillingMode":"PAY_PER_REQUEST",
  "KeySchema":[{"AttributeName":"id","KeyType":"HASH"},{"AttributeName":"rank","KeyType":"RANGE"}],
  "AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"rank","AttributeType":"N"}]}'
send_request UpdateTable '{"TableName":"released","DeletionProtectionEnabled":true,"ConflictMode":"PIPELINED"}'
send_request UpdateTimeToLive '{"TableName":"released","TimeToLiveSpecification":{"Enabled":true,"AttributeName":"expiry"}}'
for ((index = 0; index < 200; index++)); do
  send_request PutItem '{"TableName":"released","Item":{"id":{"S":"m'$((index % 2 * index))'"},"rank":{"N":"'$index'"}}}'
done

"$wold" backup "${cluster[@]}" --output "$directory/first"
timeout 10 "$wold" restore "${cluster[@]}" --input "$directory/first" --table released:partial --max-mib-per-second 0.0001 && exit 1
for worker in 0 1; do
  "$wold" backup "${cluster[@]}" --output "$directory/second" --name nightly --workers 2 --worker-index $worker
done
tar --create --gzip --file "$archive" --directory "$directory/second" --owner=0 --group=0 .
