# X11: the HAProxy example checks no host name

**Found by** the model tester of the operator's tools (`operator/haproxy_example_settings`). **Open.** No fix was attempted.

**Symptom.** It forwards requests to a backend with any server certificate of the cluster's authority.

**Cause.** The example has no `verifyhost`.

**Test.** `HaproxyCertificateTest.refusesBackendWithCertificateOfAnotherHost` is expected to fail.
