# L27: a paid key was declined, and a declined or cancelled key was charged

**Found by** a model tester of the clients: `clients/paid_key_declined`, `clients/cancelled_key_applies`, `clients/stale_resume_index`.

**How it showed.** After one conflict, and once that token had expired, two processes got `Declined` and `Committed` for one key.
A key applied three minutes after `./wold transaction cancel`.

**Cause.** A key's outcome was that of the last token in a chain. Tokens expire one by one, and an expired token ran again without
regard to its successors. The index at which a client resumed never expired.

**Fix.** The idempotency item is the only outcome. A commit, a decline and a cancellation each insert it on condition that it is absent,
and a caller whose insert fails reports what the item holds. Tokens are random; the chain and the resume index are deleted.
Only a commit has `payload_digest`, so a released client reads the new items as `KeyReused`, never as `Committed`. `cancel` still revokes
a released client's next token, so that it reports `Declined` for ten minutes as its manual says. `keyExpiry` is raised to ten minutes
after the call, which the tokens used to cover.

**Rejected.** A derived first token, with random ones after it: its replayed conflict has a retry hint that can exceed every
deadline, and another purchase can own it (L28).

**Tests.** `KeyOutcomeTest` runs three clients and the command's resolver against a model of the store; 57 of its 60 seeds fail on the
old code. `WoldClientTest.repeatsADeclineAfterTheLedgerForgets` fails on it too. `readsTheIdempotencyItemOfEarlierReleases` has the digest
that 0.1.0 and 0.2.0 compute.

**Cost.** A decline takes a second write and leaves an item. A repeated call is a new transaction instead of a replay, so it can conflict
with other writers or be throttled. A declined key cannot be tried again. `CancelTransaction` with a token of `deriveToken` no longer stops
the client. A decline that a released client got has no item, so the new client evaluates that key again.

**Rerun.** The scripts pass. They ran unchanged but concurrently on one cluster, with other proxy ports.

Release 0.4.0 deletes `deriveToken` and the revocation of derived tokens. The Java driver of the reproduction scripts called that method, so its copy has the derivation inline.
