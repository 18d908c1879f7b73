# A batch writer lost writes to a table that it named by ARN

**Found by** a model tester of combined features (`arn_batch_drops_writes`). The common replay lookup of 0.5.0 caused it.

**Symptom.** boto3's `Table(ARN).batch_writer()` returned normally, and 10 of 500 items were missing.

**Cause.** `UnprocessedItems` had the table's name instead of the request's key, and boto3 resends only what it finds under its own. So had `ItemCollectionMetrics`.

**Fix.** Both repeat the key of `RequestItems` again.

**Test.** `ItemApiTest.returnsUnprocessedWritesUnderTheArnOfTheRequest` failed before.

**Cost.** None.
