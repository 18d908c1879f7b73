# X11: the HAProxy example checks no host name

**Found by** the model tester of the operator's tools (`operator/haproxy_example_settings`).

**Symptom.** It forwards requests to a backend with any server certificate of the cluster's authority.

**Cause.** The example has no `verifyhost`.

**Fix.** Each server is named by its address, and an `sni` rule makes HAProxy verify that host. HAProxy 2.6 ignores a certificate's
IP address entries, so a certificate for an address now also has it as its common name.

**Failed attempt.** `sni bc_dst` is refused, because the server's address is not available at that stage.

**Test.** `HaproxyCertificateTest.acceptsOnlyCertificateOfBackendAddress`.

**Cost.** Certificates for addresses must be renewed before the new example is used. Health checks verify only the authority.

**Later versions of HAProxy** broke the example twice. From 3.3, a check's `Host` header becomes its SNI, so every server was down; `http-check connect default` prevents that.
From 3.5, the common name counts only in a certificate without alternative names, so every request got 503. An IPv4 address is now also a DNS name in its certificate.
An IPv6 address is no valid DNS name, so such nodes need real ones. Each change was confirmed alone on 3.5.0.
That build had no PCRE, which showed a third fault: the `sni` rule's `\d` matched no digit.
