#!/usr/bin/env bash
# Creates the archive that UpgradeTest opens: a cluster that was killed under load, shortly after a checkpoint.
# Usage: create-archive.sh WOLD_SCRIPT_OF_THE_RELEASE ARCHIVE [--deleted-table]. format-1.tar.gz comes from commit 7f39cdd,
# format-2.tar.gz from 7756e9b, format-3.tar.gz from f33c1e6, format-4.tar.gz from b4b46fe8, and format-5.tar.gz from aca76f2c.
# With --deleted-table, as for format-1-deleted-table.tar.gz, one purchase and the deletion of its events table replace the load.
set -euo pipefail
wold=$1 archive=$(readlink -f "$2") directory=$(mktemp -d)/cluster
readonly base_port=15640 worker_count=12

# Arguments: operation, body, further options of curl.
send_request() {
  curl --silent --fail --max-time 5 --aws-sigv4 "aws:amz:$region:dynamodb" --user "$credentials" \
    --header "X-Amz-Target: DynamoDB_20120810.$1" --header 'Content-Type: application/x-amz-json-1.0' \
    --data "$2" "${@:3}" "http://127.0.0.1:$base_port/" >/dev/null
}

# Arguments: member, token, amount. UpgradeTest.createPurchase builds the same request.
send_purchase() {
  send_request TransactWriteItems '{"ClientRequestToken":"'"$2"'","TransactItems":[
    {"Update":{"TableName":"accounts","Key":{"id":{"S":"'"$1"'"}},"UpdateExpression":"SET balance = balance - :amount",
      "ConditionExpression":"balance >= :amount","ExpressionAttributeValues":{":amount":{"N":"'"$3"'"}}}},
    {"Update":{"TableName":"accounts","Key":{"id":{"S":"merchant-of-'"$1"'"}},"UpdateExpression":"ADD balance :amount",
      "ExpressionAttributeValues":{":amount":{"N":"'"$3"'"}}}},
    {"Put":{"TableName":"events","Item":{"id":{"S":"'"$1"'"},"event":{"S":"'"$2"'"}}}}]}'
}

# Sends purchases until one fails. sent.txt and committed.txt receive one "member token" line for each.
run_worker() {
  for ((sequence = 0; ; sequence++)); do
    echo "$1 $1-$sequence" >>"$directory/sent.txt"
    send_purchase "$1" "$1-$sequence" 1 || return 0
    echo "$1 $1-$sequence" >>"$directory/committed.txt"
  done
}

# Sends a plain write that the ledger records under the call id $1.
increment_counter() {
  send_request UpdateItem '{"TableName":"counters","Key":{"id":{"S":"plain"}},"UpdateExpression":"ADD n :one","ExpressionAttributeValues":{":one":{"N":"1"}},"ReturnValues":"ALL_NEW"}' \
    --header "amz-sdk-invocation-id: $1" --header 'amz-sdk-request: attempt=1; max=3'
}

# Fills the parts of the cluster map and of the ledger that earlier formats lack.
add_format_3_state() {
  local cluster=(--cluster "$directory/cluster.json")
  for table in counters dropped; do
    send_request CreateTable '{"TableName":"'$table'","BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
      "AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}]}' --header "amz-sdk-invocation-id: create-$table"
  done
  send_request UpdateTable '{"TableName":"counters","DeletionProtectionEnabled":true,"ConflictMode":"PIPELINED"}'
  send_request PutItem '{"TableName":"dropped","Item":{"id":{"S":"saved"}}}'
  "$wold" backup "${cluster[@]}" --table dropped --output "${directory%/*}/backup"
  send_request DeleteTable '{"TableName":"dropped"}' --header 'amz-sdk-invocation-id: delete-dropped'
  "$wold" restore "${cluster[@]}" --input "${directory%/*}/backup" --table dropped:restored --skip-token-wait
  "$wold" key add "${cluster[@]}" --rights read >"$directory/read-key.json"
  "$wold" key add "${cluster[@]}" --rights all >"$directory/revoked-key.json"
  "$wold" key revoke "${cluster[@]}" "$(grep -o 'WOLD[0-9A-F]\{16\}' "$directory/revoked-key.json")"
  send_request CancelTransaction '{"ClientRequestToken":"revoked"}'
  increment_counter in-store
  "$wold" cluster add-node --dir "$directory" --site c
  "$wold" cluster remove-node --dir "$directory" c1
  rm -r "$directory/c1"
}

