# L40: the Java client reported an existing item as absent

**Found by** the model tester of the clients (`clients/truncated_header_hides_item`).

**Symptom.** `WoldClient.getItem` returned no item when the connection closed between the status line and `content-length`.

**Cause.** The HTTP client takes the end of the stream for the end of the headers and an empty body, which the SDK parses as an empty result.

**Fix.** `TruncationCheck` fails every successful response that has no body, so the call retries. That also covers reads of idempotency items.

**Test.** `TruncatedResponseTest` cuts a response at every offset.

**Failed attempt.** Requiring a length header refused complete responses of an HTTP client that reports none, as in `KeyOutcomeTest`.

**Cost.** One stream wrapper per response.
