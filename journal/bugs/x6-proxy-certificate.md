# X6: a load balancer's certificate was accepted as a peer's

**Found by.** A model tester of access control: `access/proxy_certificate_accepted_as_peer`.

**Symptom.** Nodes dialed the holder of a proxy certificate, and sent it items and the map.

**Cause.** The dialing side required only `serverAuth`, although a connection carries frames both ways.

**Fix.** `PeerTrustManager` requires `clientAuth` too, inside the TLS handshake, so no queued frame leaves.

**Test.** `PeerCertificateTest.sendsNoFrameToProxyCertificate`, seen failing without the fix. The script passes.

**Cost and limits.** One more chain verification per dial. The HAProxy example still has no `verifyhost`.
