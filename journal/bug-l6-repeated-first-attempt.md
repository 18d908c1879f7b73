# L6: a repeated first attempt of a plain write applied twice

**Found** earlier for proxies, and documented as a limit of 0.2.0. The model tester for clients showed it with the stock C++ SDK, whose libcurl resends by itself.

**Symptom.** A debit that was sent twice with `attempt=1` applied twice (`clients/libcurl_sdk_applies_twice`,
`clients/known_l6_replayed_plain_write`).

**Cause.** The gateway drew a random nonce for each first attempt, [by design](replay-identity.md).

**Fix.** The nonce is 31 bits of the request's signature. Copies share it, while colliding calls that were signed at different seconds, or
for different host names, stay apart. Ledger entries keep their format.

**Test.** `ReplayClusterTest.appliesCallsWithOneInvocationIdOnceEach` expected a copy to apply again (T2). It now expects a copy to get the
first outcome, and a first attempt with another signature to apply. It failed before the fix.

**Scripts.** Both pass; the first ran with `curl`, not the C++ SDK. The second trigger of the other is identical to a resend, and still applies once.

**Cost.** Two calls with one id, access key, item, payload and signature apply once; their requests are identical. A copy of a first
attempt that 0.2.0 recorded just before an upgrade still applies again, since that entry's nonce is random.
