"""One large partition, and clients that load it, index it and page through it."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from .cluster import CLIENT_PORT, Cluster, Node
from .network import SITES
from .processes import wait_until

TABLE_NAME = "large_partition"
ROW_COUNT = 500_000
BATCH_ROW_COUNT = 25
WRITER_COUNT = 40


class ApiClient:
    """Does not parse responses, so that its speed is the node's and not Python's."""

    def __init__(self, node: Node):
        settings = json.loads((node.cluster.deployment_directory / "cluster.json").read_text())
        self.signer = SigV4Auth(Credentials(settings["access_key_id"], settings["secret_access_key"]), "dynamodb", settings["region"])
        self.url = f"https://{node.host}:{CLIENT_PORT}/"
        self.connection = node.open_connection(timeout_seconds=30)

    def send_request(self, operation: str, parameters: dict) -> bytes | None:
        """Returns the response's body, or None if the request should be retried."""
        headers = {"X-Amz-Target": f"DynamoDB_20120810.{operation}", "Content-Type": "application/x-amz-json-1.0"}
        request = AWSRequest("POST", self.url, headers, json.dumps(parameters).encode())
        self.signer.add_auth(request)
        self.connection.request("POST", "/", request.data, dict(request.headers))
        response = self.connection.getresponse()
        body = response.read()
        if response.status == 200:
            return body
        if response.status >= 500 or b"ThrottlingException" in body:
            return None
        raise RuntimeError(f"operation={operation} failed with status={response.status}: {body!r}")


def write_rows(node: Node, writer_index: int) -> None:
    client = ApiClient(node)

    def write_batch(requests: list[dict]) -> bool:
        body = client.send_request("BatchWriteItem", {"RequestItems": {TABLE_NAME: requests}})
        return body is not None and not json.loads(body).get("UnprocessedItems")

    for first_row in range(writer_index * BATCH_ROW_COUNT, ROW_COUNT, WRITER_COUNT * BATCH_ROW_COUNT):
        rows = range(first_row, first_row + BATCH_ROW_COUNT)
        requests = [{"PutRequest": {"Item": {"pk": {"S": "p"}, "sk": {"N": str(row)}, "detail": {"S": "x" * 80}}}} for row in rows]
        wait_until(lambda: write_batch(requests), f"the batch with first_row={first_row}")


def load_partition(cluster: Cluster) -> None:
    node = cluster.get_first_node("a")
    definition = {
        "TableName": TABLE_NAME,
        "BillingMode": "PAY_PER_REQUEST",
        "KeySchema": [{"AttributeName": "pk", "KeyType": "HASH"}, {"AttributeName": "sk", "KeyType": "RANGE"}],
        "AttributeDefinitions": [{"AttributeName": "pk", "AttributeType": "S"}, {"AttributeName": "sk", "AttributeType": "N"}],
    }
    wait_until(lambda: ApiClient(node).send_request("CreateTable", definition), f"the creation of table={TABLE_NAME}")
    write_partition(cluster)


def write_partition(cluster: Cluster) -> None:
    node = cluster.get_first_node("a")
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(lambda writer_index: write_rows(node, writer_index), range(WRITER_COUNT)))


def add_index(cluster: Cluster) -> None:
    """Returns once a global index of all rows is active."""
    client = ApiClient(cluster.get_first_node("a"))
    index = {"IndexName": "by_row", "KeySchema": [{"AttributeName": "sk", "KeyType": "HASH"}], "Projection": {"ProjectionType": "ALL"}}
    update = {"AttributeDefinitions": [{"AttributeName": "sk", "AttributeType": "N"}], "GlobalSecondaryIndexUpdates": [{"Create": index}]}
    wait_until(lambda: client.send_request("UpdateTable", {"TableName": TABLE_NAME} | update), "the creation of the index")
    wait_until(lambda: b'"IndexStatus":"ACTIVE"' in (client.send_request("DescribeTable", {"TableName": TABLE_NAME}) or b""), "the backfill")


def read_pages(node: Node, end_time: float) -> int:
    client = ApiClient(node)
    query = {"TableName": TABLE_NAME, "KeyConditionExpression": "pk = :p", "ExpressionAttributeValues": {":p": {"S": "p"}}}
    position = {}
    page_count = 0
    while time.time() < end_time:
        body = client.send_request("Query", query | position)
        if body is None:
            time.sleep(0.025)
            continue
        page_count += 1
        last_key = re.search(rb'"LastEvaluatedKey":(\{.*?\}\})', body)
        position = {"ExclusiveStartKey": json.loads(last_key[1])} if last_key else {}
    return page_count


def read_partition(cluster: Cluster, seconds: int) -> int:
    """Runs one reader in each site, and returns the number of pages that they read."""
    end_time = time.time() + seconds
    with ThreadPoolExecutor(len(SITES)) as executor:
        return sum(executor.map(lambda site: read_pages(cluster.get_first_node(site), end_time), SITES))
