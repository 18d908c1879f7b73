"""Pays 30 points for an order, at most once. Usage: purchase.py CLUSTER_JSON ORDER_ID"""

import contextlib
import hashlib
import json
import pathlib
import random
import sys
import time

import boto3
from botocore.config import Config

MEMBER_KEY = {"member_id": {"S": "python-member"}}
MAX_TOKENS = 20
REFUSED = "refused, because another purchase has this order id"


def create_client(cluster_file):
    cluster = json.loads(pathlib.Path(cluster_file).read_text())
    return boto3.client(
        "dynamodb",
        endpoint_url=cluster["nodes"][0]["endpoint"],
        region_name=cluster["region"],
        verify=str(pathlib.Path(cluster_file).parent / cluster["ca_file"]) if cluster.get("ca_file") else None,
        aws_access_key_id=cluster["access_key_id"],
        aws_secret_access_key=cluster["secret_access_key"],
        # boto3 resends the same token after a timeout, a 5xx status or "in progress".
        config=Config(connect_timeout=1, read_timeout=1, retries={"mode": "standard", "max_attempts": 5}),
    )


def create_tables(client):
    for table_name, key_name in [("example_accounts", "member_id"), ("example_payments", "idempotency_key")]:
        with contextlib.suppress(client.exceptions.ResourceInUseException):
            client.create_table(
                TableName=table_name,
                BillingMode="PAY_PER_REQUEST",
                AttributeDefinitions=[{"AttributeName": key_name, "AttributeType": "S"}],
                KeySchema=[{"AttributeName": key_name, "KeyType": "HASH"}],
            )
    with contextlib.suppress(client.exceptions.ConditionalCheckFailedException):
        client.put_item(
            TableName="example_accounts",
            Item={**MEMBER_KEY, "balance": {"N": "100"}},
            ConditionExpression="attribute_not_exists(member_id)",
        )


def pay_order(client, order_id, amount):
    debit = {
        "TableName": "example_accounts",
        "Key": MEMBER_KEY,
        "UpdateExpression": "SET balance = balance - :amount",
        "ConditionExpression": "balance >= :amount",
        "ExpressionAttributeValues": {":amount": {"N": str(amount)}},
    }
    # After the token's ten minutes, this row prevents a second payment, and its digest identifies the purchase.
    digest = {"S": hashlib.sha256(json.dumps(debit, sort_keys=True).encode()).hexdigest()}
    payment = {
        "TableName": "example_payments",
        "Item": {"idempotency_key": {"S": order_id}, "payload_digest": digest},
        "ConditionExpression": "attribute_not_exists(idempotency_key)",
        "ReturnValuesOnConditionCheckFailure": "ALL_OLD",
    }
    for token_index in range(MAX_TOKENS):
        token = hashlib.sha256(f"{order_id}/{token_index}".encode()).hexdigest()[:36]
        try:
            client.transact_write_items(ClientRequestToken=token, TransactItems=[{"Update": debit}, {"Put": payment}])
            return "committed"
        except client.exceptions.IdempotentParameterMismatchException:
            return REFUSED
        except client.exceptions.TransactionCanceledException as error:
            reasons = error.response["CancellationReasons"]
            codes = [reason["Code"] for reason in reasons]
            if codes[-1] == "ConditionalCheckFailed":
                return "committed" if reasons[-1]["Item"].get("payload_digest") == digest else REFUSED
            if "TransactionConflict" not in codes:
                return "declined"
            headers = error.response["ResponseMetadata"]["HTTPHeaders"]
            time.sleep(int(headers.get("x-amz-retry-after", random.randrange(100))) / 1000)
    return "unresolved; run again with the same order id"


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    client, order_id = create_client(sys.argv[1]), sys.argv[2]
    create_tables(client)
    outcome = pay_order(client, order_id, 30)
    balance = client.get_item(TableName="example_accounts", Key=MEMBER_KEY)["Item"]["balance"]["N"]
    print(f"{order_id}: {outcome}, balance {balance}")


if __name__ == "__main__":
    main()
