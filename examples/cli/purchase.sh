#!/usr/bin/env bash
# Pays 30 points for an order, at most once. Usage: purchase.sh CLUSTER_JSON ORDER_ID
set -euo pipefail
readonly usage="usage: purchase.sh CLUSTER_JSON ORDER_ID"
readonly cluster_file=${1:?$usage} order_id=${2:?$usage}

AWS_ACCESS_KEY_ID=$(jq -er .access_key_id "$cluster_file")
AWS_SECRET_ACCESS_KEY=$(jq -er .secret_access_key "$cluster_file")
AWS_DEFAULT_REGION=$(jq -er .region "$cluster_file")
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_DEFAULT_REGION AWS_PAGER="" AWS_EC2_METADATA_DISABLED=true
unset AWS_REGION AWS_SESSION_TOKEN
endpoint=$(jq -er '.nodes[0].endpoint' "$cluster_file")
if ca_file=$(jq -er .ca_file "$cluster_file"); then
  [[ $ca_file == /* ]] || ca_file=$(dirname "$cluster_file")/$ca_file
  export AWS_CA_BUNDLE=$ca_file
fi

call_api() {
  aws dynamodb --endpoint-url "$endpoint" "$@"
}

# Calls the API with the arguments after the first, which names an error to ignore.
call_ignoring() {
  local output
  output=$(call_api "${@:2}" 2>&1) || [[ $output == *"$1"* ]] || { echo "$output" >&2 && exit 1; }
}

create_table() {
  call_ignoring ResourceInUseException create-table --table-name "$1" --billing-mode PAY_PER_REQUEST \
    --attribute-definitions "AttributeName=$2,AttributeType=S" --key-schema "AttributeName=$2,KeyType=HASH"
}

create_table example_accounts member_id
create_table example_payments idempotency_key
call_ignoring ConditionalCheckFailedException put-item --table-name example_accounts \
  --item '{"member_id": {"S": "cli-member"}, "balance": {"N": "100"}}' \
  --condition-expression 'attribute_not_exists(member_id)'

debit='{"TableName": "example_accounts", "Key": {"member_id": {"S": "cli-member"}},
        "UpdateExpression": "SET balance = balance - :amount", "ConditionExpression": "balance >= :amount",
        "ExpressionAttributeValues": {":amount": {"N": "30"}}}'
# After the token's ten minutes, the payment row prevents a second payment, and its digest identifies the purchase.
digest=$(jq -cS . <<<"$debit" | sha256sum | cut -c1-64)
payment_key=$(jq -n --arg order_id "$order_id" '{idempotency_key: {S: $order_id}}')
items=$(jq -n --argjson debit "$debit" --argjson key "$payment_key" --arg digest "$digest" '[
  {Update: $debit},
  {Put: {TableName: "example_payments", Item: ($key + {payload_digest: {S: $digest}}),
         ConditionExpression: "attribute_not_exists(idempotency_key)"}}]')

readonly refused="refused, because another purchase has this order id"
outcome="unresolved; run again with the same order id"
for token_index in {0..19}; do
  token=$(printf '%s/%d' "$order_id" "$token_index" | sha256sum | cut -c1-36)
  error=$(call_api transact-write-items --client-request-token "$token" --transact-items "$items" 2>&1) &&
    outcome=committed && break
  case $error in
    *", ConditionalCheckFailed]"*)
      stored_digest=$(call_api get-item --table-name example_payments --key "$payment_key" \
        --query Item.payload_digest.S --output text)
      if [[ $stored_digest == "$digest" ]]; then outcome=committed; else outcome=$refused; fi
      break
      ;;
    *IdempotentParameterMismatchException*) outcome=$refused && break ;;
    *TransactionConflict*) sleep "0.$((RANDOM % 3))$((RANDOM % 10))" ;;
    *TransactionCanceledException*) outcome=declined && break ;;
    *) echo "$error" >&2 && exit 1 ;;
  esac
done

balance=$(call_api get-item --table-name example_accounts --key '{"member_id": {"S": "cli-member"}}' \
  --query Item.balance.N --output text)
echo "$order_id: $outcome, balance $balance"
