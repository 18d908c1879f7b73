# L11: outcomes of 0.1.0 replayed differently

**Found by.** The manual, and a model tester of the operator's tools: `operator/known_l11_upgrade_replay` and `operator/upgrade_replay_refused`.

| symptom | cause | fix |
| --- | --- | --- |
| A committed token got `ValidationException` | Rules that are newer than the outcome ran before the ledger lookup | A token or a plain write that only those rules refuse is compiled without them, and looked up. It is never evaluated |
| A mismatch after a table's deletion | 0.1.0 digested encoded keys, which contain the table id | The cluster map keeps a deleted table of 0.1.0. After a mismatch, the gateway tries the digest for those tables |
| `UPDATED_NEW` returned the whole item | 0.1.0 recorded the item, and its gateway projected it | The gateway projects a recorded result that has the partition key |

**Limit.** A table that 0.1.0 itself deleted, or whose cluster map 0.2.0 has rewritten, is not kept. A resend for it is refused as a
mismatch within its ten minutes, and applies nothing. The entry has only a digest, so without the table's id and key names it looks like that of other actions.
In one execution the deleted table 5 was `orders`, and in another `refunds`, with the same action. The stored bytes are equal, and a request for `orders` must get
the outcome in the first and a mismatch in the second. Likewise nothing stored says which attributes of a failed `Put` were its key.

**Test.** `TokenSchemaTest.replaysCommitThatOnlyAnEarlierReleaseAccepts` and `selectsUpdatedAttributesFromOutcomeWithTheWholeItem`,
`ItemApiTest.replaysPlainWriteThatOnlyAnEarlierReleaseAccepts`, and `UpgradeTest`, which deletes a table of the real 0.1.0 data. Each failed without its part of the fix. Both scripts pass.

**Cost.** The cluster map has format 3. A mismatch can take a second round trip.

## Less code for 0.1.0 (0.4.0)

A deleted table's definition now [stays in the map](../undelete.md) for a day, so the separate list of 0.1.0's tables is deleted. `UpgradeTest` still deletes such a table and resends its token.
The limit above became an upgrade step: no table is deleted in the 22 minutes before an upgrade.

**Failed attempt.** The lenient compilation and the lookup of plain writes were deleted too, as code for old programs. The resend of a committed token then got `ValidationException` again
(`operator/upgrade_replay_refused`), which is a wrong answer about stored data. Both are restored with their tests, and both scripts pass.

## An answer that is true in both executions

Nothing enforces that upgrade step, so the mismatch was still a wrong answer. The leader now says whether the record predates 0.3.0. The gateway reports its mismatch only if
the catalog has the definitions of the request's tables and of every lower table id, since a missing one may have had the same name. Otherwise it answers with status 500, says
that the payloads cannot be compared, and points to `DescribeTransaction`.

**Test.** `UpgradeTest.reportsNoMismatchForATokenWhoseTableLeftNoDefinition` opens data in which 0.1.0 itself deleted the table. It replaces the expected failure, which demanded
the replay that the two executions above rule out.

**Cost.** For 22 minutes after an upgrade from 0.1.0 or 0.2.0, in a cluster that had deleted an older table, a real mismatch with a token of that release gets this status too.
