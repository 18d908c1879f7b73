# X10: a node starts with an expired authority

**Found by** the model tester of the operator's tools (`operator/expired_authority_accepted`).

**Symptom.** The configuration check accepts an expired `ca.pem`. Only `cluster status` reports it.

**Cause.** The JDK ignores a trust anchor's validity, and `TlsContexts` uses its expiry only for reports.

**Fix.** The check at a start and at a reload also tests the validity period of the issuing authority.

**Test.** `TlsCheckTest.refusesExpiredAuthority`.

**Cost.** Such a node no longer starts.

`certificate renew` also refused authority files with a byte order mark, as the same tester noticed later. The tools now remove it from every
text file (`TlsCheckTest.issuesCertificateFromAuthorityWithByteOrderMarkAndCrlf`).
