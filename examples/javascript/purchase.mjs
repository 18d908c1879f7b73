// Pays 30 points for an order, at most once. Usage: node purchase.mjs CLUSTER_JSON ORDER_ID
import { createHash, randomInt } from "node:crypto";
import { readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { DynamoDB } from "@aws-sdk/client-dynamodb";

const MEMBER_KEY = { member_id: { S: "javascript-member" } };
const MAX_TOKENS = 20;
const REFUSED = "refused, because another purchase has this order id";

function createClient(clusterFile) {
  const cluster = JSON.parse(readFileSync(clusterFile, "utf8"));
  const ca = cluster.ca_file ? readFileSync(resolve(dirname(clusterFile), cluster.ca_file)) : undefined;
  return new DynamoDB({
    endpoint: cluster.nodes[0].endpoint,
    region: cluster.region,
    credentials: { accessKeyId: cluster.access_key_id, secretAccessKey: cluster.secret_access_key },
    // The SDK resends the same token after a timeout, a 5xx status or "in progress".
    requestHandler: { connectionTimeout: 1000, requestTimeout: 1000, throwOnRequestTimeout: true, httpsAgent: { ca } },
  });
}

function ignoreError(name) {
  return (error) => {
    if (error.name !== name) throw error;
  };
}

async function createTables(client) {
  for (const [tableName, keyName] of [["example_accounts", "member_id"], ["example_payments", "idempotency_key"]]) {
    await client.createTable({
      TableName: tableName,
      BillingMode: "PAY_PER_REQUEST",
      AttributeDefinitions: [{ AttributeName: keyName, AttributeType: "S" }],
      KeySchema: [{ AttributeName: keyName, KeyType: "HASH" }],
    }).catch(ignoreError("ResourceInUseException"));
  }
  await client.putItem({
    TableName: "example_accounts",
    Item: { ...MEMBER_KEY, balance: { N: "100" } },
    ConditionExpression: "attribute_not_exists(member_id)",
  }).catch(ignoreError("ConditionalCheckFailedException"));
}

async function payOrder(client, orderId, amount) {
  const debit = {
    TableName: "example_accounts",
    Key: MEMBER_KEY,
    UpdateExpression: "SET balance = balance - :amount",
    ConditionExpression: "balance >= :amount",
    ExpressionAttributeValues: { ":amount": { N: String(amount) } },
  };
  // After the token's ten minutes, this row prevents a second payment, and its digest identifies the purchase.
  const digest = createHash("sha256").update(JSON.stringify(debit)).digest("hex");
  const payment = {
    TableName: "example_payments",
    Item: { idempotency_key: { S: orderId }, payload_digest: { S: digest } },
    ConditionExpression: "attribute_not_exists(idempotency_key)",
    ReturnValuesOnConditionCheckFailure: "ALL_OLD",
  };
  for (let tokenIndex = 0; tokenIndex < MAX_TOKENS; tokenIndex++) {
    const token = createHash("sha256").update(`${orderId}/${tokenIndex}`).digest("hex").slice(0, 36);
    try {
      await client.transactWriteItems({ ClientRequestToken: token, TransactItems: [{ Update: debit }, { Put: payment }] });
      return "committed";
    } catch (error) {
      if (error.name === "IdempotentParameterMismatchException") return REFUSED;
      if (error.name !== "TransactionCanceledException") throw error;
      const codes = error.CancellationReasons.map((reason) => reason.Code);
      if (codes.at(-1) === "ConditionalCheckFailed") {
        return error.CancellationReasons.at(-1).Item.payload_digest?.S === digest ? "committed" : REFUSED;
      }
      if (!codes.includes("TransactionConflict")) return "declined";
      await sleep(Number(error.$response.headers["x-amz-retry-after"] ?? randomInt(100)));
    }
  }
  return "unresolved; run again with the same order id";
}

const [clusterFile, orderId] = process.argv.slice(2);
if (!orderId) {
  console.error("usage: node purchase.mjs CLUSTER_JSON ORDER_ID");
  process.exit(2);
}
const client = createClient(clusterFile);
await createTables(client);
const outcome = await payOrder(client, orderId, 30);
const account = await client.getItem({ TableName: "example_accounts", Key: MEMBER_KEY });
console.log(`${orderId}: ${outcome}, balance ${account.Item.balance.N}`);
