# X1: an admin key read items through snapshots

- **Found by** a review; shown by the model tester of access control (`access/known_x1_admin_reads_items`).
- **Cause.** One access class covered both status reports and snapshots.
- **Fix.** Snapshot operations need `read` or `all` rights. An admin key can still create a key with data rights, which is its purpose; the audit log records that.
- **Test.** `AccessKeyClusterTest.deniesSnapshotsToAKeyThatCannotReadItems` fails without the check. The script passes.
- **Cost.** A backup job with an `admin` key needs a `read` key.
