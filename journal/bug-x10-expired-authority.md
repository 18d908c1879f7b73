# X10: a node starts with an expired authority

**Found by** the model tester of the operator's tools (`operator/expired_authority_accepted`). **Open.** No fix was attempted.

**Symptom.** The configuration check accepts an expired `ca.pem`. Only `cluster status` reports it.

**Cause.** The JDK ignores a trust anchor's validity, and `TlsContexts` uses its expiry only for reports.

**Test.** `TlsCheckTest.refusesExpiredAuthority` is expected to fail.
