# X5: a revoked key's waiting request created a permanent key

- **Found by** the model tester of access control (`access/revoked_key_creates_key`).
- **Cause.** Rights were checked once, against the cache. The change was then applied to a newer map that lacked the key.
- **Fix.** `MetadataClient` applies a client's change only to a map that has the requester's key, and the write is conditional on that
  map's version. All changes of tables, keys and nodes pass there.
- **Test.** `MapFenceTest.refusesChangesOfARevokedKey` fails without the check. The script passes.
- **Cost.** None that a client can notice.
