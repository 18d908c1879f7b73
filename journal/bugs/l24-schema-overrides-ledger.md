# L24: the gateway answered from a table's schema

**Found by.** Model testers of the API, the commit protocol and storage: `api/stale_schema_cancellation`, `api/stale_table_token`,
`api/replay_after_key_change`, `commit/unrecorded_cancellation` and `storage/replay_omits_key`.

**Symptom.** After a table was deleted or created again, a cancelled token committed, a committed one got `ValidationException`, a
new one kept getting `ResourceNotFoundException`, and replayed reasons lost their table and key.

| cause | fix |
| --- | --- |
| Only a missing table refreshed the catalog | Every validation error after the use of a schema does, in every operation |
| A key of the wrong type was a cancellation that nothing recorded | After the refresh, the token's leader records it, unless the token has an outcome |
| A vote against a dropped table id was the token's outcome | It abandons the attempt. The gateway refreshes, and submits the token with the new keys |
| The check for duplicate keys preceded the ledger lookup | It follows it |
| Reasons and capacity took names and keys from the schema | They take them from the request. For a put, `Begin` and the failed reason store the positions of the key attributes in the item |

A participant could find those positions by comparing the key's bytes with the item's values, but two attributes can be equal.

**Limit.** A cancellation that an earlier release recorded has no positions. A failed put's `Key` then follows the current table, or is absent.

**Test.** `TokenSchemaTest` sends API requests to a simulated cluster; its 16 cases for this bug failed without the fix. The five scripts
pass. The simulator's history now has no outcome for a transaction that met a dropped table; `TableChurn` checks instead that it never commits.

**Cost.** An invalid request on an existing table takes a strong read of the cluster map, and gets 503 if that fails. `Begin` grows by one byte, and by one to six
for each action. A failed put's reason grows by the same.
