# L6: a repeated first attempt of a plain write applied twice

**Found** earlier for proxies, and documented as a limit of 0.2.0. The model tester for clients showed it with the stock C++ SDK, whose libcurl resends by itself.

**Symptom.** A debit that was sent twice with `attempt=1` applied twice (`clients/libcurl_sdk_applies_twice`,
`clients/known_l6_replayed_plain_write`).

**Cause.** The gateway drew a random nonce for each first attempt, [by design](../replay-identity.md).

**Fix.** The nonce is 31 bits of the request's signature. Copies share it, while colliding calls that were signed at different seconds, or
for different host names, stay apart. Ledger entries keep their format.

**Test.** `ReplayClusterTest.appliesCallsWithOneInvocationIdOnceEach` expected a copy to apply again (T2). It now expects a copy to get the
first outcome, and a first attempt with another signature to apply. It failed before the fix.

**Scripts.** The first uses `curl --aws-sigv4`, and passes only while the resend falls in the same second: a later run applied 16 of 960 calls twice, because curl signs
again ([L35](l35-resend-without-id.md)). A copy that signs before libcurl, as the C++ SDK does, applied none of 1,920 twice. That SDK was not run.
The other script passes. Its second trigger is identical to a resend, and still applies once.

**Cost.** Two calls with one id, access key, item, payload and signature apply once; their requests are identical. A copy of a first
attempt that 0.2.0 recorded just before an upgrade still applies again, since that entry's nonce is random.