# Adds an index, streams with a split and a reader's position, and a continuous backup with that split. The stored retention
# has long passed by the wall clock, which must not count.
add_format_4_state() {
  local cluster=(--cluster "$directory/cluster.json")
  send_request UpdateTable '{"TableName":"events","AttributeDefinitions":[{"AttributeName":"event","AttributeType":"S"}],
    "GlobalSecondaryIndexUpdates":[{"Create":{"IndexName":"by_event","KeySchema":[{"AttributeName":"event","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}}]}'
  until "$wold" table describe "${cluster[@]}" events | grep -q '"IndexStatus" *: *"ACTIVE"'; do sleep 0.2; done
  "$wold" stream retention "${cluster[@]}" --seconds 900
  "$wold" stream enable "${cluster[@]}" events
  "$wold" backup "${cluster[@]}" --continuous --output "$directory/archive" &
  archiver_id=$!
  wait_for_checkpoint
  send_one_purchase_each before-position
  "$wold" stream read "${cluster[@]}" --position-file "$directory/position" --idle-seconds 3 events >"$directory/read.jsonl"
  send_one_purchase_each before-split
  "$wold" shard split "${cluster[@]}" 1
  sleep 5
  send_one_purchase_each after-split
  wait_for_checkpoint
  cp "$directory/committed.txt" "$directory/archived.txt"
}

send_one_purchase_each() {
  for ((index = 0; index < worker_count; index++)); do
    send_purchase member-$index "$1-$index" 1
    echo "member-$index $1-$index" | tee -a "$directory/sent.txt" >>"$directory/committed.txt"
  done
}

# Returns once the continuous backup covers the time of the call.
wait_for_checkpoint() {
  local start_seconds=$EPOCHSECONDS latest_seconds=0
  until ((latest_seconds > start_seconds + 1)); do
    sleep 0.5
    send_request DescribeContinuousBackups '{"TableName":"events"}' --output "${directory%/*}/response"
    latest_seconds=$(sed -n 's/.*"LatestRestorableDateTime":\([0-9]*\).*/\1/p' "${directory%/*}/response")
  done
}

write_archive() {
  "$wold" cluster stop --dir "$directory"
  [[ -z ${archiver_id:-} ]] || kill -KILL "$archiver_id"
  wait
  tar --create --gzip --file "$archive" --directory "$directory" --owner=0 --group=0 \
    --exclude=load-started --exclude=startup-reserve --exclude=node.log --exclude='*.pid' --exclude='LOG*' --exclude='OPTIONS-*' .
}

read_setting() {
  sed -n "s/^$1 = \"\(.*\)\"/\1/p" "$directory/cluster.toml"
}

trap '"$wold" cluster stop --dir "$directory"; rm -r "${directory%/*}"' EXIT
"$wold" build
SECONDS=0
"$wold" cluster start --dir "$directory" --base-port $base_port --nodes-per-site 1 --shards 8 --loops 1 --memory 1024 --profile far
region=$(read_setting region) credentials=$(read_setting access_key_id):$(read_setting secret_access_key)
send_request CreateTable '{"TableName":"accounts","BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
  "AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}]}'
send_request CreateTable '{"TableName":"events","BillingMode":"PAY_PER_REQUEST",
  "KeySchema":[{"AttributeName":"id","KeyType":"HASH"},{"AttributeName":"event","KeyType":"RANGE"}],
  "AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"event","AttributeType":"S"}]}'
send_request UpdateTimeToLive '{"TableName":"events","TimeToLiveSpecification":{"Enabled":true,"AttributeName":"expires_at"}}'
for ((index = 0; index < worker_count; index++)); do
  send_request PutItem '{"TableName":"accounts","Item":{"id":{"S":"member-'$index'"},"balance":{"N":"1000"}}}'
done
send_request PutItem '{"TableName":"accounts","Item":{"id":{"S":"all-types"},"number":{"N":"-1.5"},"binary":{"B":"AAE="},
  "list":{"L":[{"BOOL":true},{"NULL":true}]},"map":{"M":{"set":{"SS":["x"]}}}}}'
send_request PutItem '{"TableName":"accounts","Item":{"id":{"S":"deleted"}}}'
send_purchase late-member declined 1 && exit 1
send_request PutItem '{"TableName":"accounts","Item":{"id":{"S":"late-member"},"balance":{"N":"1000"}}}'
if [[ ${3:-} == --deleted-table ]]; then
  send_purchase member-0 before-deletion 1
  send_request DeleteTable '{"TableName":"events"}'
  while send_request DescribeTable '{"TableName":"events"}'; do sleep 0.2; done
  write_archive
  exit
fi
data_format=$("$wold" --version | sed -En 's/.*(data format|cluster version|cluster versions [0-9]+ to) ([0-9]+).*/\2/p' || true)
((data_format < 3)) || add_format_3_state
((data_format < 4)) || add_format_4_state

# The first checkpoint comes 60 s after the start. The load spans it, so that both the store and the log hold pending votes.
sleep $(((118 - SECONDS % 60) % 60))
touch "$directory/load-started"
for ((index = 0; index < worker_count; index++)); do
  run_worker member-$index &
done
for node in a0 b0 c0; do
  until [[ $(find "$directory/$node" \( -path '*/store/*.sst' -o -name 'manifest-*' \) -newer "$directory/load-started") ]]; do sleep 0.2; done
done
((data_format < 3)) || increment_counter in-log
send_request DeleteItem '{"TableName":"accounts","Key":{"id":{"S":"deleted"}}}'
write_archive
