# X9: an edited `secret_access_key` was ignored

- **Found by** the model tester of the operator's tools.
- **Symptom.** After the edit and a restart, the new secret was refused and the old one still read items.
- **Cause.** The saved map replaces the founding map, and nothing compared their secrets.
- **Fix.** A node whose map has that key with another secret does not start, and names the commands that replace a key.
- **Test.** `RevokedKeyTest.refusesToStartWithAnEditedSecret` fails without the check.
- **Cost.** An operator who has edited the secret must restore it before the upgrade.

The model tester of this fix created a new key with the revoked first key's id, after which no node started. That id is now refused.
